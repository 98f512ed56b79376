package io.surety.sql.bind;

import io.surety.query.plan.Expression;
import io.surety.query.plan.WindowAggregate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a relation's rows come from. It defines the columns that the relation's expressions read. */
public sealed interface Source {
    /**
     * Readings, with the stream's columns.
     *
     * @param windowSeconds 0 outside HOP and TUMBLE
     */
    record Readings(long windowSeconds) implements Source {}

    /** One row with no columns, for a relation that is made of globals alone. */
    record OneRow() implements Source {}

    /** A row for each group of another source's rows that pass a filter: the keys, then the aggregates. */
    record Groups(Source input, @Nullable Expression filter, List<Expression> keys, List<WindowAggregate> aggregates)
            implements Source {}

    /** The first of another source's rows that pass a filter, with that source's columns. */
    record First(Source input, @Nullable Expression filter, List<SortKey> order, int offset, int limit)
            implements Source {}

    /** One item of an ORDER BY. */
    record SortKey(Expression value, boolean descending, boolean nullsFirst) {}
}
