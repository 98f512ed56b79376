package io.surety.postgres.link;

import io.surety.protocol.Column;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Gather;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Stage;
import java.util.ArrayList;
import java.util.List;

/**
 * A task, as far as a query needs to know it.
 *
 * @param columns those of its results' rows
 * @param key which of them show the leading columns of its key
 */
public record TaskTable(String name, List<Column> columns, List<Integer> key) {
    public static TaskTable of(String name, QueryPlan plan) {
        Gather.Branch rows = plan.gather().rows();
        List<Stage> stages = new ArrayList<>(rows.stages());
        if (plan.keyed() != null && rows.feed() != Gather.NO_FEED) {
            stages.addAll(0, plan.keyed().feeds().get(rows.feed()).stages());
        }
        stages.removeIf(stage -> stage instanceof Stage.Top);
        List<Integer> key = List.of();
        // By expression, since a column may have a key's name and another value.
        if (!stages.isEmpty() && stages.getLast() instanceof Stage.Select last) {
            int keyCount = plan.gather().keys().size();
            List<Expression> shown =
                    last.columns().subList(keyCount, last.columns().size());
            key = last.columns().stream()
                    .limit(keyCount)
                    .map(shown::indexOf)
                    .takeWhile(column -> column >= 0 && column < plan.columns().size())
                    .toList();
        }
        return new TaskTable(name, plan.columns(), key);
    }
}
