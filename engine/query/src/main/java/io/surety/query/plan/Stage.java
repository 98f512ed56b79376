package io.surety.query.plan;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.protocol.ColumnType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A step from one slide's rows to other rows. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Stage.Select.class, name = "select"),
    @JsonSubTypes.Type(value = Stage.Regroup.class, name = "regroup"),
    @JsonSubTypes.Type(value = Stage.Top.class, name = "top")
})
public sealed interface Stage {
    /** The most columns in any row of a plan. */
    int MAX_COLUMNS = 64;

    /** Computes columns for the rows that pass a filter. The only stage that may read globals or window_end. */
    record Select(@Nullable Expression filter, List<Expression> columns) implements Stage {}

    /** Groups by the leading columns. A group that has rows yields those columns, then the aggregates. */
    record Regroup(int keyCount, List<Aggregate> aggregates) implements Stage {}

    /** Keeps the first rows in an order, after skipping some. Ties go to the row with the lower key. */
    record Top(List<Order> order, int offset, int limit) implements Stage {}

    /**
     * An aggregate of a column's values that are not null.
     *
     * @param weightColumn the column that says how many times a row counts, or -1 for once
     * @param type of the result
     * @param argumentType of the values. Plans of version 0 leave it out.
     * @param part as in {@link WindowAggregate}
     * @param merges whether the rows hold the parts of states, from {@code column} on, in place of values
     */
    record Aggregate(
            WindowAggregate.Kind kind,
            int column,
            int weightColumn,
            BigDecimal quantile,
            ColumnType type,
            ColumnType argumentType,
            @JsonSetter(nulls = Nulls.AS_EMPTY) int part,
            @JsonSetter(nulls = Nulls.AS_EMPTY) boolean merges) {
        public Aggregate {
            argumentType = Objects.requireNonNullElse(argumentType, type);
        }

        /** A finished aggregate of a column, whose type it has. */
        public Aggregate(
                WindowAggregate.Kind kind, int column, int weightColumn, BigDecimal quantile, ColumnType type) {
            this(kind, column, weightColumn, quantile, type, type, 0, false);
        }
    }

    /** One column of an ordering. */
    record Order(int column, ColumnType type, boolean descending, boolean nullsFirst) {}
}
