package io.surety.simulation.history;

import java.util.Map;

/** Paths that scenarios are meant to reach. Counting them shows that the checks have something to check. */
public enum Sighting {
    SAVED,
    DUPLICATE,
    CONFLICT,
    LATE,
    FUTURE,
    OVER_RATE,
    FORGOTTEN,
    SAVED_WHILE_HELD,
    SAVED_UNKNOWN_TO_SENDER,
    DENSE_SECOND,
    EXACT,
    EARLY,
    EXACT_BY_TIE,
    DEGRADED,
    WITHHELD,
    DELAYED,
    OVERLOAD,
    OUTAGE,
    GONE,
    READ_BACK,
    QUERIED,
    SPLIT,
    BOUNDARIES_MOVED,
    DELETED,
    CUT_OFF;

    public void countIn(Map<Sighting, Long> counts) {
        counts.merge(this, 1L, Long::sum);
    }
}
