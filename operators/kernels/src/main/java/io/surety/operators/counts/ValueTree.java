package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import java.util.Arrays;

/**
 * How often each of any 64-bit values occurs, in a byte or two for each value that does. The values lie in packed
 * {@link Leaves}, in order, and the readings in each leaf give the prefix counts.
 */
final class ValueTree implements Ranks {
    /** With a leaf of one value. */
    static final int LEAST_BYTES = 40 + 3 * HeapSize.ARRAY_HEADER + 2 * Long.BYTES + 8 + Leaves.LEAST_BYTES;

    /** A leaf with no more joins the one before it. */
    private static final int FEWEST_PAIRS = Leaves.MOST_PAIRS / 8;

    private final Leaves codec;

    // By leaf. The first also takes every value below its lowest.
    private long[] lowests = {0};
    private long[] totals = {0};
    private byte[][] leaves = {Leaves.EMPTY};
    private int size = 1;

    private long total;
    private long leafBytes;

    /** Trees that are used on one loop can share a codec. */
    ValueTree(Leaves codec) {
        this.codec = codec;
    }

    long total() {
        return total;
    }

    long heapBytes() {
        return LEAST_BYTES + leafBytes + (size - 1L) * (2 * Long.BYTES + HeapSize.REFERENCE);
    }

    /** Adds sorted changes, whose counts may be negative. If a value's count turns negative, this or a later call throws. */
    void apply(Pairs changes) {
        int[] runs = codec.runs(Math.min(size, changes.size));
        int runCount = findRuns(changes, runs);
        for (int run = 0; run < runCount; run++) {
            codec.fetch(leaves[runs[2 * run]]);
        }
        // Splits, joins and removals are spliced in together, so that they cost one copy of the arrays.
        Splice splice = null;
        for (int run = 0, from = 0, to; run < runCount; run++, from = to) {
            int leaf = runs[2 * run];
            to = runs[2 * run + 1];
            long change = changes.total(from, to);
            total += change;
            totals[leaf] += change;
            if (totals[leaf] <= 0 || !codec.log(leaves[leaf], lowests[leaf], changes, from, to)) {
                Pairs pairs = codec.takeWith(leaves[leaf], lowests[leaf], changes, from, to);
                if (pairs.size > (leaf == 0 ? 0 : FEWEST_PAIRS) && pairs.size <= Leaves.MOST_PAIRS) {
                    rewrite(leaf, pairs);
                } else {
                    splice = splice == null ? new Splice() : splice;
                    splice.replace(leaf, pairs);
                }
            }
        }
        if (splice != null) {
            splice.close();
            codec.trim();
        }
    }

    /** Notes each leaf that has changes, and where they end. */
    private int findRuns(Pairs changes, int[] runs) {
        int count = 0;
        for (int leaf = 0, to = 0; to < changes.size; count++) {
            leaf = Pairs.firstAboveNearby(lowests, changes.offsets[to], leaf + 1, size) - 1;
            long highest = leaf + 1 == size ? Long.MAX_VALUE : lowests[leaf + 1] - 1;
            while (to < changes.size && changes.offsets[to] <= highest) {
                to++;
            }
            runs[2 * count] = leaf;
            runs[2 * count + 1] = to;
        }
        return count;
    }

    private void rewrite(int leaf, Pairs pairs) {
        lowests[leaf] = leaf == 0 ? pairs.offsets[0] : lowests[leaf];
        leafBytes -= Leaves.heapBytes(leaves[leaf]);
        leaves[leaf] = codec.pack(pairs, 0, pairs.size, leaves[leaf]);
        leafBytes += Leaves.heapBytes(leaves[leaf]);
    }

    @Override
    public long valueAtRank(long rank) {
        if (rank < 1 || rank > total) {
            throw new IllegalArgumentException("rank " + rank + " is outside 1.." + total);
        }
        int leaf = 0;
        long left = rank;
        while (left > totals[leaf]) {
            left -= totals[leaf++];
        }
        Pairs running = codec.runningTotals(leaves[leaf], lowests[leaf]);
        return running.offsets[Pairs.firstAboveNearby(running.counts, left - 1, 0, running.size)];
    }

    @Override
    public long countAtMost(long value) {
        int last = Pairs.firstAboveNearby(lowests, value, 1, size) - 1;
        long count = 0;
        for (int leaf = 0; leaf < last; leaf++) {
            count += totals[leaf];
        }
        return count + codec.runningTotals(leaves[last], lowests[last]).runningTotalAt(value);
    }

    /** Reads the pair at a rank, and up to so many on each side of it. Returns the number of readings below them all. */
    long readAround(long rank, int margin, Pairs into) {
        int leaf = 0;
        long below = 0;
        while (rank > below + totals[leaf]) {
            below += totals[leaf++];
        }
        Pairs pairs = pairsOf(leaf);
        int index = pairs.indexOfRank(rank - below);
        into.size = 0;
        if (index < margin && leaf > 0) {
            pairs = pairsOf(leaf - 1);
            into.appendAll(pairs, Math.max(0, pairs.size - margin + index), pairs.size);
            below -= into.total(0, into.size);
            pairs = pairsOf(leaf);
        }
        int from = Math.max(0, index - margin);
        int missing = index + margin + 1 - pairs.size;
        below += pairs.total(0, from);
        into.appendAll(pairs, from, Math.min(pairs.size, index + margin + 1));
        if (missing > 0 && leaf + 1 < size) {
            pairs = pairsOf(leaf + 1);
            into.appendAll(pairs, 0, Math.min(pairs.size, missing));
        }
        return below;
    }

    int leafCount() {
        return total == 0 ? 0 : size;
    }

    /** A leaf's pairs, in a buffer that the codec's next use overwrites. */
    Pairs pairsOf(int leaf) {
        return codec.read(leaves[leaf], lowests[leaf]);
    }

    /** Writes the leaves as they are, since there can be too many to pack again in one turn. */
    void write(ByteWriter out) {
        out.putVarint(size);
        for (int leaf = 0; leaf < size; leaf++) {
            Leaves.write(out.putSigned(lowests[leaf]).putVarint(totals[leaf]), leaves[leaf]);
        }
    }

    static ValueTree read(ByteReader in, Leaves codec) {
        ValueTree tree = new ValueTree(codec);
        tree.size = in.getCount(in.remaining());
        tree.lowests = new long[tree.size];
        tree.totals = new long[tree.size];
        tree.leaves = new byte[tree.size][];
        for (int leaf = 0; leaf < tree.size; leaf++) {
            tree.lowests[leaf] = in.getSigned();
            tree.totals[leaf] = in.getVarint();
            tree.leaves[leaf] = Leaves.readStored(in);
            tree.total += tree.totals[leaf];
            tree.leafBytes += Leaves.heapBytes(tree.leaves[leaf]);
        }
        return tree;
    }

    /** The leaves up to the last that was split, joined or emptied, as they will be. */
    private final class Splice {
        private long[] newLowests = new long[size + 1];
        private long[] newTotals = new long[size + 1];
        private byte[][] newLeaves = new byte[size + 1][];
        private int newSize;
        private int copied;

        void replace(int leaf, Pairs own) {
            copyUpTo(leaf);
            copied++;
            leafBytes -= Leaves.heapBytes(leaves[leaf]);
            Pairs pairs = own;
            long lowest = lowests[leaf];
            if (own.size > 0 && own.size <= FEWEST_PAIRS && newSize > 0) {
                Pairs tail = new Pairs().appendAll(own, 0, own.size);
                lowest = newLowests[--newSize];
                leafBytes -= Leaves.heapBytes(newLeaves[newSize]);
                pairs = codec.read(newLeaves[newSize], lowest).appendAll(tail, 0, tail.size);
            }
            int pieces = Math.ceilDiv(pairs.size, Leaves.MOST_PAIRS * 3 / 4);
            reserve(pieces);
            for (int piece = 0, from = 0, to; piece < pieces; piece++, from = to) {
                to = (int) ((piece + 1L) * pairs.size / pieces);
                newLowests[newSize] = piece == 0 && newSize > 0 ? lowest : pairs.offsets[from];
                newTotals[newSize] = pairs.total(from, to);
                newLeaves[newSize] = codec.pack(pairs, from, to, Leaves.EMPTY);
                leafBytes += Leaves.heapBytes(newLeaves[newSize++]);
            }
        }

        void close() {
            copyUpTo(size);
            size = Math.max(1, newSize);
            lowests = Arrays.copyOf(newLowests, size);
            totals = Arrays.copyOf(newTotals, size);
            leaves = newSize == 0 ? new byte[][] {Leaves.EMPTY} : Arrays.copyOf(newLeaves, size);
        }

        private void copyUpTo(int leaf) {
            reserve(leaf - copied);
            System.arraycopy(lowests, copied, newLowests, newSize, leaf - copied);
            System.arraycopy(totals, copied, newTotals, newSize, leaf - copied);
            System.arraycopy(leaves, copied, newLeaves, newSize, leaf - copied);
            newSize += leaf - copied;
            copied = leaf;
        }

        private void reserve(int more) {
            if (newSize + more > newLeaves.length) {
                int capacity = (newSize + more) * 5 / 4 + 1;
                newLowests = Arrays.copyOf(newLowests, capacity);
                newTotals = Arrays.copyOf(newTotals, capacity);
                newLeaves = Arrays.copyOf(newLeaves, capacity);
            }
        }
    }
}
