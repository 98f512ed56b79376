package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.surety.api.NodeAddress;
import io.surety.platform.Platform;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The heap and the cores that a node has.
 *
 * @param affinity the cores of its host that it may run on, which a quota can make more than it has; none if not known
 */
public record NodeSize(
        long heapBytes, double cores, @JsonIgnore BitSet affinity) {
    private static final NodeSize UNKNOWN = new NodeSize(Long.MAX_VALUE, Double.MAX_VALUE);

    /** Its JSON, which only a restore uses, leaves the affinity unknown. */
    public NodeSize {
        affinity = Objects.requireNonNullElseGet(affinity, BitSet::new);
    }

    NodeSize(long heapBytes, double cores) {
        this(heapBytes, cores, new BitSet());
    }

    public static NodeSize of(Platform platform) {
        return new NodeSize(
                platform.heapBytes(), platform.cpu().cores(), platform.cpu().affinity());
    }

    /** The least of each among some nodes. Those on one host share its cores, unless they are pinned to different ones. */
    static NodeSize leastOf(List<NodeAddress> nodes, Map<String, NodeSize> reported) {
        Map<String, List<NodeSize>> byHost = nodes.stream()
                .collect(Collectors.groupingBy(
                        NodeAddress::host,
                        Collectors.mapping(node -> reported.getOrDefault(node.id(), UNKNOWN), Collectors.toList())));
        NodeSize least = UNKNOWN;
        for (List<NodeSize> host : byHost.values()) {
            for (NodeSize size : host) {
                least = new NodeSize(
                        Math.min(least.heapBytes, size.heapBytes), Math.min(least.cores, size.coresAmong(host)));
            }
        }
        return least;
    }

    private double coresAmong(List<NodeSize> host) {
        long sharing = host.stream()
                .filter(other -> affinity.isEmpty() || other.affinity.isEmpty() || affinity.intersects(other.affinity))
                .count();
        return Math.min(cores, Math.max(cores, affinity.cardinality()) / (double) sharing);
    }
}
