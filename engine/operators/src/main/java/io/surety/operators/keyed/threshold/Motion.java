package io.surety.operators.keyed.threshold;

import io.surety.query.plan.Expression;
import io.surety.query.plan.QueryPlan;

/** How a threshold is expected to move. A wrong guess costs only time. */
public enum Motion {
    /** A constant, which needs no index. */
    NONE,
    /** A quantile of the same window, or of a longer one, crosses about a slide's readings and one tie at most. */
    STEPS,
    /** An aggregate of a shorter window can cross most of the window at once. */
    LEAPS;

    public static Motion of(Expression bound, QueryPlan query, long windowSeconds) {
        boolean shorter = bound.contains(part -> part instanceof Expression.Global global
                && query.globals().get(global.index()).windowSeconds() < windowSeconds);
        return shorter ? LEAPS : bound.readsSlide() ? STEPS : NONE;
    }
}
