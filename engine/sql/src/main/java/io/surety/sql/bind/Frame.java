package io.surety.sql.bind;

import io.surety.query.plan.LocalCalendar;
import io.surety.query.plan.Schedule;
import org.jspecify.annotations.Nullable;

/**
 * What one plan is made over. Relations with one frame can be parts of the same plan.
 *
 * @param slideSeconds 0 for readings outside HOP and TUMBLE
 */
public record Frame(
        Origin origin,
        long slideSeconds,
        long offsetSeconds,
        @Nullable LocalCalendar calendar) {
    Frame(Origin origin, long slideSeconds, long offsetSeconds) {
        this(origin, slideSeconds, offsetSeconds, null);
    }

    static Frame of(Origin origin, Schedule schedule) {
        return new Frame(
                origin,
                schedule.longestStepSeconds(),
                schedule.calendar() == null ? schedule.evenSteps().offsetSeconds() : 0,
                schedule.calendar());
    }

    Schedule schedule() {
        return calendar == null ? Schedule.every(slideSeconds, offsetSeconds) : Schedule.of(calendar);
    }

    Frame over(Origin other) {
        return new Frame(other, slideSeconds, offsetSeconds, calendar);
    }
}
