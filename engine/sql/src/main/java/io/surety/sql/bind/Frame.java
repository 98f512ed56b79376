package io.surety.sql.bind;

import io.surety.query.plan.Schedule;

/**
 * What one plan is made over. Relations with one frame can be parts of the same plan.
 *
 * @param slideSeconds 0 for readings outside HOP and TUMBLE
 */
public record Frame(Origin origin, long slideSeconds, long offsetSeconds) {
    static Frame of(Origin origin, Schedule schedule) {
        Schedule.EvenSteps steps = schedule.evenSteps();
        return new Frame(origin, steps.stepSeconds(), steps.offsetSeconds());
    }

    Frame over(Origin other) {
        return new Frame(other, slideSeconds, offsetSeconds);
    }
}
