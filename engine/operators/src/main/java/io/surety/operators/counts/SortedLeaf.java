package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteWriter;

/** A few values and their counts, in order. */
final class SortedLeaf extends CountNode {
    private static final int LEAST_CAPACITY = 2;

    private final Pairs held = new Pairs(LEAST_CAPACITY);

    SortedLeaf(long base, int bits) {
        super(base, bits);
    }

    @Override
    void apply(Pairs pairs, int from, int to, int sign) {
        int above = 0;
        for (int i = from; i < to; i++) {
            long offset = pairs.offsets[i];
            long change = pairs.counts[i] * sign;
            above = held.firstAbove(offset, above, held.size);
            boolean found = above > 0 && held.offsets[above - 1] == offset;
            long after = (found ? held.counts[above - 1] : 0) + change;
            if (after < 0) {
                throw negativeCount();
            } else if (!found) {
                held.reserve(1);
                shiftTail(above, 1);
                held.offsets[above] = offset;
                held.counts[above] = after;
            } else if (after == 0) {
                shiftTail(above--, -1);
            } else {
                held.counts[above - 1] = after;
            }
            total += change;
        }
        distinct = held.size;
        if (held.size < held.offsets.length / 4) {
            held.resize(Math.max(LEAST_CAPACITY, 2 * held.size));
        }
    }

    @Override
    public long heapBytes() {
        return OBJECT_BYTES + held.heapBytes();
    }

    private void shiftTail(int from, int by) {
        System.arraycopy(held.offsets, from, held.offsets, from + by, held.size - from);
        System.arraycopy(held.counts, from, held.counts, from + by, held.size - from);
        held.size += by;
    }

    @Override
    long offsetAtRank(long rank) {
        int index = 0;
        for (long seen = held.counts[0]; seen < rank; seen += held.counts[index]) {
            index++;
        }
        return held.offsets[index];
    }

    @Override
    long countAtMost(long offset) {
        long count = 0;
        for (int i = 0; i < held.size && held.offsets[i] <= offset; i++) {
            count += held.counts[i];
        }
        return count;
    }

    @Override
    void appendTo(Pairs pairs) {
        pairs.reserve(held.size);
        System.arraycopy(held.offsets, 0, pairs.offsets, pairs.size, held.size);
        System.arraycopy(held.counts, 0, pairs.counts, pairs.size, held.size);
        pairs.size += held.size;
    }

    @Override
    void write(ByteWriter out, Pairs scratch) {
        scratch.size = 0;
        appendTo(scratch);
        scratch.drainTo(out.putByte(CountTree.SORTED_LEAF).putVarint(held.size));
    }
}
