package io.surety.cluster.ranks;

import io.surety.control.catalog.GlobalWindow;
import io.surety.operators.Globals;
import io.surety.operators.GlobalsBuilder;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.QueryPlan;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Function;

/**
 * What a whole window holds, over all value ranges.
 *
 * @param quantiles empty while the window is
 * @param watched where the values stand that tasks hold in place of quantiles
 */
public record WindowSummary(
        long count,
        BigInteger sum,
        long failures,
        SortedMap<BigDecimal, RankEvidence> quantiles,
        SortedMap<Long, RankEvidence> watched) {
    boolean isEmpty() {
        return count == 0 && failures == 0;
    }

    /** A task's global aggregates, from the summaries of its windows at one slide. */
    static Globals globalsOf(QueryPlan plan, Function<GlobalWindow, WindowSummary> summaries) {
        GlobalsBuilder globals = new GlobalsBuilder();
        for (GlobalAggregate aggregate : plan.globals()) {
            WindowSummary summary = summaries.apply(GlobalWindow.of(aggregate));
            globals.add(
                    aggregate,
                    summary.count,
                    summary.sum,
                    summary.failures,
                    () -> Objects.requireNonNull(summary.quantiles.get(aggregate.quantile()))
                            .value());
        }
        WindowSummary newest = summaries.apply(GlobalWindow.newestSlideOf(plan));
        return globals.build(
                plan.weightColumn() == null ? newest.count + newest.failures : newest.sum.longValueExact(), 0);
    }
}
