package io.surety.query.plan;

import java.time.LocalDate;
import java.util.Locale;

/** The local days or months of a zone. Times are epoch seconds. */
public record LocalCalendar(Zone zone, Unit unit) {
    /** Every zone's days have begun on a quarter of an hour since 1980. Earlier ones are taken to begin on the next. */
    public static final long PANE_SECONDS = 900;

    private static final long HOUR_SECONDS = 3_600;

    /** How long its periods are. */
    public enum Unit {
        DAY,
        MONTH
    }

    /** The start of the period that holds a second. */
    public long startThrough(long second) {
        if (second < -Zone.FARTHEST_SECONDS) {
            return second;
        }
        // A clock that goes back across midnight shows the day before, though the next has begun.
        LocalDate first = next(periodOf(second));
        while (startOf(first) > second) {
            first = unit == Unit.DAY ? first.minusDays(1) : first.minusMonths(1);
        }
        return startOf(first);
    }

    /** The start of the next one. */
    public long startAfter(long second) {
        if (second > Zone.FARTHEST_SECONDS) {
            return Long.MAX_VALUE;
        }
        LocalDate first = periodOf(second);
        while (startOf(first) <= second) {
            first = next(first);
        }
        return startOf(first);
    }

    /** A bound for estimates and margins. Some clocks go back by two hours. */
    public long longestSeconds() {
        return ((unit == Unit.DAY ? 1 : 31) * 24 + 2) * HOUR_SECONDS;
    }

    @Override
    public String toString() {
        return unit.name().toLowerCase(Locale.ROOT) + " of " + zone;
    }

    private LocalDate periodOf(long second) {
        LocalDate date = zone.timeAt(second).toLocalDate();
        return unit == Unit.DAY ? date : date.withDayOfMonth(1);
    }

    private LocalDate next(LocalDate first) {
        return unit == Unit.DAY ? first.plusDays(1) : first.plusMonths(1);
    }

    private long startOf(LocalDate first) {
        return Math.ceilDiv(zone.startOf(first), PANE_SECONDS) * PANE_SECONDS;
    }
}
