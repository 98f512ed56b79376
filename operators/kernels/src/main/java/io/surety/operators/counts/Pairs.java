package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A reusable buffer of (value, count) pairs. A bucket's values are held as offsets from its lowest, and others from 0. */
public final class Pairs {
    private static final int OBJECT_BYTES = 24;

    /** Below this many pairs, varints are smaller and quicker than packed columns. */
    static final int LEAST_PACKED = 8;

    static final int TOO_WIDE_TO_PACK = Long.SIZE;
    private static final int MAX_KEPT = 1 << 14;
    private static final int SORTED_COUNT_BITS = Short.SIZE;

    long[] offsets;
    long[] counts;
    int size;

    public Pairs() {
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

    /** Empties a buffer that has grown large, and frees its room. */
    void trim() {
        if (offsets.length > MAX_KEPT) {
            size = 0;
            resize(LEAST_PACKED);
        }
    }

    void append(long offset, long count) {
        reserve(1);
        offsets[size] = offset;
        counts[size++] = count;
    }

    Pairs appendAll(Pairs other, int from, int to) {
        reserve(to - from);
        System.arraycopy(other.offsets, from, offsets, size, to - from);
        System.arraycopy(other.counts, from, counts, size, to - from);
        size += to - from;
        return this;
    }

    Pairs times(int sign) {
        for (int i = 0; sign < 0 && i < size; i++) {
            counts[i] = -counts[i];
        }
        return this;
    }

    public int size() {
        return size;
    }

    public long value(int index) {
        return offsets[index];
    }

    public long count(int index) {
        return counts[index];
    }

    /** The position of the value at a rank, from 1. */
    public int indexOfRank(long rank) {
        int index = 0;
        for (long left = rank; left > counts[index]; index++) {
            left -= counts[index];
        }
        return index;
    }

    public long total(int from, int to) {
        long total = 0;
        for (int i = from; i < to; i++) {
            total += counts[i];
        }
        return total;
    }

    void addTo(int[] histogram) {
        for (int i = 0; i < size; i++) {
            histogram[(int) offsets[i]] += (int) counts[i];
        }
    }

    /** Appends the counters in [0, length) that are not 0, and clears them. */
    void takeFrom(int[] histogram, int length) {
        reserve(length + 1);
        long[] toOffsets = offsets;
        long[] toCounts = counts;
        int found = size;
        // Which are 0 cannot be predicted, so each is written, and kept only if it is not.
        for (int offset = 0; offset < length; offset++) {
            toOffsets[found] = offset;
            toCounts[found] = histogram[offset];
            found += -histogram[offset] >>> 31;
        }
        Arrays.fill(histogram, 0, length, 0);
        size = found;
    }

    /** Replaces each count by the total up to it. */
    void accumulate() {
        for (int i = 1; i < size; i++) {
            counts[i] += counts[i - 1];
        }
    }

    /** After {@link #accumulate}: the total of the pairs up to an offset. */
    long runningTotalAt(long offset) {
        int above = firstAbove(offset, 0, size);
        return above == 0 ? 0 : counts[above - 1];
    }

    /** Leaves each value once, in order, unless its counts cancel. */
    void sortAndNet() {
        sort();
        int kept = 0;
        long net = 0;
        for (int i = 0; i < size; i++) {
            net += counts[i];
            if (i + 1 == size || offsets[i + 1] != offsets[i]) {
                offsets[kept] = offsets[i];
                counts[kept] = net;
                kept += net == 0 ? 0 : 1;
                net = 0;
            }
        }
        size = kept;
    }

    /** Pairs that fit one number each are sorted as such, which takes far fewer branches. */
    private void sort() {
        long overflow = 0;
        for (int i = 0; i < size; i++) {
            overflow |= ((offsets[i] << SORTED_COUNT_BITS >> SORTED_COUNT_BITS) ^ offsets[i])
                    | ((short) counts[i] ^ counts[i]);
        }
        if (overflow != 0) {
            LongArrays.radixSort(offsets, counts, 0, size);
            return;
        }
        for (int i = 0; i < size; i++) {
            offsets[i] = offsets[i] << SORTED_COUNT_BITS | (char) counts[i];
        }
        Arrays.sort(offsets, 0, size);
        for (int i = 0; i < size; i++) {
            counts[i] = (short) offsets[i];
            offsets[i] >>= SORTED_COUNT_BITS;
        }
    }

    /** Becomes {@code held} with changes[from, to) applied, both sorted. Throws if a count turns negative. */
    Pairs setToSum(Pairs held, Pairs changes, int from, int to) {
        size = 0;
        reserve(held.size + to - from);
        long[] heldOffsets = held.offsets;
        long[] heldCounts = held.counts;
        long[] madeOffsets = offsets;
        long[] madeCounts = counts;
        int heldSize = held.size;
        int made = 0;
        int next = 0;
        for (int i = from; i < to; i++) {
            long offset = changes.offsets[i];
            for (; next < heldSize && heldOffsets[next] < offset; next++) {
                madeOffsets[made] = heldOffsets[next];
                madeCounts[made++] = heldCounts[next];
            }
            // Whether the value is held cannot be predicted.
            int same = Math.min(next, heldSize - 1);
            int found = next < heldSize && heldOffsets[same] == offset ? 1 : 0;
            long count = changes.counts[i] + found * heldCounts[Math.max(0, same)];
            if (count < 0) {
                throw negativeCount();
            }
            next += found;
            madeOffsets[made] = offset;
            madeCounts[made] = count;
            made += Long.signum(count);
        }
        size = made;
        return appendAll(held, next, held.size);
    }

    static IllegalStateException negativeCount() {
        return new IllegalStateException("counts are damaged: a slide subtracts readings that were never added");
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
