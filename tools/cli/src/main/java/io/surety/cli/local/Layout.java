package io.surety.cli.local;

import io.surety.api.NodeAddress;
import java.util.List;
import java.util.stream.IntStream;

/** How many nodes a local cluster has, and the first of their ports. Both are fixed once it is formed. */
public record Layout(int nodes, int port) {
    public static final Layout DEFAULT = new Layout(3, NodePorts.DEFAULT);

    private static final int PORTS_PER_NODE = 10;

    public Layout {
        if (nodes < 3) {
            throw new IllegalArgumentException("a cluster needs at least 3 nodes, not " + nodes);
        }
        if (port < 1 || port + (long) PORTS_PER_NODE * nodes > 65_536) {
            throw new IllegalArgumentException(nodes + " nodes do not fit in the ports from " + port + " on");
        }
    }

    NodePorts ports(int node) {
        return new NodePorts(port + PORTS_PER_NODE * node);
    }

    public List<NodeAddress> addresses(boolean tls) {
        return IntStream.range(0, nodes)
                .mapToObj(node -> ports(node).address("node" + (node + 1), NodePorts.LOOPBACK, tls))
                .toList();
    }
}
