package io.surety.cluster.control;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Children work beside their parents for a while, and cannot move meanwhile, so they go where there is room for both. */
final class Crowding {
    private static final double CROWDED_BUSY = 0.4;
    private static final double CROWDED_OVER_MEAN = 1.25;

    /** Children are dealt out evenly, which would swamp a node with under this share of the mean cores. */
    private static final double SMALL = 0.5;

    private Crowding() {}

    /** The nodes to leave out. A node whose cores are not known is judged by how busy it is. */
    static Set<String> of(Map<String, Double> busy, Map<String, Integer> cores) {
        double mostBusy = Math.max(CROWDED_BUSY, CROWDED_OVER_MEAN * mean(busy));
        double leastCores = SMALL * mean(cores);
        return busy.entrySet().stream()
                .filter(node ->
                        node.getValue() > mostBusy || cores.getOrDefault(node.getKey(), Integer.MAX_VALUE) < leastCores)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private static double mean(Map<String, ? extends Number> byNode) {
        return byNode.values().stream()
                .mapToDouble(Number::doubleValue)
                .average()
                .orElse(0);
    }
}
