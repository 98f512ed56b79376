package io.surety.cluster.tree;

import io.surety.protocol.HashRange;
import java.util.List;

/**
 * Neighbouring partitions that are reached through one combiner, or a single one that is asked directly.
 *
 * @param keys from the first partition's lowest hash to the last one's highest
 * @param partitions their numbers, in the order of their keys
 * @param height how many combiners stand between the asker and the farthest of them
 */
public record Branch(HashRange keys, List<Integer> partitions, int height) {
    public boolean isLeaf() {
        return height == 0;
    }

    /** Its replicas combine the branch's counts. */
    public int first() {
        return partitions.getFirst();
    }

    /** Its replicas pass on the branch's globals and rows, which spares the nodes that merge counts. */
    public int middle() {
        return partitions.get(partitions.size() / 2);
    }
}
