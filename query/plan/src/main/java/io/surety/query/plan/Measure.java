package io.surety.query.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A number taken from each reading that passes a filter. Tasks with equal measures share their counts.
 *
 * @param value BIGINT, DECIMAL or TIMESTAMP; null if the readings are only counted. A reading for which it gives
 *     SQL's NULL is left out.
 * @param groupBy key columns by which value-range counts are divided, in the order of the stream's key
 */
public record Measure(
        @Nullable Expression value,
        @Nullable Expression filter,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        List<Expression> groupBy) {
    public static final Measure EVERY_READING = new Measure(null, null);

    public Measure {
        groupBy = groupBy == null ? List.of() : groupBy;
    }

    public Measure(@Nullable Expression value, @Nullable Expression filter) {
        this(value, filter, List.of());
    }

    @Override
    public List<Expression> groupBy() {
        return Objects.requireNonNull(groupBy);
    }

    @JsonIgnore
    public boolean isGrouped() {
        return !groupBy().isEmpty();
    }
}
