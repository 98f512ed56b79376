package io.surety.sql.bind;

import io.surety.query.plan.Expression;
import io.surety.query.plan.WindowAggregate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a relation's rows come from. It defines the columns that the relation's expressions read. */
public sealed interface Source {
    Frame frame();

    /**
     * Readings, with their origin's columns.
     *
     * @param windowSeconds 0 outside HOP and TUMBLE
     */
    record Readings(Frame frame, long windowSeconds) implements Source {}

    /**
     * A row for each reading of the slide, with its origin's columns. The readings are some result's rows.
     *
     * @param keys the columns that tell them apart
     */
    record Rows(Frame frame, List<Expression> keys) implements Source {}

    /** One row with no columns, for a relation that is made of globals alone. */
    record OneRow(Frame frame) implements Source {}

    /** A row for each group of another source's rows that pass a filter: the keys, then the aggregates. */
    record Groups(Source input, @Nullable Expression filter, List<Expression> keys, List<WindowAggregate> aggregates)
            implements Source {
        /** If so, each group is one whole key, and must be at one partition. A global task's rows have a key of no columns. */
        public boolean followsOrder() {
            return aggregates.stream().anyMatch(aggregate -> aggregate.kind().followsOrder());
        }

        @Override
        public Frame frame() {
            return input.frame();
        }
    }

    /** The first of another source's rows that pass a filter, with that source's columns. */
    record First(Source input, @Nullable Expression filter, List<SortKey> order, int offset, int limit)
            implements Source {
        @Override
        public Frame frame() {
            return input.frame();
        }
    }

    /** One item of an ORDER BY. */
    record SortKey(Expression value, boolean descending, boolean nullsFirst) {}
}
