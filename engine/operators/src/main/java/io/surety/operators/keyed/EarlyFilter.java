package io.surety.operators.keyed;

import io.surety.operators.expression.Evaluator;
import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.operators.keyed.AggregateColumns.Column;
import io.surety.query.plan.Expression;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.Stage;
import io.surety.query.plan.WindowAggregation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tries a HAVING on a window's aggregates, so that no row is made for a group that it drops. The stage that follows still
 * applies it, and deals with failures.
 */
final class EarlyFilter {
    private final Expression filter;
    private final int keyCount;
    private final AggregateColumns aggregates;
    private Expression bound;

    private EarlyFilter(Expression filter, int keyCount, AggregateColumns aggregates) {
        this.filter = filter;
        this.keyCount = keyCount;
        this.aggregates = aggregates;
        bound = filter;
    }

    /** Null unless all the window's rows go through one filter, which reads none of their keys. */
    static @Nullable EarlyFilter of(KeyedPlan plan, int window, AggregateColumns aggregates) {
        WindowAggregation own = plan.windows().get(window);
        int keyCount = own.keyPositions().size() + own.valueGroups().size();
        List<KeyedPlan.Feed> feeds =
                plan.feeds().stream().filter(feed -> feed.window() == window).toList();
        List<Stage> stages = feeds.size() == 1 ? feeds.getFirst().stages() : List.of();
        Expression filter =
                !stages.isEmpty() && stages.getFirst() instanceof Stage.Select first ? first.filter() : null;
        return filter == null
                        || filter.contains(part -> part instanceof Expression.Input input && input.index() < keyCount)
                ? null
                : new EarlyFilter(filter, keyCount, aggregates);
    }

    /** Takes a slide's scalars, and says whether they change the filter. */
    boolean bind(Scalars scalars) {
        Expression before = bound;
        bound = filter.readsSlide() ? scalars.bind(filter) : filter;
        return !bound.equals(before);
    }

    /** For the first {@code count} of some groups. It means nothing for one that has no row, or an aggregate that failed. */
    Vector evaluate(int[] groups, int count) {
        return new Evaluator(count, input -> read(aggregates.columns().get(input.index() - keyCount), groups, count))
                .evaluate(bound);
    }

    private Vector read(Column column, int[] groups, int count) {
        Vector values = Vector.of(new long[count], count);
        for (int i = 0; i < count; i++) {
            int group = groups[i];
            if (!aggregates.hasRow(group) || column.isNull().test(group)) {
                values.setNull(i);
            } else {
                values.numbers()[i] = column.value().applyAsLong(group);
            }
        }
        return values;
    }
}
