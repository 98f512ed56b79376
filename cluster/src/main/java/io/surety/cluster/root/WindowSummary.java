package io.surety.cluster.root;

import io.surety.cluster.catalog.GlobalWindow;
import io.surety.operators.Globals;
import io.surety.operators.expression.Numbers;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.QueryPlan;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a whole window holds, over all value ranges.
 *
 * @param quantiles empty while the window is
 * @param watched where the values stand that tasks hold in place of quantiles
 */
record WindowSummary(
        long count,
        BigInteger sum,
        long failures,
        SortedMap<BigDecimal, RankEvidence> quantiles,
        SortedMap<Long, RankEvidence> watched) {
    boolean isEmpty() {
        return count == 0 && failures == 0;
    }

    static String failureOf(GlobalAggregate aggregate, long readings) {
        return aggregate.name() + " cannot be computed for " + readings + " readings: overflow or division by zero";
    }

    /** A task's global aggregates, from the summaries of its windows at one slide. */
    static Globals globalsOf(QueryPlan plan, Function<GlobalWindow, WindowSummary> summaries) {
        List<@Nullable Long> values = new ArrayList<>();
        String failure = null;
        for (GlobalAggregate aggregate : plan.globals()) {
            WindowSummary summary = summaries.apply(GlobalWindow.of(aggregate));
            boolean overflows = aggregate.kind() == GlobalAggregate.Kind.SUM
                    && !Numbers.isDouble(aggregate.type())
                    && summary.sum.bitLength() >= Long.SIZE;
            if (summary.failures > 0) {
                failure = failureOf(aggregate, summary.failures);
            } else if (overflows) {
                failure = aggregate.name() + " overflows 64 bits";
            }
            values.add(
                    switch (aggregate.kind()) {
                        case COUNT -> Long.valueOf(summary.count);
                        case SUM, AVG ->
                            summary.count == 0 || overflows
                                    ? null
                                    : Long.valueOf(Globals.ofTotal(aggregate, summary.count, summary.sum));
                        case QUANTILE ->
                            summary.count == 0
                                    ? null
                                    : Long.valueOf(Objects.requireNonNull(summary.quantiles.get(aggregate.quantile()))
                                            .value());
                    });
        }
        WindowSummary newest = summaries.apply(GlobalWindow.newestSlideOf(plan));
        return new Globals(values, newest.count + newest.failures, 0, failure);
    }
}
