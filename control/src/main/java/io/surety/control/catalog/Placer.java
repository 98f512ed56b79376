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
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Chooses the nodes that new parts begin on. The nodes stand in a ring, and a part is on three neighbours. So however many parts
 * there are, a node shares them with four peers, to each of which it speaks once for them all.
 */
public final class Placer {
    private static final int LEAST_PARTITIONS_PER_NODE = 2;

    /** That is three replicas for each worker of the largest node, and enough for a cluster to grow fivefold with no split. */
    private static final int MOST_PARTITIONS_PER_NODE = 8;

    private static final int MAX_RATE_PER_PARTITION = 100_000;

    private static final int MAX_RANGES = 16;

    /** So few nodes all ping each other anyway. */
    private static final int NODES_ALL_IN_TOUCH = 7;

    private Placer() {}

    /** A move costs far less than a split, so a stream that may be busy starts with partitions to spare. */
    static List<Placement> placePartitions(Draft draft, StreamDefinition stream) {
        int nodes = nodesFor(draft).size();
        int each = Math.clamp(
                Math.ceilDiv(stream.maxRate(), (long) MAX_RATE_PER_PARTITION * nodes),
                LEAST_PARTITIONS_PER_NODE,
                MOST_PARTITIONS_PER_NODE);
        return spread(
                draft,
                stream.partitions() > 0
                        ? stream.partitions()
                        : Math.min(StreamDefinition.MAX_PARTITIONS, each * nodes));
    }

    /** How many value ranges a measure may grow to. Each costs every partition a little, so a new node counts only once it has taken some load. */
    static int rangeCount(ClusterMap map) {

        return (int) Part.allOf(map).stream()
                .filter(part -> part.kind() != Part.Kind.CONTROL)
                .flatMap(part -> part.placement().replicas().stream())
                .filter(node -> !map.draining().contains(node))
                .distinct()
                .limit(MAX_RANGES)
                .count();
    }

    static List<CountsEntry.Range> placeRanges(Draft draft, Measure measure) {
        List<ValueRange> ranges =
                ValueRange.split(measure, Math.min(MAX_RANGES, nodesFor(draft).size()));
        List<Placement> placements = spread(draft, ranges.size());
        return IntStream.range(0, ranges.size())
                .mapToObj(index -> new CountsEntry.Range(ranges.get(index), placements.get(index)))
                .toList();
    }

    public static List<Placement> spread(Draft draft, int parts) {
        return spreadOver(draft.map(), nodesFor(draft), parts);
    }

    /** Leaves out the crowded nodes, unless that would leave a part with fewer replicas or zones. */
    static List<Placement> spread(Draft draft, int parts, Set<String> crowded) {
        List<NodeAddress> all = nodesFor(draft);
        List<NodeAddress> roomy =
                all.stream().filter(node -> !crowded.contains(node.id())).toList();
        return spreadOver(
                draft.map(), roomy.size() >= Identity.REPLICAS && zones(roomy) == zones(all) ? roomy : all, parts);
    }

    private static long zones(List<NodeAddress> nodes) {
        return nodes.stream()
                .map(NodeAddress::failureDomain)
                .distinct()
                .limit(Identity.REPLICAS)
                .count();
    }

    /** Goes round the ring as often as it can, so that all lead and follow alike. The rest go where least is held. */
    private static List<Placement> spreadOver(ClusterMap map, List<NodeAddress> nodes, int parts) {
        List<NodeAddress> ring = ringOf(nodes, map.control().destination());
        long zones = zones(ring);
        List<List<String>> sets = IntStream.range(0, ring.size())
                .mapToObj(first -> threeFrom(ring, first, zones))
                .toList();
        Map<String, Integer> held = new HashMap<>();
        Map<String, Integer> led = new HashMap<>();
        Consumer<List<String>> count = replicas -> {
            replicas.forEach(node -> held.merge(node, 1, Integer::sum));
            led.merge(replicas.getFirst(), 1, Integer::sum);
        };
        Part.allOf(map).stream()
                .filter(part -> part.kind() != Part.Kind.CONTROL)
                .forEach(part -> count.accept(part.placement().destination()));
        List<Placement> placements = new ArrayList<>();
        for (int part = 0; part < parts; part++) {
            List<String> replicas = new ArrayList<>(
                    part < parts - parts % ring.size() ? sets.get(part % ring.size()) : leastHeld(sets, held, led));
            // Followers stand for election in their order, so they take turns, and share what a lost leader led.
            if (led.getOrDefault(replicas.getFirst(), 0) % 2 == 1) {
                Collections.reverse(replicas.subList(1, replicas.size()));
            }
            count.accept(replicas);
            placements.add(Placement.on(List.copyOf(replicas)));
        }
        if (ring.size() > NODES_ALL_IN_TOUCH) {
            // Neighbouring parts share a combiner, senders and subscribers, which then have few nodes to call.
            List<String> order = ring.stream().map(NodeAddress::id).toList();
            placements.sort(Comparator.comparingInt(
                    placement -> order.indexOf(placement.replicas().getFirst())));
        }
        return placements;
    }

    private static List<String> leastHeld(
            List<List<String>> sets, Map<String, Integer> held, Map<String, Integer> led) {
        List<String> best = sets.getFirst();
        long leastCost = Long.MAX_VALUE;
        for (List<String> set : sets) {
            long squares = 0;
            for (String node : set) {
                long parts = held.getOrDefault(node, 0) + 1L;
                squares += parts * parts;
            }
            long cost = (squares << 16) + led.getOrDefault(set.getFirst(), 0);
            if (cost < leastCost) {
                leastCost = cost;
                best = set;
            }
        }
        return best;
    }

    /** The zones take turns. Where there is room, no two control nodes are near enough to share a part. */
    private static List<NodeAddress> ringOf(List<NodeAddress> nodes, List<String> control) {
        List<NodeAddress> turns = byTurnsOfZone(nodes);
        if (nodes.size() < Part.NODES_TO_KEEP_CONTROL_APART) {
            return turns;
        }
        List<NodeAddress> left = new ArrayList<>(turns);
        List<NodeAddress> ring = new ArrayList<>();
        int sinceControl = Identity.REPLICAS;
        for (NodeAddress turn : turns) {
            boolean due = sinceControl >= Identity.REPLICAS;
            NodeAddress next = left.stream()
                    .filter(node -> node.zone().equals(turn.zone()))
                    .min(Comparator.comparing(node -> control.contains(node.id()) != due))
                    .orElseThrow();
            left.remove(next);
            ring.add(next);
            sinceControl = control.contains(next.id()) ? 1 : sinceControl + 1;
        }
        return ring;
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
    private static List<NodeAddress> nodesFor(Draft draft) {
        ClusterMap map = draft.map();

        ToIntFunction<NodeAddress> unfitness = node -> (map.draining().contains(node.id()) ? 2 : 0)
                + (draft.unreachable().contains(node.id()) || map.keptForControl(node.id()) ? 1 : 0);
        long fit = map.nodes().stream()
                .filter(node -> unfitness.applyAsInt(node) == 0)
                .count();
        return map.nodes().stream()
                .sorted(Comparator.comparingInt(unfitness))
                .limit(Math.max(Identity.REPLICAS, fit))
                .toList();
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
