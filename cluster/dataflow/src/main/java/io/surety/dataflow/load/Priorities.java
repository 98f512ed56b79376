package io.surety.dataflow.load;

import java.util.Map;

/** The {@linkplain #rank rank} of each piece of work, by one version of the catalog, which has given out the ids up to {@code lastId}. */
public record Priorities(Map<Work, Long> byWork, long lastId) {
    static final Priorities NONE = new Priorities(Map.of(), 0);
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

    /** Work that is not known only refuses, so it need not wait. But deleted counts may have left thousands of steps and files. */
    long of(Work work) {
        return switch (work) {
            case Work.Spare _ -> SPARE;
            case Work.Counts(long id) when id <= lastId -> byWork.getOrDefault(work, SPARE);
            default -> byWork.getOrDefault(work, Long.MAX_VALUE);
        };
    }
}
