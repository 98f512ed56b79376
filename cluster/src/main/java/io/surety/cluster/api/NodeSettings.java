package io.surety.cluster.api;

import java.util.List;

/**
 * How a node is started.
 *
 * @param seeds peer addresses of other nodes, from which a node with an empty disk learns of its cluster
 * @param fanOut how many neighbours it pings, and how many children it has in a tree. Only tests change it.
 */
public record NodeSettings(NodeAddress address, List<String> seeds, FileSizes fileSizes, int fanOut) {
    /** Up to seven nodes all deal with each other directly. */
    public static final int FAN_OUT = 6;

    public NodeSettings(NodeAddress address, List<String> seeds) {
        this(address, seeds, FileSizes.DEFAULT, FAN_OUT);
    }
}
