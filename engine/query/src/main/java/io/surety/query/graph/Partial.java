package io.surety.query.graph;

/** A column that {@link OperatorSpec.Combine} makes from one of its arguments, over some readings of one group and slide. */
public record Partial(Fold fold, int argument) {

    /** Nulls are left out, and with no values each is 0. The names are stored. */
    public enum Fold {
        COUNT,
        SUM,
        MIN,
        MAX,
        /** Carries a failure, which no reading can hold: -2^63 divided by this fails just as the argument did, if it did. */
        DIVISOR
    }
}
