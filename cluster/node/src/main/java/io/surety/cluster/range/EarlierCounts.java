package io.surety.cluster.range;

import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.ClusterMap;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.Stocks;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.storage.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A slide that has lost readings would count otherwise now than it did. So that a range's replicas agree, one counts such a
 * slide only if no peer has, and else copies it.
 */
final class EarlierCounts {
    private static final long RETRY_MS = 100;

    private final NodeServices services;
    private final Loop loop;
    private final long streamId;
    private final Feed ring;
    private final Runnable onAnswer;

    /** No peer had counted the slides (uncountedAfter, uncountedThrough] before their loss. */
    private long uncountedAfter;

    private long uncountedThrough = Long.MIN_VALUE;
    private boolean asking;
    private boolean stopped;

    /** @param onAnswer runs when the ring may have grown, or {@link #mayCountPast} should be asked again */
    EarlierCounts(NodeServices services, Loop loop, long streamId, Feed ring, Runnable onAnswer) {
        this.services = services;
        this.loop = loop;
        this.streamId = streamId;
        this.ring = ring;
        this.onAnswer = onAnswer;
    }

    boolean mayCountPast(long slide) {
        ClusterMap map = services.control().map();
        long lostThrough = map.backups().countedWithLostThrough(streamId);
        if (slide >= lostThrough || (lostThrough == uncountedThrough && slide >= uncountedAfter)) {
            return true;
        }
        if (!asking) {
            asking = true;
            Async.when(
                    loop,
                    copyFromAny(peersIn(map), slide),
                    copy -> take(copy, lostThrough),
                    _ -> loop.schedule(RETRY_MS, this::answered));
        }
        return false;
    }

    void stop() {
        stopped = true;
    }

    private List<String> peersIn(ClusterMap map) {
        return map.replicasOf(ring.id()).stream()
                .filter(node ->
                        !node.equals(services.links().self()) && !map.removed().contains(node))
                .toList();
    }

    /** Has no slide if none of them has the next one. Fails unless all answer. */
    private CompletableFuture<Span> copyFromAny(List<String> peers, long after) {
        List<CompletableFuture<Long>> ends = peers.stream()
                .map(peer -> Stocks.heldThrough(services.links(), peer, ring.id(), after))
                .toList();
        return Async.then(
                loop,
                Async.all(loop, ends),
                held -> IntStream.range(0, peers.size())
                        .filter(peer -> held.get(peer) > after)
                        .mapToObj(peer -> services.feeds().reader().readFrom(peers.get(peer), ring.id(), after))
                        .findFirst()
                        .orElseGet(() -> CompletableFuture.completedFuture(Span.empty(after, after))));
    }

    private void take(Span copy, long lostThrough) {
        if (copy.through() == copy.after()) {
            uncountedAfter = copy.after();
            uncountedThrough = lostThrough;
        } else if (!stopped) {
            ring.append(copy);
        }
        answered();
    }

    private void answered() {
        asking = false;
        if (!stopped) {
            onAnswer.run();
        }
    }
}
