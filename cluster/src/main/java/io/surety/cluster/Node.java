package io.surety.cluster;

import io.surety.cluster.api.Gateway;
import io.surety.cluster.api.NodeSettings;
import io.surety.platform.Platform;

/** Assembles one node of a cluster. */
public final class Node {
    private Node() {}

    /** Starts a node on a platform. It runs until the platform stops; stopping is always a crash. */
    public static Gateway start(Platform platform, NodeSettings settings) {
        throw new UnsupportedOperationException();
    }
}
