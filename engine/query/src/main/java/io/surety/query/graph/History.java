package io.surety.query.graph;

import io.surety.query.plan.Schedule;

/**
 * How far back an operator reads an input when it starts: to the last slide that is {@code offset} past a multiple of
 * {@code period}, and {@code slides} more. The input is kept that long, so the controller need not know the operator.
 */
public record History(long period, long offset, long slides) {
    /** For an operator that keeps no state. */
    public static final History NONE = new History(1, 0, 0);

    public History {
        if (period < 1 || slides < 0) {
            throw new IllegalArgumentException("no history has a period of " + period + " and " + slides + " slides");
        }
    }

    /** For changes that have every row at each multiple of a period. */
    public static History bases(long period) {
        return new History(period, 0, 1);
    }

    /** An operator whose output starts after {@code position} reads the slides past this one. */
    public long readsAfter(long position) {
        return Schedule.every(period, offset).endThrough(position) - slides;
    }

    /** The least position from which an operator reads nothing up to a floor. */
    public long firstPosition(long floor) {
        return Schedule.every(period, offset).endFrom(floor + slides);
    }
}
