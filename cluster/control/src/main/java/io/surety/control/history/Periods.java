package io.surety.control.history;

import java.time.Duration;

/** How finely the record divides time, as seen at one moment: by the hour, then by the day, and then not at all. */
public record Periods(long nowMs) {
    public static final long HOUR_MS = Duration.ofHours(1).toMillis();
    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final int DAYS_BY_THE_HOUR = 8;
    private static final int DAYS_KEPT = 92;

    public long oldestMs() {
        return daysAgo(DAYS_KEPT);
    }

    long startOf(long timeMs) {
        return timeMs - Math.floorMod(timeMs, lengthAt(timeMs));
    }

    long endOf(long timeMs) {
        return startOf(timeMs) + lengthAt(timeMs);
    }

    private long lengthAt(long timeMs) {
        return timeMs < daysAgo(DAYS_BY_THE_HOUR) ? DAY_MS : HOUR_MS;
    }

    private long daysAgo(int days) {
        return (Math.floorDiv(nowMs, DAY_MS) - days) * DAY_MS;
    }
}
