package io.surety.ingest.hold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** How many readings each of the 90 seconds before some second had. They speak for keys that keep no rhythm. */
public final class RecentCounts {
    public static final int SECONDS = 90;
    static final RecentCounts NONE = new RecentCounts(new long[SECONDS]);

    /** The newest are no measure, or a fleet that fails bit by bit would take the measure down with it. */
    static final int UNPROVEN_SECONDS = 30;

    static final int FEWEST_SECONDS = 10;

    /** So four falls in a minute are taken for faults, and more for noise. */
    private static final int SECONDS_A_FAULT = 15;

    private final long[] all;

    /** Those after the first that has readings, which is seldom whole. */
    private final long[] counts;

    private RecentCounts(long[] all) {
        this.all = all;
        counts = Arrays.stream(all).dropWhile(count -> count == 0).skip(1).toArray();
    }

    public static RecentCounts before(long slide, LongUnaryOperator readingsIn) {
        return new RecentCounts(
                LongStream.range(slide - SECONDS, slide).map(readingsIn).toArray());
    }

    public double mean() {
        return Arrays.stream(counts).average().orElse(0);
    }

    int seconds() {
        return counts.length;
    }

    public long most() {
        return Arrays.stream(counts).max().orElse(Long.MAX_VALUE);
    }

    public long least() {
        return Arrays.stream(counts).min().orElse(0);
    }

    /** The least but for empty seconds. */
    long leastFilled() {
        return Arrays.stream(counts).filter(count -> count > 0).min().orElse(0);
    }

    /** Of all the seconds or of the newest, whichever is more. */
    double shareFilled() {
        return Math.max(shareFilledFrom(0), shareFilledFrom(Math.max(0, counts.length - UNPROVEN_SECONDS)));
    }

    /** Not enough to hold a second, but enough to bear out its keys. */
    boolean isUnusuallyLow(long count) {
        double least = (double) least();
        double chance = Math.max(Math.sqrt(least), mean() - least) * Math.sqrt(60.0 / counts.length);
        return least > 0 && (count == 0 || count < least - chance);
    }

    /** How many of the newest are empty. */
    int presentLull() {
        int end = counts.length;
        while (end > 0 && counts[end - 1] == 0) {
            end--;
        }
        return counts.length - end;
    }

    /** Of those that have ended. */
    int longestLull() {
        int longest = 0;
        int lull = 0;
        for (long count : counts) {
            longest = count > 0 ? Math.max(longest, lull) : longest;
            lull = count > 0 ? 0 : lull + 1;
        }
        return longest;
    }

    /**
     * Whether a count is under a share of the least, by more than chance explains.
     *
     * @param exactFrom counts of this size or more that never vary leave nothing to chance
     */
    boolean isFarUnder(long count, double share, int exactFrom) {
        return isFarUnderAll(count, share, exactFrom)
                || (count > 0 && withoutLost().isFarUnderAll(count, share, exactFrom));
    }

    /** Where most seconds have readings, an empty one says nothing of how few a second may have that is not empty. */
    private RecentCounts withoutLost() {
        return shareFilledFrom(0) < HoldRule.BUSY
                ? this
                : new RecentCounts(Arrays.stream(all).filter(count -> count > 0).toArray());
    }

    private boolean isFarUnderAll(long count, double share, int exactFrom) {
        long[] measure = measureFrom(0);
        for (int index = measure.length; index < counts.length; index++) {
            if (isFarUnder(counts[index], share, exactFrom, measure)) {
                // That one has closed all the same, so the fleet is no longer what it was.
                measure = measureFrom(index);
            }
        }
        return isFarUnder(count, share, exactFrom, measure);
    }

    /**
     * Whether a count is under a share of the last minute's median, by far more than that minute's falls explain. Rises
     * are left out, so a fleet that has just come on does not pass for a noisy one.
     */
    boolean isSuddenFall(long count, double share) {
        long[] minute = Arrays.copyOfRange(counts, Math.max(0, counts.length - 60), counts.length);
        if (minute.length < FEWEST_SECONDS / 2) {
            return false;
        }
        double squares = IntStream.range(1, minute.length)
                .mapToDouble(index -> (double) Math.max(0, minute[index - 1] - minute[index]))
                .sorted()
                .limit(minute.length - 1L - minute.length / SECONDS_A_FAULT)
                .map(fall -> fall * fall)
                .sum();
        double median = (double) Arrays.stream(minute).sorted().toArray()[minute.length / 2];
        double chance = Math.max(3 * Math.sqrt(median), 10 * Math.sqrt(squares / minute.length));
        double least = share * median - chance;
        return count < least && !hasFallenTo(Math.min(least, count + chance * Math.sqrt(count / median)), minute);
    }

    /** If the last second has closed with so few, or more than faults explain, the fleet is no longer what it was. */
    private static boolean hasFallenTo(double few, long[] minute) {
        return minute[minute.length - 1] <= few
                || Arrays.stream(minute)
                                .dropWhile(count -> count <= few)
                                .filter(count -> count <= few)
                                .count()
                        > minute.length / SECONDS_A_FAULT;
    }

    /** Whether a count is under any that {@link #isFarUnder} starts from. */
    boolean isUnderMeasure(long count) {
        return Stream.of(measureFrom(0), withoutLost().measureFrom(0))
                .anyMatch(measure -> measure.length > 0 && count < measure[0]);
    }

    RecentCounts plus(RecentCounts other) {
        long[] sum = all.clone();
        Arrays.setAll(sum, index -> sum[index] + other.all[index]);
        return new RecentCounts(sum);
    }

    void write(ByteWriter out) {
        PackedLongs.write(out, all, 0, SECONDS);
    }

    static RecentCounts read(ByteReader in) {
        long[] all = new long[SECONDS];
        PackedLongs.read(in, all, 0, SECONDS);
        return new RecentCounts(all);
    }

    private double shareFilledFrom(int first) {
        return Arrays.stream(counts, first, counts.length)
                .map(Long::signum)
                .average()
                .orElse(0);
    }

    /** Sorted, and empty if there are too few. */
    private long[] measureFrom(int first) {
        int end = Math.max(first + FEWEST_SECONDS, counts.length - UNPROVEN_SECONDS);
        return end > counts.length
                ? new long[0]
                : Arrays.stream(counts, first, end).sorted().toArray();
    }

    private static boolean isFarUnder(long count, double share, int exactFrom, long[] sorted) {
        if (sorted.length == 0 || count >= sorted[0]) {
            return false;
        }
        double least = (double) sorted[0];
        double median = (double) sorted[sorted.length / 2];
        // Fewer seconds than a minute's show less of how far a count can fall.
        double fall = (median - least) * (SECONDS - UNPROVEN_SECONDS) / sorted.length;
        boolean exact = sorted[0] == sorted[sorted.length - 1] && least >= exactFrom;
        double chance = exact ? 0 : Math.max(3 * Math.sqrt(median), 2 * fall);
        return ((double) count + chance) / least < share;
    }
}
