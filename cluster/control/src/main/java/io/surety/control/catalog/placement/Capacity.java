package io.surety.control.catalog.placement;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.NodeSize;
import io.surety.control.catalog.Roster;
import io.surety.control.catalog.StreamEntry;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.graph.Vertex;
import io.surety.query.manifest.CatalogSize;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.Measure;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses a change that the cluster cannot hold. Replicas cost CPU, heap and files before they have any readings, and nodes cannot
 * turn them down. Only growth is refused, so a cluster that is past a limit can still change and shrink.
 */
public final class Capacity {
    private static final int MAX_PARTITIONS_A_NODE = 1_024;

    /** So many take about a third of a core with no readings, and all of it while they start. */
    private static final int PARTITIONS_A_CORE = 128;

    /** Lets a cluster of many nodes on one small machine have a few streams. */
    private static final int LEAST_LIMIT_OF_PARTITIONS = 64;

    /** Each keeps a file open. */
    private static final int MAX_FEEDS_A_NODE = 8_192;

    // Measured on replicas with next to no readings, and rounded up.
    private static final long PARTITION_BYTES = 200 << 10;
    private static final long KEYED_TASK_BYTES = 48 << 10;
    private static final long RANGE_BYTES = 64 << 10;
    private static final long RANGE_BYTES_A_PARTITION = 3 << 10;

    private static final int SHARE_OF_HEAP = 3;
    private static final long LEAST_LIMIT_BYTES = 32 << 20;

    /** A change of terms or contract adds a little, and must stay possible. */
    private static final long BYTES_THAT_ARE_NO_GROWTH = 4 << 10;

    /** What the busiest node holds. */
    private record Share(long partitions, long feeds, long heapBytes) {}

    private Capacity() {}

    /** Comes before anything is placed, which takes long for many parts. */
    public static void requireRoomOnNodes(Draft draft, Manifest manifest) {
        ClusterMap map = draft.map();
        Manifest before = map.manifest();
        Manifest after = before.with(manifest);
        CatalogSize.requireCounts(after.streams().size(), after.tasks().size());
        List<NodeAddress> nodes = Placer.nodesFor(draft);
        Share had = shareOf(map, before, nodes);
        Share share = shareOf(map, after, nodes);
        NodeSize least = draft.leastSize(nodes);
        excess(had, share, least)
                .or(() -> excessForCores(had, share, least.cores()))
                .ifPresent(excess -> {
                    throw new SuretyException(
                            ErrorCode.INVALID_MANIFEST,
                            "a node would hold " + excess + "; ask for fewer partitions or tasks, or add nodes");
                });
    }

    /** Whether a stream may also have second sets of counts for these measures, once a manifest is applied. */
    public static boolean hasRoomForMoreCounts(Draft draft, Manifest manifest, String stream, List<Measure> measures) {
        ClusterMap map = draft.map();
        List<NodeAddress> nodes = Placer.nodesFor(draft);
        Share share = shareOf(map, map.manifest().with(manifest), nodes, Map.of(stream, measures));
        return excess(new Share(share.partitions, 0, 0), share, draft.leastSize(nodes))
                .isEmpty();
    }

    /** Comes before a drain, which shares out one node's replicas among the rest. */
    public static void requireRoomWithout(Draft draft, String node) {
        ClusterMap map = draft.map();
        Manifest catalog = map.manifest();
        List<NodeAddress> nodes = Placer.nodesFor(draft);
        List<NodeAddress> others =
                nodes.stream().filter(other -> !other.id().equals(node)).toList();
        excess(shareOf(map, catalog, nodes), shareOf(map, catalog, others), draft.leastSize(others))
                .ifPresent(excess -> {
                    throw new SuretyException(
                            ErrorCode.CONFLICT,
                            "without " + node + ", a node would hold " + excess + "; add a node first");
                });
    }

    /** Comes after a change of redundancy, given the map from before it. */
    public static void requireRoomForMoreCopies(Draft draft, ClusterMap before) {
        List<NodeAddress> nodes = Placer.nodesFor(draft);
        excess(
                        shareOf(before, before.manifest(), nodes),
                        shareOf(draft.map(), before.manifest(), nodes),
                        draft.leastSize(nodes))
                .ifPresent(excess -> {
                    throw new SuretyException(ErrorCode.CONFLICT, "a node would hold " + excess + "; add nodes first");
                });
    }

    /** Comes before a restore, whose nodes hold nothing yet. */
    public static void requireRoomForAll(Draft draft) {
        List<NodeAddress> nodes = Placer.nodesFor(draft);
        excess(new Share(0, 0, 0), shareOf(draft.map(), draft.map().manifest(), nodes), draft.leastSize(nodes))
                .ifPresent(excess -> {
                    throw new SuretyException(
                            ErrorCode.CONFLICT, "a node would hold " + excess + "; restore onto more nodes");
                });
    }

    private static Optional<String> excess(Share had, Share share, NodeSize least) {
        if (share.partitions > Math.max(had.partitions, MAX_PARTITIONS_A_NODE)) {
            return Optional.of(share.partitions + " partitions, and the limit is " + MAX_PARTITIONS_A_NODE);
        }
        if (share.feeds > Math.max(had.feeds, MAX_FEEDS_A_NODE)) {
            return Optional.of(
                    share.feeds + " feeds (one for each partition, value range, and keyed task at a partition),"
                            + " and the limit is " + MAX_FEEDS_A_NODE);
        }
        long mostBytes = Math.max(LEAST_LIMIT_BYTES, least.heapBytes() / SHARE_OF_HEAP);
        if (share.heapBytes > Math.max(had.heapBytes, mostBytes)) {
            return Optional.of(
                    Math.ceilDiv(share.heapBytes, 1 << 20) + " MiB of replicas before any readings, and the limit is "
                            + (mostBytes >> 20) + " MiB, a third of the smallest heap");
        }
        return Optional.empty();
    }

    /** Not for a drain: a cluster that works though it is past this limit could never replace a node. */
    private static Optional<String> excessForCores(Share had, Share share, double cores) {
        long most = Math.max(LEAST_LIMIT_OF_PARTITIONS, (long) (cores * PARTITIONS_A_CORE));
        return share.partitions > Math.max(had.partitions, most)
                ? Optional.of(share.partitions + " partitions, and the limit is " + most + ", at " + PARTITIONS_A_CORE
                        + " for each core of the smallest node (nodes on one host share its cores)")
                : Optional.empty();
    }

    public static void requireRoomInMap(ClusterMap before, ClusterMap after) {
        long bytes = bytesOf(after);
        if (bytes > CatalogSize.MAX_BYTES && bytes > bytesOf(before) + BYTES_THAT_ARE_NO_GROWTH) {
            throw CatalogSize.tooManyBytes();
        }
    }

    private static Share shareOf(ClusterMap map, Manifest catalog, List<NodeAddress> nodes) {
        return shareOf(map, catalog, nodes, Map.of());
    }

    /** Counts the partitions that splits have yet to make, and some more counts, by the name of their stream. */
    private static Share shareOf(
            ClusterMap map, Manifest catalog, List<NodeAddress> nodes, Map<String, List<Measure>> moreCounts) {
        Manifest whole = catalog.withInner();
        List<Vertex> vertices = Upstream.of(catalog.tasks()).vertices();
        long allPartitions = 0;
        long feeds = 0;
        long bytes = 0;
        for (StreamDefinition stream : whole.streams()) {
            long partitions = Math.max(
                    stream.partitions(),
                    map.stream(stream.name())
                            .map(placed -> placed.currentPartitions().size())
                            .orElse(stream.partitions() > 0 ? 0 : Placer.partitionCount(nodes.size())));
            List<TaskDefinition> tasks = whole.tasks().stream()
                    .filter(task -> task.stream().equals(stream.name()))
                    .toList();
            long keyed =
                    tasks.stream().filter(task -> task.plan().keyed() != null).count()
                            + vertices.stream()
                                    .filter(vertex -> vertex.beside().equals(stream.name()))
                                    .count();
            long ranges = rangesOf(map, stream.name(), tasks, moreCounts.getOrDefault(stream.name(), List.of()));
            allPartitions += partitions;
            feeds += partitions * (1 + keyed) + ranges;
            bytes += partitions * (PARTITION_BYTES + keyed * KEYED_TASK_BYTES)
                    + ranges * (RANGE_BYTES + partitions * RANGE_BYTES_A_PARTITION);
        }
        double share = Zones.largestShare(nodes, map.redundancy().voters());
        return new Share(
                Math.round(share * (double) allPartitions),
                Math.round(share * (double) feeds),
                Math.round(share * (double) bytes));
    }

    /** A measure may have several sets of counts already. */
    private static long rangesOf(ClusterMap map, String stream, List<TaskDefinition> tasks, List<Measure> more) {
        List<Measure> placed = map.stream(stream).stream()
                .flatMap(entry -> entry.counts().stream())
                .map(CountsEntry::measure)
                .toList();
        Set<Measure> known = Set.copyOf(placed);
        Stream<Measure> unplaced = tasks.stream()
                .flatMap(task -> GlobalWindow.allOf(task.plan()).stream())
                .map(GlobalWindow::measure)
                .distinct()
                .filter(measure -> !known.contains(measure));
        return Stream.concat(Stream.concat(placed.stream(), unplaced), more.stream())
                .mapToLong(measure -> measure.value() == null ? 1 : Placer.rangeCount(map))
                .sum();
    }

    /** Senders are no definitions, and have a limit of their own. */
    private static long bytesOf(ClusterMap map) {
        List<StreamEntry> streams = map.streams().stream()
                .map(stream -> stream.withRoster(Roster.EMPTY))
                .toList();
        return CatalogSize.bytesOf(List.of(streams, map.tasks(), map.vertices()), Long.MAX_VALUE);
    }
}
