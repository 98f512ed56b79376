package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A counter for every value. Their cost is cache misses, so a counter has 16 bits, with its higher ones kept apart, and a leaf
 * is wide enough for many misses to overlap.
 */
final class DenseLeaf extends CountNode {
    private static final int PAGE = 1 << PAGE_BITS;

    private final char[] lows;

    // For each page of counters.
    private final long[] @Nullable [] highs;
    private final long[] totals;

    private long highBytes;

    DenseLeaf(long base, int bits) {
        super(base, bits);
        lows = new char[1 << bits];
        totals = new long[Math.ceilDiv(lows.length, PAGE)];
        highs = new long[totals.length][];
    }

    /** A value counts twice in {@link #distinct} while both its parts are not 0. */
    @Override
    void apply(Pairs pairs, int from, int to, int sign) {
        for (int i = applyToLows(pairs, from, to, sign); i < to; i = applyToLows(pairs, i + 1, to, sign)) {
            carry((int) (pairs.offsets[i] - base), pairs.counts[i] * sign);
        }
    }

    /** Returns the index of the first pair that would carry or borrow, or {@code to}. */
    private int applyToLows(Pairs pairs, int from, int to, int sign) {
        long changed = 0;
        long appeared = 0;
        int i = from;
        for (; i < to; i++) {
            int slot = (int) (pairs.offsets[i] - base);
            long change = pairs.counts[i] * sign;
            long before = lows[slot];
            long after = before + change;
            if (after >>> Character.SIZE != 0) {
                break;
            }
            lows[slot] = (char) after;
            totals[slot >>> PAGE_BITS] += change;
            changed += change;
            appeared += isZero(before) - isZero(after);
        }
        total += changed;
        distinct += appeared;
        return i;
    }

    private void carry(int slot, long change) {
        long before = count(slot);
        long after = before + change;
        if (after < 0) {
            throw negativeCount();
        }
        long[] page = highs[slot / PAGE];
        if (page == null) {
            page = new long[Math.min(PAGE, lows.length)];
            highs[slot / PAGE] = page;
            highBytes += HeapSize.of(page);
        }
        lows[slot] = (char) after;
        page[slot % PAGE] = after >>> Character.SIZE;
        totals[slot / PAGE] += change;
        total += change;
        distinct += emptyParts(before) - emptyParts(after);
    }

    private static long emptyParts(long count) {
        return isZero(count & Character.MAX_VALUE) + isZero(count >>> Character.SIZE);
    }

    /** 1 or 0, with no branch to mispredict. */
    private static long isZero(long count) {
        return (count - 1) >>> 63;
    }

    @Override
    public long heapBytes() {
        return OBJECT_BYTES + HeapSize.ofArray(1L << bits, Character.BYTES) + 2 * HeapSize.of(totals) + highBytes;
    }

    private long count(int slot) {
        long[] page = highs[slot >>> PAGE_BITS];
        return lows[slot] + (page == null ? 0 : page[slot & (PAGE - 1)] << Character.SIZE);
    }

    @Override
    long offsetAtRank(long rank) {
        long left = rank;
        int slot = 0;
        for (; left > totals[slot / PAGE]; slot += PAGE) {
            left -= totals[slot / PAGE];
        }
        for (; left > count(slot); slot++) {
            left -= count(slot);
        }
        return base + slot;
    }

    @Override
    long countAtMost(long offset) {
        int last = (int) (offset - base);
        long count = Arrays.stream(totals, 0, last / PAGE).sum();
        for (int slot = last & -PAGE; slot <= last; slot++) {
            count += count(slot);
        }
        return count;
    }

    @Override
    void appendTo(Pairs pairs) {
        for (int slot = 0; slot < lows.length; slot++) {
            if (count(slot) != 0) {
                pairs.append(base + slot, count(slot));
            }
        }
    }

    @Override
    void write(ByteWriter out, Pairs scratch) {
        int width = Math.min(PAGE, lows.length);
        scratch.size = 0;
        scratch.reserve(width);
        for (int first = 0; first < lows.length; first += width) {
            for (int slot = 0; slot < width; slot++) {
                scratch.counts[slot] = count(first + slot);
            }
            out.putByte(CountTree.DENSE_LEAF).putVarint(width).putVarint(base + first);
            PackedLongs.writePlain(out, scratch.counts, 0, width);
        }
    }
}
