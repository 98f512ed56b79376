package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import java.util.Arrays;

/** A reusable buffer of one bucket's pairs. A value is held as its offset from the bucket's lowest. */
final class Pairs {
    private static final int OBJECT_BYTES = 24;

    /** Below this many pairs, varints are smaller and quicker than packed columns. */
    static final int LEAST_PACKED = 8;

    private static final int TOO_WIDE_TO_PACK = Long.SIZE;

    long[] offsets;
    long[] counts;
    int size;

    Pairs() {
        this(LEAST_PACKED);
    }

    Pairs(int capacity) {
        offsets = new long[capacity];
        counts = new long[capacity];
    }

    /** Makes room for {@code more} pairs past the size. */
    void reserve(int more) {
        if (more > offsets.length - size) {
            resize(Math.max(Math.addExact(size, more), size + size / 2 + offsets.length / 2));
        }
    }

    void resize(int capacity) {
        offsets = Arrays.copyOf(offsets, capacity);
        counts = Arrays.copyOf(counts, capacity);
    }

    void append(long offset, long count) {
        reserve(1);
        offsets[size] = offset;
        counts[size++] = count;
    }

    /** The bits of the greatest count among pairs[from, to). */
    int depth(int from, int to) {
        long all = 0;
        for (int i = from; i < to; i++) {
            all |= counts[i];
        }
        return Long.SIZE - Long.numberOfLeadingZeros(all);
    }

    /** In sorted pairs, the first index in [from, to) whose offset is above {@code offset}, or {@code to}. */
    int firstAbove(long offset, int from, int to) {
        return firstAbove(offsets, offset, from, to);
    }

    /** As {@link #firstAbove}, where the answer is likely to be near {@code from} and the rest is not in the cache. */
    static int firstAboveNearby(long[] sorted, long value, int from, int to) {
        int start = from;
        long stride = 16;
        while (stride < to - start && sorted[start + (int) stride] <= value) {
            start += (int) stride;
            stride *= 2;
        }
        return firstAbove(sorted, value, start, (int) Math.min(to, start + stride));
    }

    private static int firstAbove(long[] sorted, long value, int from, int to) {
        if (from == to) {
            return to;
        }
        // Halves without a branch on the data, which would be mispredicted half of the time.
        int base = from;
        for (int length = to - from; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            base = sorted[base + half - 1] <= value ? base + half : base;
        }
        return sorted[base] <= value ? base + 1 : base;
    }

    /**
     * Writes sorted pairs, without their number, and leaves the buffer empty. A pair's gap from the one before and its
     * count share one packed number, since packing costs by the number and not by the bit.
     */
    void drainTo(ByteWriter out) {
        if (size < LEAST_PACKED) {
            writeVarints(out);
        } else {
            long countMask = 0;
            for (int i = 0; i < size; i++) {
                countMask |= counts[i] - 1;
            }
            int countBits = Long.SIZE - Long.numberOfLeadingZeros(countMask);
            if (countBits > Long.numberOfLeadingZeros(offsets[size - 1] - offsets[0])) {
                writeVarints(out.putByte(TOO_WIDE_TO_PACK));
            } else {
                writePacked(out.putByte(countBits), countBits);
            }
        }
        size = 0;
    }

    private void writeVarints(ByteWriter out) {
        for (int i = 0; i < size; i++) {
            out.putVarint(offsets[i] - (i == 0 ? 0 : offsets[i - 1])).putVarint(counts[i]);
        }
    }

    private void writePacked(ByteWriter out, int countBits) {
        out.putVarint(offsets[0]);
        counts[0]--;
        for (int i = 1; i < size; i++) {
            counts[i] = ((offsets[i] - offsets[i - 1] - 1) << countBits) | (counts[i] - 1);
        }
        PackedLongs.writePlain(out, counts, 0, size);
    }

    /** Appends the {@code count} pairs that one call of {@link #drainTo} wrote. */
    void appendFrom(ByteReader in, int count) {
        reserve(count);
        int end = size + count;
        int countBits = count < LEAST_PACKED ? TOO_WIDE_TO_PACK : in.getByte();
        if (countBits == TOO_WIDE_TO_PACK) {
            long offset = 0;
            for (int i = size; i < end; i++) {
                offset += in.getVarint();
                offsets[i] = offset;
                counts[i] = in.getVarint();
            }
        } else {
            long offset = in.getVarint() - 1;
            long countMask = (1L << countBits) - 1;
            PackedLongs.read(in, counts, size, count);
            for (int i = size; i < end; i++) {
                long packed = counts[i];
                offset += (packed >>> countBits) + 1;
                offsets[i] = offset;
                counts[i] = (packed & countMask) + 1;
            }
        }
        size = end;
    }

    long heapBytes() {
        return OBJECT_BYTES + 2 * HeapSize.of(offsets);
    }
}
