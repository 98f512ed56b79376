package io.surety.query.plan;

import io.surety.protocol.Column;
import io.surety.query.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A planned query, as plain data that survives {@link Json}. It has a result at every multiple of {@code slideSeconds},
 * made in three steps: the globals, from value-range counts; then the keyed plan, at each partition; then the gather,
 * wherever the rows are read.
 *
 * @param keyed null if the rows follow from the globals alone
 * @param columns the result's columns
 */
public record QueryPlan(
        long slideSeconds,
        List<GlobalAggregate> globals,
        @Nullable KeyedPlan keyed,
        Gather gather,
        List<Column> columns) {
    /** Whether each row of a result is one partition's row, so that the others stay right when some are withheld. */
    public boolean rowsStandAlone() {
        return keyed != null
                && gather.summaries().isEmpty()
                && gather.rows().stages().stream().allMatch(stage -> stage instanceof Stage.Select);
    }

    /** Whether subscribers can divide the rows among them by the hash of the stream's first key column. */
    public boolean rowsCanBeShared() {
        return keyed != null && rowsStandAlone() && keyed.feeds().stream().allMatch(feed -> feed.routingColumn() >= 0);
    }
}
