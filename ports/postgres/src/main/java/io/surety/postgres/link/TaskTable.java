package io.surety.postgres.link;

import io.surety.protocol.Column;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.ResultKey;
import java.util.List;
import java.util.Objects;

/**
 * A task, as far as a query needs to know it.
 *
 * @param columns those of its results' rows
 * @param key which of them show the leading columns of its key
 */
public record TaskTable(String name, List<Column> columns, List<Integer> key) {
    public static TaskTable of(String name, QueryPlan plan) {
        List<Integer> key = ResultKey.of(plan).stream()
                .takeWhile(part -> part.column() != null)
                .map(part -> Objects.requireNonNull(part.column()))
                .toList();
        return new TaskTable(name, plan.columns(), key);
    }
}
