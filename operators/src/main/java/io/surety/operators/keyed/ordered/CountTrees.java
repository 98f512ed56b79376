package io.surety.operators.keyed.ordered;

import io.surety.operators.Slice;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import java.util.Arrays;

/**
 * All of each group's values. Changes are appended to the group's log, and reach its tree in sorted batches, so that
 * many share the cost of fetching and rewriting a leaf.
 */
final class CountTrees {
    private static final int WORK_PER_MERGED_CHANGE = 40;
    private static final int WORK_PER_SEARCH = 200;
    /** A leaf splits only once for a batch, so this bounds its size. */
    private static final int MAX_BATCH = 64;

    private static final int FIRST_LOG_BYTES = 16;
    private static final int MIN_LOG_BYTES = 256;
    private static final int MAX_LOG_BYTES = 4096;
    private static final int READINGS_PER_LOG_BYTE = 2;
    private static final int STAGGERS = 64;

    /** Each log is a cache miss or two away, so up to so many changes go there together: for some groups sooner. */
    private static final int MAX_STAGED = 8;

    private static final int EMPTY_LOG_AND_LEAF_BYTES = 124;

    static final int BYTES_PER_GROUP =
            (2 * MAX_STAGED + 2) * Long.BYTES + Integer.BYTES + 2 * HeapSize.REFERENCE + EMPTY_LOG_AND_LEAF_BYTES;

    private final ByteWriter scratch = new ByteWriter();
    private final Entries entries = new Entries();
    private CountNode[] roots = new CountNode[0];
    private ByteWriter[] logs = new ByteWriter[0];
    // Each group's changes that are not yet in its log, as pairs of a value and a count.
    private long[] staged = new long[0];
    private int[] stagedCounts = new int[0];
    private long[] totals = new long[0];
    private long[] treeTotals = new long[0];
    private long treeBytes;
    private long logBytes;

    void grow(int groupLimit) {
        int before = roots.length;
        roots = Arrays.copyOf(roots, groupLimit);
        logs = Arrays.copyOf(logs, groupLimit);
        staged = Arrays.copyOf(staged, Math.multiplyExact(groupLimit, 2 * MAX_STAGED));
        stagedCounts = Arrays.copyOf(stagedCounts, groupLimit);
        totals = Arrays.copyOf(totals, groupLimit);
        treeTotals = Arrays.copyOf(treeTotals, groupLimit);
        for (int group = before; group < groupLimit; group++) {
            reset(group);
        }
    }

    /** What the trees and logs have grown by since they were empty. */
    long growingBytes() {
        return treeBytes + logBytes;
    }

    long total(int group) {
        return totals[group];
    }

    void add(int group, long value, long delta, Slice slice) {
        totals[group] += delta;
        int at = 2 * (group * MAX_STAGED + stagedCounts[group]++);
        staged[at] = value;
        staged[at + 1] = delta;
        if (totals[group] == 0) {
            merge(group, slice);
            reset(group);
        } else if (stagedCounts[group] == MAX_STAGED - group % (MAX_STAGED / 2)) {
            logStaged(group, slice);
        }
    }

    private void logStaged(int group, Slice slice) {
        long room = Math.clamp(Long.highestOneBit(totals[group]) / READINGS_PER_LOG_BYTE, MIN_LOG_BYTES, MAX_LOG_BYTES);
        // Logs of one size would all fill in the same slide.
        room -= room * (group % STAGGERS) / (2 * STAGGERS);
        scratch.resize(0);
        for (int at = 2 * group * MAX_STAGED, end = at + 2 * stagedCounts[group]; at < end; at += 2) {
            scratch.putSigned(staged[at]).putSigned(staged[at + 1]);
        }
        if (logs[group].size() + scratch.size() > room) {
            merge(group, slice);
        } else {
            logBytes -= logs[group].reserve(0).length;
            logs[group].putRaw(scratch.reserve(0), 0, scratch.size());
            logBytes += logs[group].reserve(0).length;
            stagedCounts[group] = 0;
        }
    }

    /**
     * Reads the value at a rank and its neighbours, about {@code margin} on each side, and returns the number of readings
     * below them all.
     *
     * @param near a value close to that one, with which the log can usually be laid over the tree and stay unmerged
     */
    long readAround(int group, long rank, long near, int margin, Entries out, Slice slice) {
        slice.spend(WORK_PER_SEARCH);
        if (treeTotals[group] > 0) {
            readLog(group);
            long treeRank = Math.clamp(rank - entries.totalBelow(near), 1, treeTotals[group]);
            long treeBelow = readTreeAround(group, treeRank, margin, out);
            long low = treeBelow == 0 ? Long.MIN_VALUE : out.values[0];
            boolean reachesTop = treeBelow + out.total(0, out.size) == treeTotals[group];
            out.applyBetween(entries, low, reachesTop ? Long.MAX_VALUE : out.values[out.size - 1]);
            long below = treeBelow + entries.totalBelow(low);
            if (rank > below && rank <= below + out.total(0, out.size)) {
                return below;
            }
        }
        merge(group, slice);
        return readTreeAround(group, rank, margin, out);
    }

    private long readTreeAround(int group, long rank, int margin, Entries out) {
        CountNode root = roots[group];
        out.size = 0;
        long below = root.readLeafAt(rank, out);
        int index = out.indexOfRank(rank - below);
        long through = below + out.total(0, out.size);
        boolean needsNext = out.size - index <= margin && through < treeTotals[group];
        if (index < margin && below > 0) {
            out.size = 0;
            below = root.readLeafAt(below, out);
            root.readLeafAt(rank, out);
        }
        if (needsNext) {
            root.readLeafAt(through + 1, out);
        }
        int middle = out.indexOfRank(rank - below);
        return below + out.keep(Math.max(0, middle - margin), Math.min(out.size, middle + margin + 1));
    }

    private void reset(int group) {
        CountNode empty = new CountLeaf();
        if (roots[group] != null) {
            treeBytes -= roots[group].roughBytes() - empty.roughBytes();
            logBytes -= logs[group].reserve(0).length - FIRST_LOG_BYTES;
        }
        roots[group] = empty;
        logs[group] = new ByteWriter(FIRST_LOG_BYTES);
    }

    private void readLog(int group) {
        ByteWriter log = logs[group];
        entries.size = 0;
        for (ByteReader in = new ByteReader(log.reserve(0), 0, log.size()); in.remaining() > 0; ) {
            entries.add(in.getSigned(), in.getSigned());
        }
        for (int at = 2 * group * MAX_STAGED, end = at + 2 * stagedCounts[group]; at < end; at += 2) {
            entries.add(staged[at], staged[at + 1]);
        }
    }

    private void merge(int group, Slice slice) {
        readLog(group);
        stagedCounts[group] = 0;
        logs[group].resize(0);
        slice.spend((long) WORK_PER_MERGED_CHANGE * entries.size);
        entries.sortAndNet();
        CountNode root = roots[group];
        treeBytes -= root.roughBytes();
        for (int from = 0; from < entries.size; from += MAX_BATCH) {
            int to = Math.min(entries.size, from + MAX_BATCH);
            root.merge(entries, from, to, scratch);
            treeTotals[group] += entries.total(from, to);
            if (root.isOverfull()) {
                CountNode.Half upper = root.split(scratch);
                root = new CountBranch(root, treeTotals[group] - upper.total(), upper);
            }
        }
        while (root instanceof CountBranch branch && branch.childCount() == 1) {
            root = branch.firstChild();
        }
        roots[group] = root;
        treeBytes += root.roughBytes();
    }
}
