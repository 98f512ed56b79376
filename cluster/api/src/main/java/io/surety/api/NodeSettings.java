package io.surety.api;

import io.surety.query.manifest.Replanner;
import java.util.List;

/**
 * How a node is started.
 *
 * @param seeds peer addresses of other nodes, from which a node with an empty disk learns of its cluster
 * @param replanner for checking the plans that an earlier release stored
 * @param fanOut how many neighbours it pings, and how many children it has in a tree. Only tests change it.
 * @param fanIn the most partitions or combiners that it asks side by side. Only tests change it.
 */
public record NodeSettings(
        NodeAddress address,
        List<String> seeds,
        Replanner replanner,
        FileSizes fileSizes,
        int fanOut,
        int fanIn,
        Release release) {
    /** Up to seven nodes all deal with each other directly. */
    public static final int FAN_OUT = 6;

    /** One level of combiners then covers the most partitions that a stream may have. */
    public static final int FAN_IN = 24;

    public NodeSettings(NodeAddress address, List<String> seeds, Replanner replanner) {
        this(address, seeds, replanner, FileSizes.DEFAULT, FAN_OUT, FAN_IN);
    }

    public NodeSettings(
            NodeAddress address, List<String> seeds, Replanner replanner, FileSizes fileSizes, int fanOut, int fanIn) {
        this(address, seeds, replanner, fileSizes, fanOut, fanIn, Release.UNNAMED);
    }

    public NodeSettings running(Release other) {
        return new NodeSettings(address, seeds, replanner, fileSizes, fanOut, fanIn, other);
    }
}
