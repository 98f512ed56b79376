package io.surety.operators.counts;

import io.surety.operators.Slice;
import io.surety.storage.HeapSize;
import java.util.Arrays;

/**
 * A {@link ValueTree} for each of a partition's numbered groups, whose changes come one at a time. Each tree is several
 * cache misses away, so its changes first wait in one dense array.
 */
public final class KeyTrees {
    private static final int WORK_PER_CHANGE = 15;
    private static final int WORK_PER_SEARCH = 400;
    private static final int MAX_STAGED = 24;

    public static final int BYTES_PER_GROUP =
            (2 * MAX_STAGED + 1) * Long.BYTES + 1 + HeapSize.REFERENCE + ValueTree.LEAST_BYTES;

    private final Leaves codec = new Leaves();
    private final Pairs scratch = new Pairs();
    private ValueTree[] trees = {};
    /** Pairs of a value and a change of its count. */
    private long[] staged = {};

    private byte[] stagedCounts = {};
    private long[] totals = {};
    private long treeBytes;

    public void grow(int groupLimit) {
        int before = trees.length;
        trees = Arrays.copyOf(trees, groupLimit);
        staged = Arrays.copyOf(staged, Math.multiplyExact(groupLimit, 2 * MAX_STAGED));
        stagedCounts = Arrays.copyOf(stagedCounts, groupLimit);
        totals = Arrays.copyOf(totals, groupLimit);
        for (int group = before; group < groupLimit; group++) {
            trees[group] = new ValueTree(codec);
        }
    }

    /** What the trees have grown by since they were empty. */
    public long growingBytes() {
        return treeBytes + codec.heapBytes();
    }

    public long total(int group) {
        return totals[group];
    }

    public void add(int group, long value, long delta, Slice slice) {
        totals[group] += delta;
        int at = 2 * (group * MAX_STAGED + stagedCounts[group]++);
        staged[at] = value;
        staged[at + 1] = delta;
        // With one limit for all, every tree would be fetched in the same slide.
        if (totals[group] == 0 || stagedCounts[group] == MAX_STAGED - group % (MAX_STAGED / 3)) {
            var _ = settled(group, slice);
        }
    }

    public Ranks ranksOf(int group, Slice slice) {
        slice.spend(WORK_PER_SEARCH);
        return settled(group, slice);
    }

    /** As {@link ValueTree#readAround}. */
    public long readAround(int group, long rank, int margin, Pairs into, Slice slice) {
        slice.spend(WORK_PER_SEARCH);
        return settled(group, slice).readAround(rank, margin, into);
    }

    private ValueTree settled(int group, Slice slice) {
        ValueTree tree = trees[group];
        scratch.size = 0;
        for (int at = 2 * group * MAX_STAGED, end = at + 2 * stagedCounts[group]; at < end; at += 2) {
            scratch.append(staged[at], staged[at + 1]);
        }
        stagedCounts[group] = 0;
        slice.spend((long) WORK_PER_CHANGE * scratch.size);
        scratch.sortAndNet();
        treeBytes -= tree.heapBytes();
        tree.apply(scratch);
        treeBytes += tree.heapBytes();
        return tree;
    }
}
