package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a task begins and ends, if it does not simply run from now on. Each is null if there is none.
 *
 * @param from the task has no result before this slide, and reaches back for it as far as its input does
 * @param pastThrough the results up to this slide were over when the task began, so they are exact however long that takes
 * @param last the last slide that it decides: a query's last window_end, or the slide before the next revision's first
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Bounds(
        @Nullable Long from,
        @Nullable Long pastThrough,
        @Nullable Long last) {
    public static final Bounds NONE = new Bounds(null, null, null);

    /** Long.MIN_VALUE if no result is past. */
    public long lastPast() {
        return Objects.requireNonNullElse(pastThrough, Long.MIN_VALUE);
    }

    /** Long.MAX_VALUE if the task goes on for ever. */
    public long end() {
        return Objects.requireNonNullElse(last, Long.MAX_VALUE);
    }
}
