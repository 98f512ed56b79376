package io.surety.dataflow.load;

import java.util.Map;

/** The {@linkplain #rank rank} of each piece of work, by one version of the catalog. */
public record Priorities(Map<Work, Long> byWork) {
    static final Priorities NONE = new Priorities(Map.of());
    /** The highest rank among no steps. */
    static final long IDLE = Long.MIN_VALUE;

    /** For work on the past. Even a replica that is moving in goes before it. */
    public static final long BACKFILL = IDLE + 1;

    static final long SPARE = BACKFILL + 1;

    /** A manual clock has no ceiling to keep, so its work goes after live work of the same priority. */
    public static long rank(int priority, boolean live) {
        return 4L * priority + (live ? 2 : 0);
    }

    /** For a new live task, which goes after those of its priority that were running. */
    public static long rankOnTrial(int priority) {
        return rank(priority, true) - 1;
    }

    /** Work that is not known was deleted or has yet to start. Its steps only refuse, so they need not wait. */
    long of(Work work) {
        return work instanceof Work.Spare ? SPARE : byWork.getOrDefault(work, Long.MAX_VALUE);
    }
}
