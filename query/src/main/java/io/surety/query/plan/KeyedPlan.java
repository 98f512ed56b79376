package io.surety.query.plan;

import io.surety.protocol.ColumnType;
import java.util.List;

/**
 * The operators that run at every partition: window aggregations turn readings into rows, and feeds turn those into
 * the rows that the partition publishes. Most queries have one of each.
 */
public record KeyedPlan(List<WindowAggregation> windows, List<Feed> feeds) {
    /**
     * One published table.
     *
     * @param window the index of the aggregation whose rows enter the stages
     * @param columns the types of the rows that leave them
     * @param keyCount how many leading columns tell a partition's rows apart
     * @param routingColumn which of those is the stream's first key column, or -1
     */
    public record Feed(int window, List<Stage> stages, List<ColumnType> columns, int keyCount, int routingColumn) {
        Feed withStages(List<Stage> newStages) {
            return new Feed(window, newStages, columns, keyCount, routingColumn);
        }
    }

    public long longestWindowSeconds() {
        return windows.stream()
                .mapToLong(WindowAggregation::windowSeconds)
                .max()
                .orElseThrow();
    }
}
