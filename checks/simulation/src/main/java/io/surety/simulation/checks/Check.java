package io.surety.simulation.checks;

import io.surety.simulation.history.Violation;
import org.jspecify.annotations.Nullable;

/** The name under which a check fails. */
record Check(String name) {
    Check(Class<?> promise) {
        this(promise.getSimpleName());
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency for this one method.
    void require(boolean holds, String format, @Nullable Object... facts) {
        if (!holds) {
            throw new Violation(name, format.formatted(facts));
        }
    }
}
