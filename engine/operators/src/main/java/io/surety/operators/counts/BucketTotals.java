package io.surety.operators.counts;

/** The readings in each bucket, with subtotals that keep a prefix to about a hundred additions. */
final class BucketTotals {
    private static final int GROUP_BITS = 6;

    private final long[] buckets;
    private final long[] groups;

    BucketTotals() {
        buckets = new long[Buckets.COUNT];
        groups = new long[Math.ceilDiv(Buckets.COUNT, 1 << GROUP_BITS)];
    }

    BucketTotals(BucketTotals other) {
        buckets = other.buckets.clone();
        groups = other.groups.clone();
    }

    void add(int bucket, long change) {
        buckets[bucket] += change;
        groups[bucket >> GROUP_BITS] += change;
        if (buckets[bucket] < 0) {
            throw CountNode.negativeCount();
        }
    }

    void addAll(BucketTotals other, int sign) {
        for (int bucket = 0; bucket < buckets.length; bucket++) {
            add(bucket, sign * other.buckets[bucket]);
        }
    }

    /** The readings in all lower buckets. */
    long below(int bucket) {
        int group = bucket >> GROUP_BITS;
        long count = 0;
        for (int i = 0; i < group; i++) {
            count += groups[i];
        }
        for (int i = group << GROUP_BITS; i < bucket; i++) {
            count += buckets[i];
        }
        return count;
    }

    int bucketAtRank(long rank) {
        long left = rank;
        int group = 0;
        while (group < groups.length && left > groups[group]) {
            left -= groups[group++];
        }
        if (rank < 1 || group == groups.length) {
            throw new IllegalArgumentException("rank " + rank + " is outside 1.." + below(Buckets.COUNT));
        }
        int bucket = group << GROUP_BITS;
        while (left > buckets[bucket]) {
            left -= buckets[bucket++];
        }
        return bucket;
    }
}
