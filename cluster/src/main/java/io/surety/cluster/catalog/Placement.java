package io.surety.cluster.catalog;

import java.util.List;

/**
 * Where a replicated part lives.
 *
 * @param founders the nodes that it began on
 * @param replicas the nodes that it belongs on now; the first should lead
 */
public record Placement(List<String> founders, List<String> replicas) {
    public static Placement on(List<String> nodes) {
        return new Placement(nodes, nodes);
    }

    public Placement moveTo(List<String> nodes) {
        return new Placement(founders, nodes);
    }
}
