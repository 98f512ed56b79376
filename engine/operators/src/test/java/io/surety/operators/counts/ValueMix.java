package io.surety.operators.counts;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Kinds of values that between them reach every form of section and node. */
enum ValueMix {
    LOADS,
    SMALL_OF_EITHER_SIGN,
    ONE_WIDE_BUCKET,
    CROWDS_THAT_COME_AND_GO,
    TIMES,
    ANY,
    EXTREMES;

    long[] sorted(RandomGenerator random, int size, long slide) {
        long[] values = new long[size];
        Arrays.setAll(values, _ -> next(random, slide));
        Arrays.sort(values);
        return values;
    }

    long next(RandomGenerator random, long slide) {
        return switch (this) {
            case LOADS -> random.nextBoolean() ? 0 : (long) (1000 * Math.exp(random.nextGaussian(3.4, 1.3)));
            case SMALL_OF_EITHER_SIGN -> random.nextLong(-3000, 3000);
            case ONE_WIDE_BUCKET -> -(1L << 40) + (random.nextLong(1 << 22) >> random.nextInt(14));
            case CROWDS_THAT_COME_AND_GO ->
                (random.nextBoolean() ? 4000 : -9000) + random.nextInt(20 << (slide * 5 & 7));
            case TIMES -> slide * 1000 - random.nextInt(1000);
            case ANY -> random.nextLong() >> random.nextInt(3);
            case EXTREMES -> (random.nextBoolean() ? Long.MAX_VALUE : Long.MIN_VALUE) ^ random.nextInt(500);
        };
    }
}
