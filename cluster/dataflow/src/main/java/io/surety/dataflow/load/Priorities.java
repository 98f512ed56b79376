package io.surety.dataflow.load;

import java.util.Map;

/** The {@linkplain #rank rank} of each piece of work, by one version of the catalog. */
public record Priorities(Map<Work, Long> byWork) {
    static final Priorities NONE = new Priorities(Map.of());
    static final long SPARE = Long.MIN_VALUE;

    /** A backfill has no ceiling to keep, so it goes after live work of the same priority. */
    public static long rank(int priority, boolean live) {
        return 2L * priority + (live ? 1 : 0);
    }

    /** Work that is not known was deleted or has yet to start. Its steps only refuse, so they need not wait. */
    long of(Work work) {
        return work instanceof Work.Spare ? SPARE : byWork.getOrDefault(work, Long.MAX_VALUE);
    }
}
