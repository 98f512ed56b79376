package io.surety.operators.stage;

import io.surety.operators.expression.Failure;
import org.jspecify.annotations.Nullable;

/** Counts the rows that are in a failed state. A failure ends when the row that caused it leaves. */
final class Failures {
    private static final Failure[] KINDS = Failure.values();

    private final long[] counts = new long[KINDS.length];

    void add(Failure failure, int sign) {
        counts[failure.ordinal()] += sign;
    }

    @Nullable
    Failure first() {
        for (Failure failure : KINDS) {
            if (counts[failure.ordinal()] != 0) {
                return failure;
            }
        }
        return null;
    }
}
