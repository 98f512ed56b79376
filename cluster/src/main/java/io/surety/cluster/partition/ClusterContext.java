package io.surety.cluster.partition;

import io.surety.cluster.catalog.ClusterMap;
import io.surety.cluster.catalog.ControlState;
import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.dataflow.PartitionCalls;
import io.surety.cluster.feed.Feed;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.net.Async;
import io.surety.cluster.net.Leaders;
import io.surety.cluster.net.Links;
import io.surety.ingest.PartitionContext;
import io.surety.ingest.RateLimit;
import io.surety.ingest.Room;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** What a partition needs of the control state. The clock and the rate limits always come from the same version. */
final class ClusterContext implements PartitionContext {
    private static final long BORROW_PATIENCE_MS = 600;

    /** About what a key takes in its partition, and again in each task's keyed operators. */
    private static final int BYTES_PER_KEY = 120;

    private final Links links;
    private ControlState state;
    private StreamEntry stream;
    private long blocksFloor;
    private long sizedAtVersion = -1;
    private long heapShareBytes;
    private int bytesPerKey;

    ClusterContext(Links links, ControlState state, StreamEntry stream) {
        this.links = links;
        this.state = state;
        this.stream = stream;
        this.blocksFloor = state.startedStream(stream.id())
                .map(started -> started.blocks().floor())
                .orElse(Objects.requireNonNull(stream.start()).origin());
    }

    void update(ControlState newer) {
        if (newer.version() > state.version()) {
            newer.startedStream(stream.id()).ifPresent(current -> {
                state = newer;
                stream = current.entry();
                blocksFloor = current.blocks().floor();
            });
        }
    }

    StreamEntry stream() {
        return stream;
    }

    @Override
    public long clockMs() {
        return state.clockMs(stream, links.clock().nowMs());
    }

    @Override
    public boolean wallClock() {
        return stream.definition().wallClock();
    }

    @Override
    public List<RateLimit> rateLimits() {
        return stream.rateLimits();
    }

    @Override
    public long floor() {
        // A replica whose operators lag may hold blocks past the floor, and their key ids must still be good.
        return blocksFloor - Feed.MAX_HOLD_SLIDES;
    }

    /** Each partition gets an equal share of half the heap. The rest is for logs, requests and subscribers. */
    @Override
    public Room room(int keys) {
        ClusterMap map = state.map();
        if (sizedAtVersion != map.version()) {
            sizedAtVersion = map.version();
            // A follower must hold whatever its leader lets in, so the busiest node sets the share.
            long mostPartitions = map.startedStreams().stream()
                    .flatMap(other -> other.partitions().stream())
                    .flatMap(partition -> partition.placement().hosts().stream())
                    .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
                    .values()
                    .stream()
                    .reduce(1L, Math::max);
            heapShareBytes = links.platform().heapBytes() / 2 / mostPartitions;
            bytesPerKey = BYTES_PER_KEY
                    * (1
                            + (int) map.tasksOf(stream.id()).stream()
                                    .filter(task -> task.plan().keyed() != null)
                                    .count());
        }
        return Room.within(stream.schema(), heapShareBytes, bytesPerKey, keys);
    }

    @Override
    public List<Integer> partitionsAfter(long slide) {
        return stream.partitions().stream()
                .filter(partition -> !partition.pending() && partition.through() > slide)
                .map(PartitionEntry::number)
                .toList();
    }

    @Override
    public CompletableFuture<byte[]> borrow(int partition, byte[] request) {
        List<String> replicas = state.map().replicasOf(FeedId.blocks(stream.id(), partition));
        if (replicas.isEmpty()) {
            return Async.unavailable("partition " + partition + " is gone");
        }
        return links.leaders()
                .call(stream.groupOf(partition), replicas, BORROW_PATIENCE_MS, PartitionCalls.LEND, request)
                .thenApply(Leaders.Reply::value);
    }
}
