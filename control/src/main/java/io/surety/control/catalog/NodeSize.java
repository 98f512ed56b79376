package io.surety.control.catalog;

import io.surety.api.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The heap and the cores that a node has. */
public record NodeSize(long heapBytes, double cores) {
    private static final NodeSize UNKNOWN = new NodeSize(Long.MAX_VALUE, Double.MAX_VALUE);

    /** The least of each among some nodes. A node counts all the cores of its host, so those on one host share them. */
    static NodeSize leastOf(List<NodeAddress> nodes, Map<String, NodeSize> reported) {
        Map<String, Long> nodesByHost =
                nodes.stream().collect(Collectors.groupingBy(NodeAddress::host, Collectors.counting()));
        NodeSize least = UNKNOWN;
        for (NodeAddress node : nodes) {
            NodeSize size = reported.getOrDefault(node.id(), UNKNOWN);
            least = new NodeSize(
                    Math.min(least.heapBytes, size.heapBytes),
                    Math.min(least.cores, size.cores / (double) nodesByHost.getOrDefault(node.host(), 1L)));
        }
        return least;
    }
}
