package io.surety.operators.counts;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Kernels;
import io.surety.kernels.Marks;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts a slide's values, which come in any order. Small ones each have a counter, of one byte so that all stay in the
 * processor's cache, and only the rest are sorted. One object serves slide after slide.
 */
final class ValueCounter {
    /** Every counter is scanned at the end, so their number follows that of the values. */
    private static final int COUNTERS_A_VALUE = 4;

    private static final int MOST_COUNTERS = 1 << 21;
    private static final int CARRY = 255;
    private static final int DIGIT_BITS = 11;
    private static final int FEWEST_FOR_RADIX = 1 << 10;
    private static final int MOST_KEPT_OTHERS = 1 << 16;

    private byte[] counters = ByteArrays.EMPTY_ARRAY;

    /** A value for each time that its counter was full. */
    private final IntArrayList carries = new IntArrayList();

    private final Planes planes = new Planes();
    private final Pairs pairs = new Pairs();
    private ByteWriter sections = new ByteWriter();
    private long[] marks = LongArrays.EMPTY_ARRAY;
    private int[] small = IntArrays.EMPTY_ARRAY;
    private long[] others = LongArrays.EMPTY_ARRAY;
    private long[] spare = LongArrays.EMPTY_ARRAY;
    private int otherCount;
    private int limit;
    private long zeros;

    void start(int expectedValues) {
        limit = Integer.highestOneBit(Math.clamp((long) COUNTERS_A_VALUE * expectedValues, 1, MOST_COUNTERS));
        counters = ByteArrays.ensureCapacity(counters, limit, 0);
        // This also brings them to the cache, far sooner than counting would.
        Arrays.fill(counters, 0, limit, (byte) 0);
        carries.clear();
        otherCount = 0;
        zeros = 0;
    }

    void addZeros(int count) {
        zeros += count;
    }

    void add(long[] values, int count) {
        makeRoom(count);
        int smallCount = 0;
        for (int i = 0; i < count; i++) {
            long value = values[i];
            // No branch, since it could not be predicted.
            int isOther = (int) ((value | (limit - 1 - value)) >>> 63);
            small[smallCount] = (int) value;
            others[otherCount + i - smallCount] = value;
            smallCount += 1 - isOther;
        }
        otherCount += count - smallCount;
        countSmall(smallCount);
    }

    /** The values need {@link IntKernels#SPARE} places. */
    void add(int[] values, int count) {
        makeRoom(count);
        IntKernels kernels = IntKernels.best();
        marks = LongArrays.grow(marks, Marks.wordsOf(count), 0);
        int smallCount = kernels.markBetween(values, count, 0, limit - 1L, marks);
        countSmall(kernels.compress(values, count, marks, 0, small, 0));
        if (smallCount < count) {
            Marks.invert(marks, count);
            int rest = kernels.compress(values, count, marks, 0, small, 0);
            for (int i = 0; i < rest; i++) {
                others[otherCount + i] = small[i];
            }
            otherCount += rest;
        }
    }

    private void makeRoom(int count) {
        others = LongArrays.grow(others, otherCount + count, otherCount);
        small = IntArrays.grow(small, count + IntKernels.SPARE, 0);
    }

    private void countSmall(int count) {
        for (int i = countUntilFull(small, 0, count, counters);
                i < count;
                i = countUntilFull(small, i + 1, count, counters)) {
            counters[small[i]] = 1;
            carries.add(small[i]);
        }
    }

    private static int countUntilFull(int[] values, int from, int to, byte[] counters) {
        for (int i = from; i < to; i++) {
            if (++counters[values[i]] == 0) {
                return i;
            }
        }
        return to;
    }

    /** Null if there was nothing to count. */
    byte @Nullable [] finish(long failures) {
        sortOthers();
        int negatives = Pairs.firstAboveNearby(others, -1, 0, otherCount);
        RunCounter counts = new RunCounter(sections, failures);
        counts.add(others, 0, negatives);
        drainCounters(counts);
        counts.add(others, negatives, otherCount);
        if (others.length + spare.length > 2 * MOST_KEPT_OTHERS) {
            others = LongArrays.EMPTY_ARRAY;
            spare = others;
            sections = new ByteWriter();
        }
        return counts.finish();
    }

    private void drainCounters(RunCounter counts) {
        Arrays.sort(carries.elements(), 0, carries.size());
        pairs.size = 0;
        int carry = 0;
        for (int bucket = Buckets.of(0); bucket < Buckets.of(limit); bucket++) {
            int lowest = (int) Buckets.lowest(bucket);
            int width = 1 << Buckets.widthBits(bucket);
            marks = LongArrays.grow(marks, Marks.wordsOf(width), 0);
            int size = Kernels.best().markAny(counters, lowest, width, (byte) -1, marks);
            boolean carried = carry < carries.size() && carries.getInt(carry) < lowest + width;
            // Nearly always, some value has occurred twice.
            if (!carried && Planes.suit(bucket, size, 2)) {
                planes.set(Buckets.widthBits(bucket), counters, lowest);
                counts.addBucket(bucket, planes, size);
                continue;
            }
            listMarked(lowest, size, pairs);
            if (lowest == 0 && zeros > 0) {
                pairs.counts[0] = zeros + (pairs.size == 0 ? 0 : pairs.counts[0]);
                pairs.offsets[0] = 0;
                pairs.size = 1;
            }
            for (; carry < carries.size() && carries.getInt(carry) < lowest + width; carry++) {
                pairs.counts[pairs.firstAbove((long) carries.getInt(carry) - lowest, 0, pairs.size) - 1] += CARRY;
            }
            counts.addBucket(bucket, pairs);
        }
    }

    private void listMarked(int lowest, int size, Pairs into) {
        byte[] small = counters;
        into.reserve(size);
        long[] offsets = into.offsets;
        long[] counts = into.counts;
        for (int word = 0, pair = 0; pair < size; word++) {
            for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
                int offset = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                offsets[pair] = offset;
                counts[pair++] = Byte.toUnsignedInt(small[lowest + offset]);
            }
        }
        into.size = size;
    }

    private void sortOthers() {
        long[] extremes = new long[2];
        Kernels.best().extremes(others, 0, otherCount, extremes);
        int bits = Long.SIZE - Long.numberOfLeadingZeros(extremes[1] - extremes[0]);
        if (otherCount < FEWEST_FOR_RADIX) {
            Arrays.sort(others, 0, otherCount);
            return;
        }
        spare = LongArrays.grow(spare, otherCount, 0);
        for (int shift = 0; shift < bits; shift += DIGIT_BITS) {
            long[] sorted = spare;
            sortByDigit(others, otherCount, extremes[0], shift, sorted);
            spare = others;
            others = sorted;
        }
    }

    private static void sortByDigit(long[] values, int count, long least, int shift, long[] into) {
        int[] starts = new int[1 << DIGIT_BITS];
        for (int i = 0; i < count; i++) {
            starts[(int) ((values[i] - least) >>> shift) & (starts.length - 1)]++;
        }
        for (int digit = 0, sum = 0; digit < starts.length; digit++) {
            sum += starts[digit];
            starts[digit] = sum - starts[digit];
        }
        for (int i = 0; i < count; i++) {
            into[starts[(int) ((values[i] - least) >>> shift) & (starts.length - 1)]++] = values[i];
        }
    }
}
