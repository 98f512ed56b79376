package io.surety.query.graph;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.surety.query.plan.LocalCalendar;
import io.surety.query.plan.Schedule;
import org.jspecify.annotations.Nullable;

/**
 * How far back an operator reads an input when it starts: to the last slide that is {@code offset} past a multiple of
 * {@code period}, and {@code slides} more. The input is kept that long, so the controller need not know the operator.
 *
 * @param calendar if given, it reads back to the start of the last whole period instead, and by as much more as
 *     {@code slides} exceeds the longest period
 */
public record History(
        long period,
        long offset,
        long slides,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LocalCalendar calendar) {
    /** For an operator that keeps no state. */
    public static final History NONE = new History(1, 0, 0);

    public History {
        if (period < 1 || slides < 0) {
            throw new IllegalArgumentException("no history has a period of " + period + " and " + slides + " slides");
        }
    }

    public History(long period, long offset, long slides) {
        this(period, offset, slides, null);
    }

    /** For changes that have every row at each multiple of a period. */
    public static History bases(long period) {
        return new History(period, 0, 1);
    }

    /** An operator whose output starts after {@code position} reads the slides past this one. */
    public long readsAfter(long position) {
        return calendar == null
                ? Schedule.every(period, offset).endThrough(position) - slides
                : calendar.startThrough(calendar.startThrough(position) - 1) - beyond(calendar);
    }

    /** The least position from which an operator reads nothing up to a floor. */
    public long firstPosition(long floor) {
        return calendar == null
                ? Schedule.every(period, offset).endFrom(floor + slides)
                : calendar.startAfter(calendar.startAfter(floor + beyond(calendar) - 1));
    }

    private long beyond(LocalCalendar periods) {
        return slides - periods.longestSeconds();
    }
}
