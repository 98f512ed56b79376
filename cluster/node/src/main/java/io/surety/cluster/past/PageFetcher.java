package io.surety.cluster.past;

import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.view.ControlView;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Fetches a read's pages, one at a time, from whichever replica answers. The partition that is furthest back goes next, so
 * that the read keeps ahead of the floor. Used on the read's loop.
 */
final class PageFetcher {
    /** Longer than a failover or a move keeps all of a partition's replicas from answering. */
    private static final long STALLED_MS = 10_000;

    private static final long PATIENCE_MS = 300;
    private static final long RETRY_MS = 100;
    /** So many pages make a small answer, or the start of a large one. */
    private static final int BRIEF_PAGES = 16;

    private final NodeServices services;
    private final ControlView control;
    private final Loop loop;
    private final StreamEntry stream;
    private final long gaps;
    private final Queue<Leg> legs =
            new PriorityQueue<>(Comparator.<Leg>comparingLong(leg -> leg.place().after())
                    .thenComparingInt(leg -> leg.blocks().part()));
    private final boolean keyed;
    private long pages;
    private boolean stopped;

    PageFetcher(NodeServices services, Loop loop, ControlState state, StreamEntry stream, List<Leg> legs) {
        this.services = services;
        this.control = services.control();
        this.loop = loop;
        this.stream = stream;
        this.gaps = LostTime.count(state.map().backups(), stream.id());
        this.legs.addAll(legs);
        this.keyed = legs.stream().anyMatch(leg -> !leg.wanted().key().isEmpty());
    }

    boolean isBrief() {
        return keyed || pages <= BRIEF_PAGES;
    }

    boolean hasMore() {
        return !legs.isEmpty();
    }

    /** The next page's rows, which may be none. */
    CompletableFuture<ReadingBatch> next() {
        return Async.then(loop, persist(() -> ask(legs.element()), nowMs() + STALLED_MS), answer -> {
            Leg leg = legs.remove();
            PastCalls.Page page = answer.value();
            if (leg.place().after() < page.floor()) {
                throw PastReads.gone(stream, page.floor());
            }
            pages += page.rows().length == 0 ? 0 : 1;
            Leg rest = new Leg(leg.blocks(), leg.wanted(), page.next(), answer.node());
            if (!rest.isDone()) {
                legs.add(rest);
            }
            ReadingBatch rows = page.rows().length == 0
                    ? new ReadingBatch(stream.schema(), 0)
                    : ReadingBatch.decode(stream.schema(), page.rows());
            return page.restMs() == 0
                    ? CompletableFuture.completedFuture(rows)
                    : Async.after(loop, page.restMs(), rows);
        });
    }

    /** Completes if no slide can have changed under the read. A replica may have heard of a removal before this node. */
    CompletableFuture<Boolean> confirm() {
        return Async.map(loop, persist(control::refresh, nowMs() + STALLED_MS), state -> {
            var _ = ClosedSeconds.streamIn(state, stream.id());
            if (LostTime.count(state.map().backups(), stream.id()) != gaps) {
                throw SuretyException.unavailable(
                        "a removal gave up some readings of " + stream.name() + " during this read; ask again");
            }
            return true;
        });
    }

    void stop() {
        stopped = true;
    }

    private <T> CompletableFuture<T> persist(Supplier<CompletableFuture<T>> attempt, long giveUpAtMs) {
        return Async.recover(loop, attempt.get(), refusal -> {
            if (stopped || !refusal.code().retryable() || nowMs() >= giveUpAtMs) {
                throw refusal;
            }
            return Async.then(loop, Async.delay(loop, RETRY_MS), _ -> persist(attempt, giveUpAtMs));
        });
    }

    private CompletableFuture<Answer<PastCalls.Page>> ask(Leg leg) {
        ControlState state = control.state();
        var _ = ClosedSeconds.streamIn(state, stream.id());
        long floor = state.startedStream(stream.id()).orElseThrow().blocks().floor();
        if (leg.place().after() < floor) {
            throw PastReads.gone(stream, floor);
        }
        // One that only stores has time to spare.
        List<String> computing = state.map().computingOf(leg.blocks());
        List<String> replicas = services.links().rpc().nearestFirst(state.map().replicasOf(leg.blocks())).stream()
                .sorted(Comparator.<String, Boolean>comparing(node -> !node.equals(leg.replica()))
                        .thenComparing(computing::contains))
                .toList();
        return services.links()
                .rpc()
                .askInTurn(
                        replicas,
                        PATIENCE_MS,
                        PastCalls.PAGE,
                        new PastCalls.PageRequest(leg.blocks(), leg.wanted(), leg.place(), isBrief()));
    }

    private long nowMs() {
        return services.links().platform().clock().monotonicMs();
    }
}
