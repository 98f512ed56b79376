package io.surety.operators.counts;

import java.util.ArrayList;
import java.util.List;

/** The pairs that a slide brings to each bucket, and the boundaries that would share them out best. */
public final class BucketLoad {
    /** New boundaries must spare the busiest range a fifth of its pairs. */
    private static final double WORTHWHILE_RATIO = 1.25;

    /** A smaller gain than this many times the root of the pairs could be chance. */
    private static final double NOISE_DEVIATIONS = 6;

    private final long[] pairsBelow = new long[ValueRange.BUCKETS + 1];

    public BucketLoad(long[] pairsByBucket) {
        for (int bucket = 0; bucket < ValueRange.BUCKETS; bucket++) {
            pairsBelow[bucket + 1] = Math.addExact(pairsBelow[bucket], pairsByBucket[bucket]);
        }
    }

    public long pairsIn(ValueRange range) {
        return pairsBelow[range.toBucket()] - pairsBelow[range.fromBucket()];
    }

    public long busiest(List<ValueRange> ranges) {
        return ranges.stream().mapToLong(this::pairsIn).max().orElseThrow();
    }

    public boolean isWorthMoving(List<ValueRange> from, List<ValueRange> to) {
        long before = busiest(from);
        long after = busiest(to);
        return before > after * WORTHWHILE_RATIO && before - after > NOISE_DEVIATIONS * StrictMath.sqrt((double) after);
    }

    /** Ranges that keep to the lowest possible level. A bucket that is above it on its own has a range to itself. */
    public List<ValueRange> split(int count) {
        long low = 0;
        long high = pairsIn(ValueRange.ALL);
        while (low < high) {
            long level = (low + high) >>> 1;
            if (fits(level, count)) {
                high = level;
            } else {
                low = level + 1;
            }
        }
        List<ValueRange> ranges = new ArrayList<>();
        int from = 0;
        for (int left = count - 1; left >= 0; left--) {
            int to = Math.min(endOfRange(from, low), ValueRange.BUCKETS - left);
            ranges.add(new ValueRange(from, to));
            from = to;
        }
        return List.copyOf(ranges);
    }

    private boolean fits(long level, int count) {
        int from = 0;
        for (int range = 0; range < count && from < ValueRange.BUCKETS; range++) {
            from = endOfRange(from, level);
        }
        return from == ValueRange.BUCKETS;
    }

    /** Takes one bucket with pairs at least, and the empty ones that follow its last. */
    private int endOfRange(int from, long level) {
        int firstUsed = lastWithin(pairsBelow[from]);
        return firstUsed == ValueRange.BUCKETS
                ? firstUsed
                : lastWithin(Math.max(pairsBelow[firstUsed + 1], pairsBelow[from] + level));
    }

    /** The highest boundary with no more than so many pairs below it. */
    private int lastWithin(long pairs) {
        return Pairs.firstAboveNearby(pairsBelow, pairs, 0, pairsBelow.length) - 1;
    }
}
