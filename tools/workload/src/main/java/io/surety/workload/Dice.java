package io.surety.workload;

/** Random numbers as pure functions of their arguments, so that any part of a trace can be made alone. */
final class Dice {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private Dice() {}

    /** The index-th SplitMix64 output of a seed. One-to-one in the index. */
    static long roll(long seed, long index) {
        long bits = seed + (index + 1) * GOLDEN_RATIO;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    /** Uniform in [0, 1). */
    static double uniform(long seed, long index) {
        return (roll(seed, index) >>> 11) * 0x1p-53;
    }

    /** Strict arithmetic gives every machine the same trace. */
    static double logNormal(long seed, long index, double mean, double deviation) {
        long own = roll(seed, index);
        double radius = StrictMath.sqrt(-2 * StrictMath.log(1 - uniform(own, 0)));
        return StrictMath.exp(mean + deviation * radius * StrictMath.cos(2 * Math.PI * uniform(own, 1)));
    }
}
