package io.surety.operators.keyed;

import io.surety.operators.expression.Evaluator;
import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.query.plan.Expression;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.Stage;
import io.surety.query.plan.WindowAggregation;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A HAVING clause, tried on columns of aggregates so that no row is made of a group that it would drop. The stage that it
 * comes from still filters the rest, and meets any failure.
 */
final class EarlyFilter {
    private final Expression filter;
    private final int keyCount;
    private Expression bound = Expression.Literal.TRUE;

    /** Passes every group, unless all of the window's rows go to one filter that reads no key. */
    EarlyFilter(KeyedPlan plan, WindowAggregation window) {
        keyCount = window.keyPositions().size() + window.valueGroups().size();
        List<KeyedPlan.Feed> feeds = plan.feeds().stream()
                .filter(feed -> plan.windows().get(feed.window()).equals(window))
                .toList();
        filter = feeds.size() == 1
                        && !feeds.getFirst().stages().isEmpty()
                        && feeds.getFirst().stages().getFirst() instanceof Stage.Select select
                        && select.filter() != null
                        && !select.filter()
                                .contains(part -> part instanceof Expression.Input input && input.index() < keyCount)
                ? select.filter()
                : Expression.Literal.TRUE;
    }

    private boolean passesAll() {
        return filter.equals(Expression.Literal.TRUE);
    }

    /** Takes a result's scalars, and says whether groups that have not changed must be tried again. */
    boolean bind(Scalars scalars) {
        Expression before = bound;
        bound = scalars.bind(filter);
        return !bound.equals(before);
    }

    IntPredicate test(Vector[] aggregates, int size) {
        if (passesAll()) {
            return _ -> true;
        }
        Vector verdicts = new Evaluator(size, input -> aggregates[input.index() - keyCount]).evaluate(bound);
        return row -> verdicts.isTrue(row) || verdicts.failure(row) != null;
    }
}
