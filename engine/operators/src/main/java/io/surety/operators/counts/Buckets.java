package io.surety.operators.counts;

/**
 * The fixed log-linear buckets that all signed 64-bit values fall into, numbered in value order: 32 for each power of
 * two. A bucket is 2^bits wide and starts at a multiple of its width. Stored counts depend on this layout.
 */
final class Buckets {
    private static final int STEP_BITS = 5;
    private static final int ZERO = (Long.SIZE - STEP_BITS) << STEP_BITS;
    static final int COUNT = 2 * ZERO;

    private Buckets() {}

    static int of(long value) {
        long magnitude = value < 0 ? ~value : value;
        int bits = Math.max(0, Long.SIZE - 1 - STEP_BITS - Long.numberOfLeadingZeros(magnitude));
        int distance = (bits << STEP_BITS) + (int) (magnitude >>> bits);
        return ZERO + (value < 0 ? ~distance : distance);
    }

    static int widthBits(int bucket) {
        return Math.max(0, (distanceFromZero(bucket) >> STEP_BITS) - 1);
    }

    static long lowest(int bucket) {
        int bits = widthBits(bucket);
        int step = distanceFromZero(bucket) - (bits << STEP_BITS);
        return (long) (bucket < ZERO ? ~step : step) << bits;
    }

    static long highest(int bucket) {
        return lowest(bucket) + ((1L << widthBits(bucket)) - 1);
    }

    private static int distanceFromZero(int bucket) {
        return bucket < ZERO ? ~(bucket - ZERO) : bucket - ZERO;
    }
}
