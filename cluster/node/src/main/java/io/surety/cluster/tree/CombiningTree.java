package io.surety.cluster.tree;

import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.protocol.HashRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Divides partitions into at most {@code fanIn} branches. Each asker and combiner does so by its own map, and requests
 * name what they cover, so nobody need agree on the tree.
 */
public record CombiningTree(int fanIn) {
    /** So many of a branch's combiners are kept at work, which lets one be paused. Each asks all of its partitions. */
    public static final int COMBINERS_AT_WORK = 2;

    public CombiningTree {
        if (fanIn < 2) {
            throw new IllegalArgumentException("a tree needs a fan-in of at least 2, not " + fanIn);
        }
    }

    /** As few branches as the least height allows. Up to {@code fanIn} partitions are all leaves. */
    public List<Branch> branchesOf(List<PartitionEntry> partitions) {
        List<PartitionEntry> sorted = partitions.stream()
                .sorted(Comparator.comparingLong(partition -> partition.keys().from()))
                .toList();
        int count = Math.ceilDiv(sorted.size(), Math.powExact(fanIn, Math.max(0, heightOf(sorted.size()) - 1)));
        List<Branch> branches = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            List<PartitionEntry> run =
                    sorted.subList(index * sorted.size() / count, (index + 1) * sorted.size() / count);
            branches.add(new Branch(
                    new HashRange(
                            run.getFirst().keys().from(), run.getLast().keys().to()),
                    run.stream().map(PartitionEntry::number).toList(),
                    heightOf(run.size())));
        }
        return branches;
    }

    /** The partitions that together hold exactly these keys in a slide. Empty if this map knows of none that do. */
    public static List<PartitionEntry> ownersOf(StreamEntry stream, HashRange keys, long slide) {
        List<PartitionEntry> owners = stream.partitions().stream()
                .filter(partition -> partition.owns(slide) && keys.contains(partition.keys()))
                .toList();
        return owners.stream().mapToLong(owner -> owner.keys().width()).sum() == keys.width() ? owners : List.of();
    }

    /** The combiners' branches above the current partition that holds a hash, from the top. */
    List<Branch> pathTo(StreamEntry stream, long hash) {
        List<Branch> path = new ArrayList<>();
        List<PartitionEntry> partitions = stream.currentPartitions();
        while (partitions.size() > fanIn) {
            Branch branch = branchesOf(partitions).stream()
                    .filter(candidate -> candidate.keys().contains(hash))
                    .findFirst()
                    .orElseThrow();
            if (!branch.isLeaf()) {
                path.add(branch);
            }
            partitions = partitions.stream()
                    .filter(partition -> branch.keys().contains(partition.keys()))
                    .toList();
        }
        return path;
    }

    private int heightOf(int partitions) {
        int height = 0;
        for (long reach = 1; reach < partitions; reach *= fanIn) {
            height++;
        }
        return height;
    }
}
