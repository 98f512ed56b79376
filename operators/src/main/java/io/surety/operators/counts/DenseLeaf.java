package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A counter for every value. Nearly all of a large fleet's updates land here, and their cost is cache misses, so the
 * counters have 16 bits until one of them needs more.
 */
final class DenseLeaf extends CountNode {
    private char[] narrow;
    private long @Nullable [] wide;

    DenseLeaf(long base, int bits) {
        super(base, bits);
        narrow = new char[1 << bits];
    }

    @Override
    void apply(Pairs pairs, int from, int to, int sign) {
        int next = wide == null ? applyWhileNarrow(pairs, from, to, sign) : from;
        if (next < to) {
            applyWide(widen(), pairs, next, to, sign);
        }
    }

    /** Returns the index of the first pair whose result does not fit, or {@code to}. */
    private int applyWhileNarrow(Pairs pairs, int from, int to, int sign) {
        char[] counts = narrow;
        long changed = 0;
        long appeared = 0;
        int i = from;
        for (; i < to; i++) {
            int slot = (int) (pairs.offsets[i] - base);
            long change = pairs.counts[i] * sign;
            long before = counts[slot];
            long after = before + change;
            if (after >>> Character.SIZE != 0) {
                break;
            }
            counts[slot] = (char) after;
            changed += change;
            appeared += isZero(before) - isZero(after);
        }
        total += changed;
        distinct += appeared;
        return i;
    }

    private void applyWide(long[] counts, Pairs pairs, int from, int to, int sign) {
        for (int i = from; i < to; i++) {
            int slot = (int) (pairs.offsets[i] - base);
            long change = pairs.counts[i] * sign;
            long after = counts[slot] + change;
            if (after < 0) {
                throw negativeCount();
            }
            total += change;
            distinct += isZero(counts[slot]) - isZero(after);
            counts[slot] = after;
        }
    }

    /** 1 or 0, with no branch to mispredict. */
    private static long isZero(long count) {
        return (count - 1) >>> 63;
    }

    private long[] widen() {
        if (wide == null) {
            long[] counts = new long[narrow.length];
            Arrays.setAll(counts, slot -> narrow[slot]);
            narrow = new char[0];
            wide = counts;
        }
        return wide;
    }

    @Override
    public long heapBytes() {
        return OBJECT_BYTES + HeapSize.ofArray(1L << bits, wide == null ? Character.BYTES : Long.BYTES);
    }

    private long count(int slot) {
        return wide == null ? narrow[slot] : wide[slot];
    }

    @Override
    long offsetAtRank(long rank) {
        int slot = 0;
        for (long seen = count(0); seen < rank; seen += count(slot)) {
            slot++;
        }
        return base + slot;
    }

    @Override
    long countAtMost(long offset) {
        int end = (int) (offset - base) + 1;
        long count = 0;
        for (int slot = 0; slot < end; slot++) {
            count += count(slot);
        }
        return count;
    }

    @Override
    void appendTo(Pairs pairs) {
        for (int slot = 0; slot < 1 << bits; slot++) {
            if (count(slot) != 0) {
                pairs.append(base + slot, count(slot));
            }
        }
    }

    @Override
    void write(ByteWriter out, Pairs scratch) {
        int width = 1 << bits;
        scratch.size = 0;
        scratch.reserve(width);
        for (int slot = 0; slot < width; slot++) {
            scratch.counts[slot] = count(slot);
        }
        out.putByte(CountTree.DENSE_LEAF).putVarint(width).putVarint(base);
        PackedLongs.writePlain(out, scratch.counts, 0, width);
    }
}
