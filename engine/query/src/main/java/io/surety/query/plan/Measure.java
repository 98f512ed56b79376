package io.surety.query.plan;

import org.jspecify.annotations.Nullable;

/**
 * A number taken from each reading that passes a filter. Tasks with equal measures share their counts.
 *
 * @param value BIGINT, DECIMAL or TIMESTAMP; null if the readings are only counted. A reading for which it gives
 *     SQL's NULL is left out.
 */
public record Measure(@Nullable Expression value, @Nullable Expression filter) {
    public static final Measure EVERY_READING = new Measure(null, null);

    public boolean canFail() {
        return (value != null && value.canFail()) || (filter != null && filter.canFail());
    }
}
