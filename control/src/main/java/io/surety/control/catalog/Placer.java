package io.surety.control.catalog;

import io.surety.api.NodeAddress;
import io.surety.mesh.Identity;
import io.surety.operators.counts.ValueRange;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.plan.Measure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Chooses the nodes that new parts begin on. */
public final class Placer {
    private static final int PARTITIONS_PER_NODE = 2;

    private static final int MAX_RANGES = 16;

    private Placer() {}

    static List<Placement> placePartitions(Draft draft) {
        return spread(draft, partitionCount(nodesFor(draft).size()));
    }

    /** For a new stream that asks for no number. */
    static int partitionCount(int nodes) {
        return Math.min(StreamDefinition.MAX_PARTITIONS, PARTITIONS_PER_NODE * Math.max(Identity.REPLICAS, nodes));
    }

    /** How many value ranges a measure may grow to. */
    static int rangeCount(ClusterMap map) {
        return Math.min(MAX_RANGES, map.nodes().size() - map.draining().size());
    }

    static List<CountsEntry.Range> placeRanges(Draft draft, Measure measure) {
        List<ValueRange> ranges =
                ValueRange.split(measure, Math.min(MAX_RANGES, nodesFor(draft).size()));
        List<Placement> placements = spread(draft, ranges.size());
        return IntStream.range(0, ranges.size())
                .mapToObj(index -> new CountsEntry.Range(ranges.get(index), placements.get(index), draft.version()))
                .toList();
    }

    /** Consecutive nodes, least loaded first, so that each leads and follows as often as any other. */
    public static List<Placement> spread(Draft draft, int parts) {
        return spreadOver(nodesFor(draft), parts);
    }

    /** Leaves out the crowded nodes, unless that would leave a part with fewer replicas or zones. */
    static List<Placement> spread(Draft draft, int parts, Set<String> crowded) {
        List<NodeAddress> all = nodesFor(draft);
        List<NodeAddress> roomy =
                all.stream().filter(node -> !crowded.contains(node.id())).toList();
        return spreadOver(roomy.size() >= Identity.REPLICAS && zones(roomy) == zones(all) ? roomy : all, parts);
    }

    /** The share of all parts that the busiest of these nodes holds. Zones come before balance, so a small one's hold more. */
    static double largestShare(List<NodeAddress> nodes) {
        List<Long> largestFirst = nodes.stream()
                .collect(Collectors.groupingBy(NodeAddress::failureDomain, Collectors.counting()))
                .values()
                .stream()
                .sorted(Comparator.reverseOrder())
                .toList();
        double share = (double) Identity.REPLICAS / nodes.size();
        long zones = zones(nodes);
        long outside = nodes.size();
        for (int largest = 1; largest < zones; largest++) {
            outside -= largestFirst.get(largest - 1);
            share = Math.max(share, (double) (zones - largest) / (double) outside);
        }
        return Math.min(1, share);
    }

    private static long zones(List<NodeAddress> nodes) {
        return nodes.stream()
                .map(NodeAddress::failureDomain)
                .distinct()
                .limit(Identity.REPLICAS)
                .count();
    }

    private static List<Placement> spreadOver(List<NodeAddress> nodes, int parts) {
        long zones = zones(nodes);
        List<Placement> placements = new ArrayList<>();
        for (int part = 0; part < parts; part++) {
            int first = (int) (parts < nodes.size() ? (long) part * nodes.size() / parts : part);
            List<String> replicas = new ArrayList<>(threeFrom(nodes, first, zones));
            // Followers stand for election in their order, so they take turns, and share what a lost leader led.
            if (part / nodes.size() % 2 == 1) {
                Collections.reverse(replicas.subList(1, replicas.size()));
            }
            placements.add(Placement.on(List.copyOf(replicas)));
        }
        return placements;
    }

    /** Goes round the ring only until it has seen enough nodes and zones. */
    private static List<String> threeFrom(List<NodeAddress> ring, int first, long zones) {
        List<NodeAddress> seen = new ArrayList<>();
        Set<String> seenZones = new HashSet<>();
        while (seen.size() < ring.size() && (seen.size() < Identity.REPLICAS || seenZones.size() < zones)) {
            seen.add(ring.get((first + seen.size()) % ring.size()));
            seenZones.add(seen.getLast().failureDomain());
        }
        return byTurnsOfZone(seen).stream()
                .limit(Identity.REPLICAS)
                .map(NodeAddress::id)
                .toList();
    }

    /** Unreachable nodes are used only where there would otherwise be fewer than three. */
    static List<NodeAddress> nodesFor(Draft draft) {
        ClusterMap map = draft.map();
        Map<String, Integer> load = new HashMap<>();
        Part.allOf(map).stream()
                .filter(part -> part.kind() != Part.Kind.CONTROL)
                .flatMap(part -> part.placement().destination().stream())
                .forEach(node -> load.merge(node, 1, Integer::sum));
        ToIntFunction<NodeAddress> unfitness = node -> (map.draining().contains(node.id()) ? 2 : 0)
                + (draft.unreachable().contains(node.id()) || map.keptForControl(node.id()) ? 1 : 0);
        long fit = map.nodes().stream()
                .filter(node -> unfitness.applyAsInt(node) == 0)
                .count();
        return byTurnsOfZone(map.nodes().stream()
                .sorted(Comparator.comparingInt(unfitness).thenComparing(node -> load.getOrDefault(node.id(), 0)))
                .limit(Math.max(Identity.REPLICAS, fit))
                .toList());
    }

    /** The first node of every zone, then the second of each, and so on. */
    private static List<NodeAddress> byTurnsOfZone(List<NodeAddress> nodes) {
        Map<String, Integer> seen = new HashMap<>();
        SortedMap<Integer, List<NodeAddress>> turns = new TreeMap<>();
        for (NodeAddress node : nodes) {
            turns.computeIfAbsent(seen.merge(node.failureDomain(), 1, Integer::sum), _ -> new ArrayList<>())
                    .add(node);
        }
        return turns.values().stream().flatMap(List::stream).toList();
    }
}
