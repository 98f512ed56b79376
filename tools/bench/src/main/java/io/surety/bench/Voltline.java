package io.surety.bench;

import io.surety.bench.check.Task;
import io.surety.bench.check.Task.Shape;
import io.surety.workload.Profile;
import java.util.List;

/**
 * Voltline's manifest, sized for a run.
 *
 * @param windowSeconds in place of the hour
 * @param daySeconds in place of the day
 * @param partitions 0 leaves them to the cluster
 * @param silentRankError unless 0, the stream has {@code keys: silent}, and this is the fallback of outliers_24h
 */
public record Voltline(
        int plugs,
        int windowSeconds,
        long daySeconds,
        int latenessSeconds,
        int aheadSeconds,
        boolean fixedRanges,
        int partitions,
        double silentRankError) {
    private static final int HOUR_SECONDS = 3600;
    private static final int USUAL_REMEMBER_SECONDS = 600;

    /** Longer than any trace takes to send a reading again. */
    private static final int LEAST_REMEMBER_SECONDS = 60;

    /** With a day of 24 windows. */
    public Voltline(int plugs, int windowSeconds, int latenessSeconds, int aheadSeconds, boolean fixedRanges) {
        this(plugs, windowSeconds, 24L * windowSeconds, latenessSeconds, aheadSeconds, fixedRanges, 0, 0);
    }

    /** Ten minutes of silence in a full day get a fallback of 0.005, and others one in proportion. */
    Voltline forSilence(int seconds, int historySeconds) {
        double error =
                0.005 * (seconds / 600.0) * (24.0 * HOUR_SECONDS / (double) Math.clamp(historySeconds, 1, daySeconds));
        return new Voltline(
                plugs,
                windowSeconds,
                daySeconds,
                latenessSeconds,
                aheadSeconds,
                fixedRanges,
                partitions,
                Math.clamp(error, 0.001, 0.4));
    }

    public List<Task> tasks() {
        return List.of(
                new Task("outliers_1h", Shape.OUTLIERS, windowSeconds, 0, 0, 1),
                new Task("outliers_24h", Shape.OUTLIERS, daySeconds, 0, Math.max(0.001, silentRankError), 0.75),
                new Task("fleet_24h", Shape.MEDIAN_AND_COUNT, daySeconds, 0, 0, 1),
                new Task("fleet_now", Shape.MEDIAN, windowSeconds, 0.001, 0.01, 1));
    }

    /** The manifest with a clock that is "manual" or "wall". */
    public String manifest(String clock) {
        String text = example(plugs);
        text = replace(text, "clock: wall", "clock: " + clock + "\n    ahead: " + aheadSeconds + "s");
        if (partitions > 0) {
            text = replace(text, "lateness: 5s", "lateness: 5s\n    partitions: " + partitions);
        }
        if (silentRankError > 0) {
            text = replace(text, "lateness: 15m}", "lateness: 15m, keys: silent}");
            text = replace(
                    text, "rank_error: 0.001, min_coverage", "rank_error: " + silentRankError + ", min_coverage");
        }
        if (fixedRanges) {
            text = replace(text, "lateness: 5s", "lateness: 5s\n    value_ranges: fixed");
        }
        text = replace(text, "lateness: 5s", "lateness: " + latenessSeconds + "s");
        text = replace(text, "ceiling: 6s", "ceiling: " + (latenessSeconds + 1) + "s");
        if (windowSeconds != HOUR_SECONDS || daySeconds != 24 * HOUR_SECONDS) {
            text = replace(text, "'1' HOUR", "'" + windowSeconds + "' SECOND(9)");
            text = replace(text, "'24' HOUR", "'" + daySeconds + "' SECOND(9)");
        }
        return text;
    }

    /** For a benchmark. With a short window it remembers no longer than that, or a large fleet would fill the disks. */
    public String manifest(String clock, Profile profile, boolean textKeys) {
        String text = manifest(clock);
        if (windowSeconds < USUAL_REMEMBER_SECONDS) {
            int seconds = Math.max(LEAST_REMEMBER_SECONDS, windowSeconds);
            text = replace(text, "    ahead: ", "    remember: " + seconds + "s\n    ahead: ");
        }
        if (textKeys) {
            text = replace(replace(text, "home: BIGINT", "home: VARCHAR"), "plug: BIGINT", "plug: VARCHAR");
        }
        // That fleet shrinks by design, and a hold would wait for the plugs that have gone.
        return profile == Profile.SURGE ? replace(text, "outage: ", "# outage: ") : text;
    }

    /** A manifest that keeps readings for no longer than so many seconds, be it for resends or in an outage. */
    public static String remembering(String manifest, int seconds) {
        String text = manifest.replaceFirst("    remember: .*\n", "");
        text = replace(text, "    ahead: ", "    remember: " + seconds + "s\n    ahead: ");
        return replace(text, "lateness: 15m", "lateness: " + seconds + "s");
    }

    /** The text of examples/voltline.yaml, with a max_rate in proportion to the fleet. */
    public static String example(int plugs) {
        return replace(Examples.text("voltline.yaml"), "max_rate: 600000", "max_rate: " + Math.ceilDiv(3L * plugs, 2));
    }

    private static String replace(String text, String old, String replacement) {
        if (!text.contains(old)) {
            throw new IllegalStateException("Voltline's manifest no longer has " + old);
        }
        return text.replace(old, replacement);
    }
}
