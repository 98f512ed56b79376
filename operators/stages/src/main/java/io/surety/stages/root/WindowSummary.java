package io.surety.stages.root;

import io.surety.operators.Globals;
import io.surety.operators.counts.GroupTable;
import io.surety.operators.expression.Numbers;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.GlobalWindow;
import io.surety.query.plan.QueryPlan;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a whole window holds, over all value ranges.
 *
 * @param failures as in {@link io.surety.operators.counts.WindowTotal}
 * @param quantiles empty while the window is, or has failures, and where the counts are grouped
 * @param byGroup the quantiles of grouped counts
 */
record WindowSummary(
        long count,
        BigInteger sum,
        long failures,
        SortedMap<BigDecimal, RankEvidence> quantiles,
        SortedMap<BigDecimal, GroupTable> byGroup) {
    /** With its quantiles still to be found. */
    static WindowSummary of(long count, BigInteger sum, long failures) {
        return new WindowSummary(count, sum, failures, new TreeMap<>(), new TreeMap<>());
    }

    long heapBytes() {
        return 400
                + 112L * quantiles.size()
                + byGroup.values().stream()
                        .mapToLong(table -> 96L + table.bytes().length)
                        .sum();
    }

    boolean isEmpty() {
        return count == 0 && failures == 0;
    }

    /** A task's global aggregates, from the summaries of its windows at one slide. */
    static Globals globalsOf(QueryPlan plan, Function<GlobalWindow, WindowSummary> summaries) {
        List<@Nullable Long> values = new ArrayList<>();
        SortedMap<Integer, GroupTable> tables = new TreeMap<>();
        String failure = null;
        for (GlobalAggregate aggregate : plan.globals()) {
            WindowSummary summary = summaries.apply(GlobalWindow.of(aggregate));
            boolean overflows = aggregate.kind() == GlobalAggregate.Kind.SUM
                    && !Numbers.isDouble(aggregate.type())
                    && summary.sum.bitLength() >= Long.SIZE;
            if (summary.failures > 0 && aggregate.measure().isGrouped()) {
                failure = "a quantile that is not grouped by the stream's first key column may have "
                        + GroupTable.MAX_GROUPS + " groups in a window, with " + GroupTable.MAX_KEY_BYTES
                        + " bytes of keys; this has more";
            } else if (summary.failures > 0) {
                failure = aggregate.name() + " cannot be computed for " + summary.failures
                        + " readings: overflow or division by zero";
            } else if (overflows) {
                failure = aggregate.name() + " overflows 64 bits";
            }
            if (aggregate.isTable()) {
                tables.put(values.size(), summary.byGroup.getOrDefault(aggregate.quantile(), GroupTable.EMPTY));
            }
            RankEvidence found = summary.quantiles.get(aggregate.quantile());
            values.add(
                    switch (aggregate.kind()) {
                        case COUNT -> Long.valueOf(summary.count);
                        case SUM, AVG ->
                            summary.count == 0 || overflows
                                    ? null
                                    : Long.valueOf(Globals.ofTotal(aggregate, summary.count, summary.sum));
                        case QUANTILE -> found == null ? null : Long.valueOf(found.value());
                    });
        }
        WindowSummary newest = summaries.apply(GlobalWindow.newestSlideOf(plan));
        return new Globals(values, newest.count + newest.failures, 0, failure, false, tables);
    }
}
