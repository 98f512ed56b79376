package io.surety.cluster.api;

import java.util.List;

/**
 * How a node is started.
 *
 * @param seeds peer addresses of other nodes, from which a node with an empty disk learns of its cluster
 */
public record NodeSettings(NodeAddress address, List<String> seeds, FileSizes fileSizes) {
    public NodeSettings(NodeAddress address, List<String> seeds) {
        this(address, seeds, FileSizes.DEFAULT);
    }
}
