package io.surety.operators.keyed.ordered;

import io.surety.operators.Slice;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import java.util.Arrays;

/**
 * All the values of some groups. Changes are appended to the group's log, and reach its tree in sorted batches, so that
 * many share the cost of fetching and rewriting a leaf.
 */
final class CountTrees {
    private static final int WORK_PER_MERGED_CHANGE = 40;
    private static final int WORK_PER_SEARCH = 200;
    /** A leaf splits only once for a batch, so this bounds its size. */
    private static final int MAX_BATCH = 256;

    private static final int MAX_CHANGE_BYTES = 20;
    private static final int FIRST_LOG_BYTES = 16;
    private static final int MIN_LOG_BYTES = 256;
    private static final int MAX_LOG_BYTES = 4096;
    private static final int READINGS_PER_LOG_BYTE = 2;
    private static final int STAGGERS = 64;

    private static final int EMPTY_LOG_AND_LEAF_BYTES = 124;

    static final int BYTES_PER_GROUP = Long.BYTES + 2 * HeapSize.REFERENCE;

    private final CountLeaf.Scratch scratch = new CountLeaf.Scratch();
    private final Entries entries = new Entries();
    private CountNode[] roots = new CountNode[0];
    private ByteWriter[] logs = new ByteWriter[0];
    private boolean[] planted = new boolean[0];
    private long[] treeTotals = new long[0];
    private long treeBytes;
    private long logBytes;

    void copyFrom(CountTrees other) {
        for (int group = 0; group < roots.length; group++) {
            if (other.roots[group] != null) {
                ByteWriter log = other.logs[group];
                roots[group] = other.roots[group].copy();
                logs[group] = new ByteWriter(log.reserve(0).length);
                System.arraycopy(log.reserve(0), 0, logs[group].reserve(0), 0, log.size());
                logs[group].resize(log.size());
            }
        }
        planted = other.planted.clone();
        treeTotals = other.treeTotals.clone();
        treeBytes = other.treeBytes;
        logBytes = other.logBytes;
    }

    void grow(int groupLimit) {
        roots = Arrays.copyOf(roots, groupLimit);
        logs = Arrays.copyOf(logs, groupLimit);
        planted = Arrays.copyOf(planted, groupLimit);
        treeTotals = Arrays.copyOf(treeTotals, groupLimit);
    }

    long growingBytes() {
        return treeBytes + logBytes;
    }

    boolean has(int group) {
        return planted[group];
    }

    void plant(int group) {
        planted[group] = true;
        treeBytes += roots[group] == null ? EMPTY_LOG_AND_LEAF_BYTES : 0;
        reset(group);
    }

    /** Of a group that has no values left. Merging checks that. */
    void fell(int group, Slice slice) {
        merge(group, slice);
        reset(group);
        planted[group] = false;
    }

    void add(int group, long value, long delta, Slice slice) {
        ByteWriter log = logs[group];
        logBytes -= log.reserve(0).length;
        logBytes += log.putSigned(value).putSigned(delta).reserve(0).length;
        long room =
                Math.clamp(Long.highestOneBit(treeTotals[group]) / READINGS_PER_LOG_BYTE, MIN_LOG_BYTES, MAX_LOG_BYTES);
        // Logs of one size would all fill in the same slide.
        if (log.size() + MAX_CHANGE_BYTES > room - room * (group % STAGGERS) / (2 * STAGGERS)) {
            merge(group, slice);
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
        long below = root.readLeafAt(rank, out, scratch);
        int index = out.indexOfRank(rank - below);
        long through = below + out.total(0, out.size);
        boolean needsNext = out.size - index <= margin && through < treeTotals[group];
        if (index < margin && below > 0) {
            out.size = 0;
            below = root.readLeafAt(below, out, scratch);
            root.readLeafAt(rank, out, scratch);
        }
        if (needsNext) {
            root.readLeafAt(through + 1, out, scratch);
        }
        int middle = out.indexOfRank(rank - below);
        return below + out.keep(Math.max(0, middle - margin), Math.min(out.size, middle + margin + 1));
    }

    private void reset(int group) {
        CountNode empty = new CountLeaf();
        if (roots[group] != null) {
            treeBytes -= roots[group].heapBytes() - empty.heapBytes();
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
    }

    private void merge(int group, Slice slice) {
        readLog(group);
        logs[group].resize(0);
        slice.spend((long) WORK_PER_MERGED_CHANGE * entries.size);
        entries.sortAndNet();
        CountNode root = roots[group];
        treeBytes -= root.heapBytes();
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
        treeBytes += root.heapBytes();
    }
}
