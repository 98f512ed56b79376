package io.surety.ingest;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * What a partition's newest closed seconds held. A false hold costs minutes of delay, so chance is given a wide margin.
 *
 * @param chance how far below its mean a healthy second may fall
 * @param surelyShort no healthy second holds less than this, however much they vary
 */
record UsualCount(int median, double chance, double surelyShort) {
    static final int SECONDS = 60;

    /** With fewer closed seconds than this, nothing is usual yet. */
    private static final int LEAST_SECONDS = 10;

    /** Worth about seven and a half true ones, since the largest falls are left out. */
    private static final double DEVIATIONS = 11;

    /** So four falls in a minute are taken for faults, and more for noise. */
    private static final int SECONDS_A_FAULT = 15;

    /** A steady fleet shows no variation until a device misses a second. This spares those of under ten readings. */
    private static final double LEAST_ROOTS = 3;

    /** The counts are oldest first. */
    static UsualCount of(int[] counts) {
        if (counts.length < LEAST_SECONDS) {
            return new UsualCount(0, 0, 0);
        }
        int[] sorted = counts.clone();
        Arrays.sort(sorted);
        int median = sorted[(sorted.length - 1) / 2];
        double least = LEAST_ROOTS * Math.sqrt(median);
        return new UsualCount(median, Math.max(least, DEVIATIONS * deviation(counts)), sorted[0] / 2.0 - least);
    }

    /** The fewest readings with which a second is not short. */
    long leastReadings(double below) {
        return (long) Math.ceil(Math.max(0, Math.max(below * median - chance, Math.min(below * median, surelyShort))));
    }

    /**
     * Among independent counts, the falls from one to the next have the counts' own variance. Rises are left out since
     * fleets start, and the largest few falls since they shrink and fail: neither is noise.
     */
    private static double deviation(int[] counts) {
        double sum = IntStream.range(1, counts.length)
                .mapToDouble(index -> Math.max(0, counts[index - 1] - counts[index]))
                .sorted()
                .limit(counts.length - 1L - counts.length / SECONDS_A_FAULT)
                .map(fall -> fall * fall)
                .sum();
        return Math.sqrt(sum / (counts.length - 1));
    }
}
