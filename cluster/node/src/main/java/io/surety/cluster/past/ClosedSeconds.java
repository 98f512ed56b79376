package io.surety.cluster.past;

import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.view.ControlView;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds how far the seconds of some keys have closed. Under {@code outage} only the partitions know. Used on the main loop. */
final class ClosedSeconds {
    /** A second that is due and not held closes within moments, or once a failover or a loan is over. */
    private static final long PATIENCE_MS = 3_000;

    private static final long POLL_MS = 25;

    /** @param state by whose partitions all those slides are owned for good */
    record Found(ControlState state, StreamEntry stream, long through) {}

    private final Links links;
    private final ControlView control;
    private final Loop loop;
    private final long streamId;
    private final HashRange keys;
    private final long wanted;
    private final long giveUpAtMs;

    private ClosedSeconds(NodeServices services, long streamId, HashRange keys, long wanted) {
        this.links = services.links();
        this.control = services.control();
        this.loop = links.platform().mainLoop();
        this.streamId = streamId;
        this.keys = keys;
        this.wanted = wanted;
        this.giveUpAtMs = links.platform().clock().monotonicMs() + PATIENCE_MS;
    }

    /** The newest closed slide, or any from {@code wanted} on. It waits briefly for those that are due by now. */
    static CompletableFuture<Found> find(NodeServices services, StreamEntry stream, HashRange keys, long wanted) {
        ControlState state = services.control().state();
        long clockMs = state.clockMs(stream, services.links().clock().nowMs());
        if (clockMs == ClusterClock.UNKNOWN) {
            throw SuretyException.unavailable("this node does not know the time of " + stream.name() + " yet");
        }
        return new ClosedSeconds(services, stream.id(), keys, wanted)
                .ask(Math.min(wanted, state.dueThrough(stream, clockMs)));
    }

    static StreamEntry streamIn(ControlState state, long id) {
        return state.map().stream(id)
                .orElseThrow(() -> new SuretyException(ErrorCode.NOT_FOUND, "the stream was deleted"));
    }

    private CompletableFuture<Found> ask(long awaited) {
        ControlState state = control.state();
        StreamEntry stream = streamIn(state, streamId);
        long known = Math.max(stream.origin(), state.closed().getOrDefault(streamId, Long.MIN_VALUE));
        if (known >= wanted) {
            return CompletableFuture.completedFuture(new Found(state, stream, known));
        }
        List<CompletableFuture<PastCalls.Closed>> asked = stream.partitions().stream()
                .filter(partition -> !partition.pending() && partition.through() > known)
                .filter(partition -> partition.keys().overlaps(keys))
                .map(partition -> ask(stream, partition))
                .toList();
        return Async.then(loop, Async.all(loop, asked), answers -> {
            long through =
                    answers.stream().mapToLong(PastCalls.Closed::through).min().orElse(known);
            boolean settled = answers.stream().allMatch(answer -> answer.through() >= awaited || answer.held());
            return settled || links.platform().clock().monotonicMs() >= giveUpAtMs
                    ? CompletableFuture.completedFuture(new Found(state, stream, through))
                    : Async.then(loop, Async.delay(loop, POLL_MS), _ -> ask(awaited));
        });
    }

    /** A split's parent holds nothing up once it has reached its fence, and a child nothing before that. */
    private CompletableFuture<PastCalls.Closed> ask(StreamEntry stream, PartitionEntry partition) {
        return links.leaders()
                .call(
                        stream.groupOf(partition.number()),
                        partition.placement().replicas(),
                        PATIENCE_MS,
                        PastCalls.CLOSED,
                        true)
                .thenApply(reply -> {
                    long through = reply.value().through();
                    return new PastCalls.Closed(
                            through >= partition.through() ? Long.MAX_VALUE : Math.max(through, partition.after()),
                            reply.value().held());
                });
    }
}
