package io.surety.cluster.partition;

import io.surety.dataflow.feed.Feed;
import io.surety.mesh.Async;
import io.surety.operators.early.EarlySite;
import io.surety.operators.early.Proposal;
import io.surety.platform.Loop;
import io.surety.storage.block.EarlyBlocks;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Passes the root's question about a task's next result to its operator at one replica, and the answer back. */
final class Proposals implements EarlySite {
    private final Loop loop;
    private final EarlyBlocks blocks;
    private final LongFunction<byte @Nullable []> items;
    private @Nullable Proposal asked;
    private CompletableFuture<Proposal.Outcome> reply = new CompletableFuture<>();

    Proposals(Loop loop, EarlyBlocks blocks, LongFunction<byte @Nullable []> items) {
        this.loop = loop;
        this.blocks = blocks;
        this.items = items;
    }

    /** It takes the place of the last question. The caller wakes the operator. */
    CompletableFuture<Proposal.Outcome> ask(Proposal proposal) {
        asked = proposal;
        reply = new CompletableFuture<>();
        return Async.within(loop, Feed.WAIT_MS, "the rows of a held slide", reply);
    }

    @Override
    public EarlyBlocks blocks() {
        return blocks;
    }

    @Override
    public @Nullable Proposal question() {
        return reply.isDone() ? null : asked;
    }

    @Override
    public void answer(Proposal.Outcome outcome) {
        reply.complete(outcome);
    }

    @Override
    public byte @Nullable [] itemAt(long windowEnd) {
        return items.apply(windowEnd);
    }
}
