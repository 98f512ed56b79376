package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import java.util.Arrays;

/** A reusable buffer of one bucket's pairs. A value is held as its offset from the bucket's lowest. */
final class Pairs {
    /** Below this many pairs, varints are smaller and quicker than packed columns. */
    static final int LEAST_PACKED = 8;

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

    /** In sorted pairs, the first index in [from, to) whose offset is above {@code offset}, or {@code to}. */
    int firstAbove(long offset, int from, int to) {
        return firstAbove(offsets, offset, from, to);
    }

    static int firstAbove(long[] sorted, long value, int from, int to) {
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

    /** Writes sorted pairs, without their number, and leaves the buffer empty. */
    void drainTo(ByteWriter out) {
        for (int i = size - 1; i > 0; i--) {
            offsets[i] -= offsets[i - 1];
        }
        if (size < LEAST_PACKED) {
            for (int i = 0; i < size; i++) {
                out.putVarint(offsets[i]).putVarint(counts[i]);
            }
        } else {
            out.putVarint(offsets[0]);
            PackedLongs.write(out, offsets, 1, size - 1);
            PackedLongs.write(out, counts, 0, size);
        }
        size = 0;
    }

    /** Appends the {@code count} pairs that one call of {@link #drainTo} wrote. */
    void appendFrom(ByteReader in, int count) {
        reserve(count);
        int end = size + count;
        if (count < LEAST_PACKED) {
            for (int i = size; i < end; i++) {
                offsets[i] = in.getVarint();
                counts[i] = in.getVarint();
            }
        } else {
            offsets[size] = in.getVarint();
            PackedLongs.read(in, offsets, size + 1, count - 1);
            PackedLongs.read(in, counts, size, count);
        }
        long offset = 0;
        for (int i = size; i < end; i++) {
            offset += offsets[i];
            offsets[i] = offset;
        }
        size = end;
    }
}
