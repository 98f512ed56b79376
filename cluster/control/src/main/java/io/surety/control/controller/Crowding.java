package io.surety.control.controller;

import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Children work beside their parents for a while, and cannot move meanwhile, so they go where there is room for both. */
final class Crowding {
    private static final double CROWDED_BUSY = 0.4;
    private static final double CROWDED_OVER_MEAN = 1.25;

    /** Children are dealt out evenly, which would swamp a node with under this share of the mean cores. */
    private static final double SMALL = 0.5;

    /** A split doubles the work, and its import comes on top. */
    private static final double ROOM_TO_SPLIT = 0.3;

    private Crowding() {}

    /** Whether the nodes that would take a split's children can afford them. */
    static boolean leavesRoom(Map<String, Double> busy, Map<String, Integer> cores, int voters) {
        Map<String, Double> takers = new TreeMap<>(busy);
        takers.keySet().removeAll(of(busy, cores, voters));
        return mean(takers) < ROOM_TO_SPLIT;
    }

    /** The nodes to leave out: the small ones, and then the busiest, for as long as enough are left for a part. */
    static Set<String> of(Map<String, Double> busy, Map<String, Integer> cores, int voters) {
        double mostBusy = Math.max(CROWDED_BUSY, CROWDED_OVER_MEAN * mean(busy));
        double leastCores = SMALL * mean(cores);
        Predicate<String> small = node -> cores.getOrDefault(node, Integer.MAX_VALUE) < leastCores;
        ToDoubleFunction<String> share = node -> busy.getOrDefault(node, 0.0);
        return busy.keySet().stream()
                .filter(small.or(node -> share.applyAsDouble(node) > mostBusy))
                .sorted(Comparator.comparing(small::test)
                        .thenComparingDouble(share)
                        .reversed())
                .limit(Math.max(0, busy.size() - voters))
                .collect(Collectors.toSet());
    }

    private static double mean(Map<String, ? extends Number> byNode) {
        return byNode.values().stream()
                .mapToDouble(Number::doubleValue)
                .average()
                .orElse(0);
    }
}
