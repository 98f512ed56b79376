package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;

/** A counter for every value. Nearly all of a large fleet's updates land here, at one addition each. */
final class DenseLeaf extends CountNode {
    private final long[] counts;

    DenseLeaf(long base, int bits) {
        super(base, bits);
        counts = new long[1 << bits];
    }

    @Override
    void apply(Pairs pairs, int from, int to, int sign) {
        long[] offsets = pairs.offsets;
        long[] changes = pairs.counts;
        long changed = 0;
        long appeared = 0;
        long signBits = 0;
        for (int i = from; i < to; i++) {
            int slot = (int) (offsets[i] - base);
            long change = changes[i] * sign;
            long before = counts[slot];
            long after = before + change;
            counts[slot] = after;
            changed += change;
            appeared += ((before - 1) >>> 63) - ((after - 1) >>> 63);
            signBits |= after;
        }
        if (signBits < 0) {
            throw negativeCount();
        }
        total += changed;
        distinct += appeared;
    }

    @Override
    long offsetAtRank(long rank) {
        int slot = 0;
        for (long seen = counts[0]; seen < rank; seen += counts[slot]) {
            slot++;
        }
        return base + slot;
    }

    @Override
    long countAtMost(long offset) {
        int end = (int) (offset - base) + 1;
        long count = 0;
        for (int slot = 0; slot < end; slot++) {
            count += counts[slot];
        }
        return count;
    }

    @Override
    void appendTo(Pairs pairs) {
        for (int slot = 0; slot < counts.length; slot++) {
            if (counts[slot] != 0) {
                pairs.append(base + slot, counts[slot]);
            }
        }
    }

    @Override
    void write(ByteWriter out, Pairs scratch) {
        out.putByte(CountTree.DENSE_LEAF).putVarint(counts.length).putVarint(base);
        PackedLongs.write(out, counts, 0, counts.length);
    }
}
