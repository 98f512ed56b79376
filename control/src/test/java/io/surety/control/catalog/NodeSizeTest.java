package io.surety.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.NodeAddress;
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

    private static NodeAddress node(String id, String peer) {
        return new NodeAddress(id, "", "", peer);
    }
}
