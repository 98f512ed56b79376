package io.surety.query.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.surety.protocol.ColumnType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operators that run at every partition: window aggregations turn readings into rows, and feeds turn those into
 * the rows that the partition publishes. Most queries have one of each.
 *
 * @param weightColumn where the stream holds partial aggregates, its column that says how many readings a row stands for
 */
public record KeyedPlan(
        List<WindowAggregation> windows,
        List<Feed> feeds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer weightColumn) {

    public KeyedPlan(List<WindowAggregation> windows, List<Feed> feeds) {
        this(windows, feeds, null);
    }
    /**
     * One published table.
     *
     * @param window the index of the aggregation whose rows enter the stages
     * @param columns the types of the rows that leave them
     * @param keyCount how many leading columns tell a partition's rows apart
     * @param routingColumn which of those is the stream's first key column, or -1
     */
    public record Feed(int window, List<Stage> stages, List<ColumnType> columns, int keyCount, int routingColumn) {
        public Feed withStages(List<Stage> newStages) {
            return new Feed(window, newStages, columns, keyCount, routingColumn);
        }
    }

    /** The result for a window_end depends on the slides past this one. */
    public long readsAfter(Schedule schedule, long windowEnd) {
        return windows.stream()
                .mapToLong(window -> schedule.startOf(windowEnd, window.windowSeconds()) - window.lookBackSeconds())
                .min()
                .orElseThrow();
    }

    /** How many slides before a window its aggregates read. */
    public long lookBackSeconds() {
        return windows.stream()
                .mapToLong(WindowAggregation::lookBackSeconds)
                .max()
                .orElseThrow();
    }

    /** With the slides before it that its aggregates read: no result depends on anything older. */
    public long longestWindowSeconds() {
        return windows.stream()
                .mapToLong(window -> window.windowSeconds() + window.lookBackSeconds())
                .max()
                .orElseThrow();
    }
}
