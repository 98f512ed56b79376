package io.surety.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.NodeAddress;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeSizeTest {
    private static final List<NodeAddress> NODES =
            List.of(node("a", "one:7402"), node("b", "one:7412"), node("c", "two:7402"));

    @Test
    void nodesOnOneHostShareItsCoresThoughOnlyOneHasReported() {
        Map<String, NodeSize> reported = Map.of("a", new NodeSize(20, 3), "c", new NodeSize(10, 2));

        assertThat(NodeSize.leastOf(NODES, reported)).isEqualTo(new NodeSize(10, 1.5));
        assertThat(NodeSize.leastOf(NODES.subList(1, 3), reported)).isEqualTo(new NodeSize(10, 2));
    }

    @Test
    void nodesShareOnlyTheCoresThatTheyMayBothRunOn() {
        assertThat(leastCores(pinned(1, 0b01), pinned(1, 0b10))).isEqualTo(1);
        assertThat(leastCores(pinned(1, 0b01), pinned(1, 0b01))).isEqualTo(0.5);
        assertThat(leastCores(pinned(1, 0b1111), pinned(1, 0b1111)))
                .as("with quotas")
                .isEqualTo(1);
    }

    private static double leastCores(NodeSize a, NodeSize b) {
        return NodeSize.leastOf(NODES, Map.of("a", a, "b", b)).cores();
    }

    private static NodeSize pinned(int cores, long mask) {
        return new NodeSize(10, cores, BitSet.valueOf(new long[] {mask}));
    }

    private static NodeAddress node(String id, String peer) {
        return new NodeAddress(id, "", "", peer);
    }
}
