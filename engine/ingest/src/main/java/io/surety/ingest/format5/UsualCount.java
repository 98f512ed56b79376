package io.surety.ingest.format5;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * What a partition's newest closed seconds held. A false hold costs minutes of delay, so chance is given a wide margin.
 *
 * @param chance how far below its mean a healthy second may fall
 * @param surelyShort no healthy second holds less than this, however much they vary
 * @param least the lowest count
 * @param leastFilled the lowest but for empty seconds
 * @param steady whether all the counts are equal
 */
record UsualCount(
        int median, double chance, double surelyShort, int least, int leastFilled, boolean steady, Gaps gaps) {
    static final UsualCount NONE = new UsualCount(0, 0, 0, 0, 0, false, Gaps.NONE);

    static final int SECONDS = 60;
    static final int SECONDS_FOR_A_DEVIATION = 10;

    /** {@link Gaps} looks at the minute before an empty run, and half a minute of that leaves no usual count. */
    static final int SECONDS_KEPT = SECONDS + SECONDS / 2;

    /** One burst may straddle two seconds, of which the first is not counted. */
    private static final int LEAST_SECONDS = 2;

    /** Two counts can be close by luck, however much the fleet varies. */
    private static final int SECONDS_FOR_A_RANGE = 3;

    /** Of empty seconds that come at random, so many in a row follow a minute without any about once a year at worst. */
    private static final int SILENCE_SECONDS = 5;

    /** Worth about seven and a half true ones, since the largest falls are left out. */
    private static final double DEVIATIONS = 11;

    /** So four falls in a minute are taken for faults, and more for noise. */
    private static final int SECONDS_A_FAULT = 15;

    /** A steady fleet shows no variation until a device misses a second. One of under ten readings is left to {@link Silences}. */
    private static final double LEAST_ROOTS = 3;

    /** The counts are oldest first. */
    static UsualCount of(int[] kept) {
        if (kept.length < LEAST_SECONDS) {
            return NONE;
        }
        int[] counts = lastMinute(kept);
        int[] sorted = counts.clone();
        Arrays.sort(sorted);
        int median = sorted[(sorted.length - 1) / 2];
        int leastFilled =
                Arrays.stream(sorted).filter(count -> count > 0).findFirst().orElse(0);
        double roots = LEAST_ROOTS * Math.sqrt(median);
        boolean steady = sorted[0] == sorted[sorted.length - 1];
        Gaps gaps = Gaps.of(kept);
        if (counts.length < SECONDS_FOR_A_DEVIATION) {
            double range = counts.length < SECONDS_FOR_A_RANGE ? median : sorted[sorted.length - 1] - sorted[0];
            return new UsualCount(median, Math.max(roots, DEVIATIONS * range), 0, sorted[0], leastFilled, steady, gaps);
        }
        double chance = Math.max(roots, DEVIATIONS * deviation(counts));
        return new UsualCount(median, chance, sorted[0] / 2.0 - roots, sorted[0], leastFilled, steady, gaps);
    }

    static int[] lastMinute(int[] counts) {
        return Arrays.copyOfRange(counts, Math.max(0, counts.length - SECONDS), counts.length);
    }

    /** The fewest readings with which a second is not short. */
    long leastReadings(double below) {
        return (long) Math.ceil(Math.max(0, Math.max(below * median - chance, Math.min(below * median, surelyShort))));
    }

    /** Whether a second is too near the median, on either side, to be short or low under the narrowest margin. */
    boolean isNear(int readings, double below) {
        long distance = Math.abs(readings - median);
        return 2 * distance < median && distance <= (1 - below) * median + LEAST_ROOTS * Math.sqrt(median);
    }

    /** Whether a second may be part of a silence. */
    boolean isLow(int readings, double below) {
        return 2L * readings <= least && readings < below * median;
    }

    /** So many low seconds in a row are a silence. */
    int silenceSeconds() {
        return SILENCE_SECONDS * (gaps.longest() + 1);
    }

    /** Whether so many, after the empty ones that have just closed, are rare enough to wait and see. */
    boolean maySignalSilence(long lowSeconds) {
        return gaps.current() + lowSeconds > gaps.longest();
    }

    /** Whether a second may be the one in which a silence began. One healthy second in 61 is the least so far. */
    boolean isPartial(int readings, double below) {
        return readings < Math.min(below * median, leastFilled);
    }

    /** What each second of a silence must reach. That is known only of a fleet that never varies, and needed only if it is small. */
    long leastAfterSilence(double below) {
        return steady && leastReadings(below) == 0 ? (long) Math.ceil(below * median) : 0;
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
