package io.surety.cluster.past;

import io.surety.api.Subscription;
import io.surety.cluster.services.NodeServices;
import io.surety.ingest.past.PageRows;
import io.surety.mesh.Async;
import io.surety.mesh.Defects;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hands one reader its lines. It holds one page, and fetches the next only when the reader has taken all of that. */
final class PastRead implements Subscription {
    /** A reader who takes nothing for this long loses its place among the node's reads. */
    static final long IDLE_MS = 60_000;

    /** A page as it arrives and decoded, with room for its arrays to double, and the lines on their way. */
    private static final long HEAP_BYTES = 3L * PageRows.MOST_BYTES;
    /** Sending lines costs the port about as much again as writing them does here. */
    private static final double COST_OF_A_LINE = 2;

    private final NodeServices services;
    private final Platform platform;
    private final Loop loop;
    private final PageFetcher pages;
    private final ReadingLines writer;
    private final Consumer<PastRead> onEnd;
    private final HeapBudget.Claim claim;
    private @Nullable ReadingBatch page;
    private int row;
    private @Nullable CompletableFuture<byte[]> pending;
    private @Nullable SuretyException failure;
    private boolean ended;
    private long activeAtMs;
    private long restsUntilMs;

    /** Throws if the heap has no room for it. */
    PastRead(NodeServices services, Loop loop, PageFetcher pages, ReadingLines writer, Consumer<PastRead> onEnd) {
        this.services = services;
        this.platform = services.links().platform();
        this.loop = loop;
        this.pages = pages;
        this.writer = writer;
        this.onEnd = onEnd;
        activeAtMs = nowMs();
        restsUntilMs = activeAtMs;
        claim = platform.heap().claim(HeapBudget.Use.SUBSCRIBERS, () -> fail(shortage()));
        if (!platform.heap().admits(HEAP_BYTES, Integer.MIN_VALUE) || !claim.hold(HEAP_BYTES, Integer.MIN_VALUE)) {
            claim.release();
            throw shortage();
        }
        loop.execute(this::endIfIdle);
    }

    private static SuretyException shortage() {
        return new SuretyException(
                ErrorCode.OVERLOADED, "this node has too little heap left for a read; try again, or use another");
    }

    @Override
    public CompletableFuture<byte[]> next() {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        loop.execute(() -> {
            pending = reply;
            long restMs = restsUntilMs - nowMs();
            if (restMs > 0 && !ended) {
                loop.schedule(restMs, this::serve);
            } else {
                serve();
            }
        });
        return reply;
    }

    @Override
    public void close() {
        fail(SuretyException.unavailable("the read was closed"));
    }

    /** Any loop may call. */
    void fail(SuretyException cause) {
        loop.execute(() -> end(cause));
    }

    private void serve() {
        if (ended) {
            tellEnd();
        } else if (page != null && row < page.size()) {
            write(page);
        } else if (pages.hasMore()) {
            page = null;
            Async.when(loop, Async.call(loop, pages::next), this::take, this::end);
        } else {
            Async.when(loop, pages.confirm(), _ -> end(null), this::end);
        }
    }

    private void take(ReadingBatch rows) {
        page = ended ? null : rows;
        row = 0;
        serve();
    }

    private void write(ReadingBatch rows) {
        try {
            long nanos = platform.cpu().timeNanos(() -> row = writer.write(rows, row), false);
            restsUntilMs = nowMs() + services.pace().restAfterReading(COST_OF_A_LINE * nanos / 1e6, pages.isBrief());
        } catch (RuntimeException defect) {
            end(Defects.contain(platform, "a read of the past", defect));
            return;
        }
        reply(writer.take());
    }

    private void end(@Nullable SuretyException cause) {
        if (!ended) {
            ended = true;
            failure = cause;
            page = null;
            pages.stop();
            claim.release();
            onEnd.accept(this);
        }
        tellEnd();
    }

    private void tellEnd() {
        if (failure == null) {
            reply(new byte[0]);
        } else if (pending != null) {
            pending.completeExceptionally(failure);
        }
    }

    private void reply(byte[] lines) {
        CompletableFuture<byte[]> reply = pending;
        pending = null;
        activeAtMs = nowMs();
        if (reply != null) {
            reply.complete(lines);
        }
    }

    private void endIfIdle() {
        if (pending == null && nowMs() - activeAtMs >= IDLE_MS) {
            end(SuretyException.unavailable("the reader took nothing for " + IDLE_MS / 1000 + " s; ask again"));
        } else if (!ended) {
            loop.schedule(1_000, this::endIfIdle);
        }
    }

    private long nowMs() {
        return platform.clock().monotonicMs();
    }
}
