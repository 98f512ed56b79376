package io.surety.operators.counts;

import java.util.function.LongUnaryOperator;

/**
 * A run of values in a fixed hierarchy: all values, groups of buckets, buckets, and then even parts down to one value.
 * A cell has at most 64 parts, but any few neighbouring values make a cell whose parts are those values.
 * Owners whose windows overlap count the same parts, so their counts can be added.
 */
public record ValueCell(long lowest, long highest) {
    public static final ValueCell ALL = new ValueCell(Long.MIN_VALUE, Long.MAX_VALUE);
    private static final int PART_BITS = 6;
    /** The most values on each side of the middle of a small cell. */
    private static final int MAX_REACH = 256;

    /** Takes a part's lowest value, and the readings below the part and up to its end. */
    public interface PartSink {
        void accept(long lowest, long below, long atMost);
    }

    public static ValueCell bucketOf(long value) {
        return ofBuckets(Buckets.of(value), 1);
    }

    /** The small cell of the values that are at most so far from one, or as many of them as it can hold. */
    public static ValueCell around(long value, long distance) {
        long reach = Math.min(distance, MAX_REACH);
        long middle = Math.clamp(value, Long.MIN_VALUE + reach, Long.MAX_VALUE - reach);
        return new ValueCell(middle - reach, middle + reach);
    }

    public int parts() {
        return partOf(highest) + 1;
    }

    public int partOf(long value) {
        return isDividedByBucket()
                ? (Buckets.of(value) - Buckets.of(lowest)) >> bucketBitsPerPart()
                : (int) ((value - lowest) >>> valueBitsPerPart());
    }

    public ValueCell part(int index) {
        if (isDividedByBucket()) {
            return ofBuckets(Buckets.of(lowest) + (index << bucketBitsPerPart()), 1 << bucketBitsPerPart());
        }
        long start = lowest + ((long) index << valueBitsPerPart());
        return new ValueCell(start, start + ((1L << valueBitsPerPart()) - 1));
    }

    /** Reports the parts that hold readings, in order, or else the first part, so that there is always one. */
    public void countParts(LongUnaryOperator countAtMost, PartSink sink) {
        long below = lowest == Long.MIN_VALUE ? 0 : countAtMost.applyAsLong(lowest - 1);
        long atMost = countAtMost.applyAsLong(highest);
        countParts(0, below == atMost ? 1 : parts(), below, atMost, countAtMost, sink);
    }

    /** Halves, which passes over empty stretches. */
    private void countParts(int from, int to, long below, long atMost, LongUnaryOperator countAtMost, PartSink sink) {
        if (to - from == 1) {
            sink.accept(part(from).lowest, below, atMost);
            return;
        }
        int middle = (from + to) >>> 1;
        long lower = countAtMost.applyAsLong(part(middle).lowest - 1);
        if (lower > below) {
            countParts(from, middle, below, lower, countAtMost, sink);
        }
        if (atMost > lower) {
            countParts(middle, to, lower, atMost, countAtMost, sink);
        }
    }

    private boolean isSmall() {
        return Long.compareUnsigned(highest - lowest, 2 * MAX_REACH) <= 0;
    }

    private boolean isDividedByBucket() {
        return !isSmall() && Buckets.of(lowest) != Buckets.of(highest);
    }

    private int bucketBitsPerPart() {
        return equals(ALL) ? PART_BITS : 0;
    }

    private int valueBitsPerPart() {
        return isSmall() ? 0 : Long.SIZE - Long.numberOfLeadingZeros(highest - lowest) - PART_BITS;
    }

    private static ValueCell ofBuckets(int first, int count) {
        return new ValueCell(Buckets.lowest(first), Buckets.highest(Math.min(Buckets.COUNT, first + count) - 1));
    }
}
