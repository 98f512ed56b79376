package io.surety.control.catalog.placement;

import io.surety.api.NodeAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Spreads copies as evenly over zones as the nodes allow: five over three zones as 2, 2 and 1, so that any one may fail. */
final class Zones {
    private Zones() {}

    /** How many pairs of copies in these failure domains would fail together. The fewer, the better they are spread. */
    private static int sharedPairs(Stream<String> domains) {
        Map<String, Integer> seen = new HashMap<>();
        return domains.mapToInt(domain -> seen.merge(domain, 1, Integer::sum) - 1)
                .sum();
    }

    /** The fewest {@link #sharedPairs} that so many copies can have on these nodes. */
    static int leastShared(List<NodeAddress> nodes, int copies) {
        return sharedPairs(byTurns(nodes).stream().limit(copies).map(NodeAddress::failureDomain));
    }

    /** Goes round the ring only until it has seen enough nodes and zones. */
    static List<String> pick(List<NodeAddress> ring, int first, int copies, int leastShared) {
        List<NodeAddress> seen = new ArrayList<>();
        Map<String, Integer> seenByZone = new HashMap<>();
        for (int step = 0; step < ring.size(); step++) {
            NodeAddress node = ring.get((first + step) % ring.size());
            if (seenByZone.merge(node.failureDomain(), 1, Integer::sum) <= copies) {
                seen.add(node);
                if (seen.size() >= copies && leastShared(seen, copies) == leastShared) {
                    break;
                }
            }
        }
        return byTurns(seen).stream().limit(copies).map(NodeAddress::id).toList();
    }

    /** The share of all parts that the busiest of these nodes holds. Zones come before balance, so a small one's hold more. */
    static double largestShare(List<NodeAddress> nodes, int copies) {
        List<List<NodeAddress>> largestFirst = nodes.stream()
                .collect(Collectors.groupingBy(NodeAddress::failureDomain, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .sorted(Comparator.comparingInt(zone -> -zone.size()))
                .toList();
        List<NodeAddress> holders = new ArrayList<>(
                byTurns(largestFirst.stream().flatMap(List::stream).toList())
                        .subList(0, Math.min(copies, nodes.size())));
        double share = 0;
        int outside = nodes.size();
        for (List<NodeAddress> zone : largestFirst) {
            share = Math.max(share, (double) holders.size() / outside);
            holders.removeAll(zone);
            outside -= zone.size();
        }
        return share;
    }

    /** The first node of every zone, then the second of each, and so on. */
    static List<NodeAddress> byTurns(List<NodeAddress> nodes) {
        Map<String, Integer> seen = new HashMap<>();
        SortedMap<Integer, List<NodeAddress>> turns = new TreeMap<>();
        for (NodeAddress node : nodes) {
            turns.computeIfAbsent(seen.merge(node.failureDomain(), 1, Integer::sum), _ -> new ArrayList<>())
                    .add(node);
        }
        return turns.values().stream().flatMap(List::stream).toList();
    }
}
