package io.surety.operators.counts;

import java.util.function.LongUnaryOperator;

/**
 * A run of values in a fixed hierarchy: all values, groups of buckets, buckets, and then even parts down to one value.
 * Each cell has at most 64 parts. Owners whose windows overlap count the same parts, so their counts can be added.
 */
public record ValueCell(long lowest, long highest) {
    public static final ValueCell ALL = new ValueCell(Long.MIN_VALUE, Long.MAX_VALUE);
    private static final int PART_BITS = 6;

    /** Takes a part's lowest value, and the readings below the part and up to its end. */
    public interface PartSink {
        void accept(long lowest, long below, long atMost);
    }

    public static ValueCell bucketOf(long value) {
        return ofBuckets(Buckets.of(value), 1);
    }

    public int parts() {
        return partOf(highest) + 1;
    }

    public int partOf(long value) {
        int first = Buckets.of(lowest);
        return first == Buckets.of(highest)
                ? (int) ((value - lowest) >>> valueBitsPerPart())
                : (Buckets.of(value) - first) >> bucketBitsPerPart();
    }

    public ValueCell part(int index) {
        int first = Buckets.of(lowest);
        if (first != Buckets.of(highest)) {
            return ofBuckets(first + (index << bucketBitsPerPart()), 1 << bucketBitsPerPart());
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

    private int bucketBitsPerPart() {
        return equals(ALL) ? PART_BITS : 0;
    }

    private int valueBitsPerPart() {
        return Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(highest - lowest) - PART_BITS);
    }

    private static ValueCell ofBuckets(int first, int count) {
        return new ValueCell(Buckets.lowest(first), Buckets.highest(Math.min(Buckets.COUNT, first + count) - 1));
    }
}
