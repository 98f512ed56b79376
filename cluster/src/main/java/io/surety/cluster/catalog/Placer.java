package io.surety.cluster.catalog;

import io.surety.cluster.api.NodeAddress;
import io.surety.cluster.net.Identity;
import io.surety.operators.counts.ValueRange;
import io.surety.query.plan.Measure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides which nodes hold which parts. A pure function of the map and of who is missing. */
public final class Placer {
    private static final int PARTITIONS_PER_NODE = 2;
    private static final int MAX_PARTITIONS = 500;
    private static final int MAX_RANGES = 16;

    private Placer() {}

    static List<Placement> placePartitions(ClusterMap map) {
        return spread(
                map,
                Math.min(
                        MAX_PARTITIONS,
                        PARTITIONS_PER_NODE
                                * Math.max(Identity.REPLICAS, map.nodes().size())));
    }

    static List<CountsEntry.Range> placeRanges(ClusterMap map, Measure measure) {
        List<ValueRange> ranges =
                ValueRange.split(measure, Math.min(MAX_RANGES, map.nodes().size()));
        List<Placement> placements = spread(map, ranges.size());
        return IntStream.range(0, ranges.size())
                .mapToObj(index -> new CountsEntry.Range(ranges.get(index), placements.get(index)))
                .toList();
    }

    /**
     * Gives every part three replicas again, as far as there are nodes for them.
     *
     * @param absent nodes that have been unreachable for so long that their copies should be rebuilt
     * @param usable nodes that can take new copies
     */
    public static void rebuild(Draft draft, Set<String> absent, List<String> usable) {
        ClusterMap map = draft.map();
        Map<String, Integer> load = replicaCounts(map);
        Set<String> replaced = new TreeSet<>();
        UnaryOperator<Placement> mend = placement -> mend(placement, map.removed(), absent, usable, load, replaced);
        draft.placeControl(mend.apply(map.control()));
        for (StreamEntry stream : map.streams()) {
            List<CountsEntry> counts = stream.counts().stream()
                    .map(entry -> entry.withRanges(entry.ranges().stream()
                            .map(range -> new CountsEntry.Range(range.values(), mend.apply(range.placement())))
                            .toList()))
                    .toList();
            draft.put(stream.withLayout(
                    stream.partitions().stream()
                            .map(partition -> partition.withPlacement(mend.apply(partition.placement())))
                            .toList(),
                    counts));
        }
        if (!draft.map().equals(map)) {
            draft.record(
                    "placed replicas anew",
                    replaced.isEmpty()
                            ? "some parts had fewer than 3 replicas"
                            : "lost " + String.join(", ", replaced));
        }
    }

    /** Changes one replica at most, and only while the others, who must supply the history, are there. */
    private static Placement mend(
            Placement placement,
            List<String> removed,
            Set<String> absent,
            List<String> usable,
            Map<String, Integer> load,
            Set<String> replaced) {
        List<String> replicas = new ArrayList<>(placement.replicas());
        Optional<String> spare = usable.stream()
                .filter(node -> !replicas.contains(node))
                .min(Comparator.comparing(node -> load.getOrDefault(node, 0)));
        Optional<String> gone = replicas.stream()
                .filter(node -> removed.contains(node) || (absent.contains(node) && spare.isPresent()))
                .findFirst();
        gone.ifPresent(replicas::remove);
        if (replicas.size() < 2 || !usable.containsAll(replicas)) {
            return placement;
        }
        gone.ifPresent(replaced::add);
        if (replicas.size() < Identity.REPLICAS && spare.isPresent()) {
            replicas.add(spare.get());
            load.merge(spare.get(), 1, Integer::sum);
        }
        return placement.moveTo(replicas);
    }

    /** Consecutive nodes, least loaded first, so that each leads and follows as often as any other. */
    private static List<Placement> spread(ClusterMap map, int parts) {
        Map<String, Integer> load = replicaCounts(map);
        List<String> nodes = map.nodes().stream()
                .map(NodeAddress::id)
                .sorted(Comparator.comparing(node -> load.getOrDefault(node, 0)))
                .toList();
        List<Placement> placements = new ArrayList<>();
        for (int part = 0; part < parts; part++) {
            int first = (int) (parts < nodes.size() ? (long) part * nodes.size() / parts : part);
            placements.add(Placement.on(IntStream.range(first, first + Math.min(Identity.REPLICAS, nodes.size()))
                    .mapToObj(index -> nodes.get(index % nodes.size()))
                    .toList()));
        }
        return placements;
    }

    private static Map<String, Integer> replicaCounts(ClusterMap map) {
        Map<String, Integer> load = new HashMap<>();
        for (StreamEntry stream : map.streams()) {
            Stream.concat(
                            stream.partitions().stream().map(PartitionEntry::placement),
                            stream.counts().stream()
                                    .flatMap(counts -> counts.ranges().stream())
                                    .map(CountsEntry.Range::placement))
                    .flatMap(placement -> placement.replicas().stream())
                    .forEach(node -> load.merge(node, 1, Integer::sum));
        }
        return load;
    }
}
