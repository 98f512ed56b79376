package io.surety.query.plan;

import org.jspecify.annotations.Nullable;

/**
 * A number taken from each reading that passes a filter. Tasks with equal measures share their counts.
 *
 * @param value null if the readings are only counted
 */
public record Measure(@Nullable Expression value, @Nullable Expression filter) {
    public static final Measure EVERY_READING = new Measure(null, null);
}
