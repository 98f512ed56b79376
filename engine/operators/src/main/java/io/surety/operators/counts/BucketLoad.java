package io.surety.operators.counts;

import java.util.ArrayList;
import java.util.List;

/** What each bucket costs its owner, in estimated nanoseconds, and the boundaries that would share that out best. */
public final class BucketLoad {
    /** New boundaries must spare the busiest range a fifth of its load. */
    private static final double WORTHWHILE_RATIO = 1.25;

    private static final double URGENT_RATIO = 1.5;

    /** A smaller gain could be chance, if every reading reached a node of its own. */
    private static final double NOISE_DEVIATIONS = 4;

    // Fitted to measurements, with two windows. Only their proportions matter.
    private static final long MERGE_SECTION_NS = 50;
    private static final long MERGE_PAIR_NS = 9;
    private static final long UPDATE_PAIR_NS = 20;
    private static final long REACH_NODE_NS = 1_000;
    private static final int VALUE_BITS_PER_NODE = 10;

    private final long[] nsBelow = new long[ValueRange.BUCKETS + 1];

    public BucketLoad(long[] nsByBucket) {
        for (int bucket = 0; bucket < ValueRange.BUCKETS; bucket++) {
            nsBelow[bucket + 1] = Math.addExact(nsBelow[bucket], nsByBucket[bucket]);
        }
    }

    /**
     * Adds the cost of merging a slide's contributions and moving windows over the result, to an array of
     * {@link ValueRange#BUCKETS}. Decodes no pairs.
     */
    public static void addSlide(List<byte[]> contributions, byte[] merged, long[] nsByBucket) {
        for (byte[] counts : contributions) {
            for (CountsReader reader = new CountsReader(counts); reader.hasSection(); reader.advance()) {
                nsByBucket[reader.bucket()] += MERGE_SECTION_NS + MERGE_PAIR_NS * reader.pairs();
            }
        }
        for (CountsReader reader = new CountsReader(merged); reader.hasSection(); reader.advance()) {
            // In a wide bucket each pair lies in a node of its own, which is not in the cache.
            long nodes = 1L << Math.max(0, Buckets.widthBits(reader.bucket()) - VALUE_BITS_PER_NODE);
            nsByBucket[reader.bucket()] +=
                    UPDATE_PAIR_NS * reader.pairs() + REACH_NODE_NS * Math.min(nodes, reader.pairs());
        }
    }

    public long nsIn(ValueRange range) {
        return nsBelow[range.toBucket()] - nsBelow[range.fromBucket()];
    }

    public long busiest(List<ValueRange> ranges) {
        return ranges.stream().mapToLong(this::nsIn).max().orElseThrow();
    }

    public boolean isWorthMoving(List<ValueRange> from, List<ValueRange> to) {
        return gains(from, to, WORTHWHILE_RATIO, NOISE_DEVIATIONS);
    }

    /** Whether the gain is so large and so sure that it need not be seen twice. */
    public boolean isUrgent(List<ValueRange> from, List<ValueRange> to) {
        return gains(from, to, URGENT_RATIO, 2 * NOISE_DEVIATIONS);
    }

    private boolean gains(List<ValueRange> from, List<ValueRange> to, double ratio, double deviations) {
        long before = busiest(from);
        long after = busiest(to);
        return before > after * ratio && before - after > deviations * StrictMath.sqrt((double) after * REACH_NODE_NS);
    }

    /** Ranges that keep to the lowest possible level. A bucket that is above it on its own has a range to itself. */
    public List<ValueRange> split(int count) {
        long low = 0;
        long high = nsIn(ValueRange.ALL);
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

    /** Takes one bucket with load at least, and the empty ones that follow its last. */
    private int endOfRange(int from, long level) {
        int firstUsed = lastWithin(nsBelow[from]);
        return firstUsed == ValueRange.BUCKETS
                ? firstUsed
                : lastWithin(Math.max(nsBelow[firstUsed + 1], nsBelow[from] + level));
    }

    /** The highest boundary with no more than so much load below it. */
    private int lastWithin(long ns) {
        return Pairs.firstAboveNearby(nsBelow, ns, 0, nsBelow.length) - 1;
    }
}
