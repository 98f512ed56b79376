package io.surety.query.plan;

import io.surety.protocol.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What runs where rows are read: everything that no single partition can do, and the final projection.
 *
 * @param summaries fleet-wide aggregates of rows, in the order that they are computed. Each yields one row or none,
 *     whose columns (nulls, if none) later branches read as further globals.
 * @param rows yields the key columns, then the result's columns
 * @param keys the GROUP BY columns without window_end
 * @param shown a result's {@code globals}
 */
public record Gather(List<Summary> summaries, Branch rows, List<Column> keys, List<Shown> shown) {
    /** In place of a feed: a single row with no columns. */
    public static final int NO_FEED = -1;

    /**
     * Stages over all partitions' rows of one feed.
     *
     * @param guard a condition on globals. While it is not true, the branch has no rows and cannot fail.
     */
    public record Branch(
            int feed, List<Stage> stages, @Nullable Expression guard) {}

    /** A branch that yields at most one row, of {@code width} columns. */
    public record Summary(Branch branch, int width) {}

    /** An expression of globals, under its SQL name. */
    public record Shown(String name, Expression value) {
        /** As the reader of an inner task lists it. Its value is in each result's header. */
        public Shown passedOn() {
            return new Shown(name, Expression.Literal.ofNull(value.type()));
        }

        /** Whether it reads a global past the first so many, as a summary's column is past the plan's own. */
        public boolean readsPast(int globals) {
            return value.contains(part -> part instanceof Expression.Global global && global.index() >= globals);
        }

        public boolean comesFromInnerTask() {
            return value instanceof Expression.Literal;
        }
    }
}
