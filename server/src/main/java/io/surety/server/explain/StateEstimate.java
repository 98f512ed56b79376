package io.surety.server.explain;

import io.surety.cluster.catalog.GlobalWindow;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregation;
import io.surety.sql.manifest.Durations;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Roughly what one of a task's three replicas holds. The sizes were measured on the plug trace, and are in the journal's
 * block-format, value-range-counts, keyed-threshold and per-key-quantiles.
 */
final class StateEstimate {
    private static final long ASSUMED_RATE = 100_000;
    private static final double BLOCK_BYTES_PER_READING_AND_COLUMN = 1.6;
    private static final double COUNTS_BYTES_PER_READING = 0.22;
    private static final double COUNTS_BYTES_PER_SLIDE = 45;
    private static final double TREE_BYTES = 8e6;
    private static final double SELECTED_BYTES_PER_READING = 1;
    private static final double DISTINCT_BYTES_PER_VALUE = 40;
    private static final double BAND_BYTES_PER_GROUP = 350;
    private static final double LOG_BYTES_PER_GROUP = 1100;
    private static final double GROUP_BYTES = 150;
    private static final double COMPARED_BYTES_PER_GROUP = 300;
    private static final double EXTREME_BYTES_PER_CANDIDATE = 20;
    private static final List<String> UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB");

    private StateEstimate() {}

    static List<String> of(QueryPlan plan, StreamDefinition stream) {
        double rate = stream.maxRate() > 0 ? stream.maxRate() : ASSUMED_RATE;
        List<String> lines = new ArrayList<>();
        lines.add("for each of three replicas, at "
                + (stream.maxRate() > 0 ? "the max_rate of " + stream.maxRate() : "an assumed " + ASSUMED_RATE)
                + " readings a second:");
        for (GlobalWindow window :
                plan.globals().stream().map(GlobalWindow::of).distinct().toList()) {
            boolean valued = window.measure().value() != null;
            double slideBytes = COUNTS_BYTES_PER_SLIDE + (valued ? rate * COUNTS_BYTES_PER_READING : 0);
            lines.add("  " + length(window.seconds()) + " of counts: " + size(slideBytes * window.seconds())
                    + " of disk" + (valued ? ", " + size(TREE_BYTES) + " of heap" : ""));
        }
        KeyedPlan keyed = plan.keyed();
        if (keyed != null) {
            int columns =
                    stream.schema().valueColumns().size() + (stream.schema().sequenceColumn() < 0 ? 0 : 1);
            double readingBytes = BLOCK_BYTES_PER_READING_AND_COLUMN * Math.max(1, columns);
            lines.add("  " + length(keyed.longestWindowSeconds()) + " of readings: "
                    + size(rate * readingBytes * keyed.longestWindowSeconds()) + " of disk");
            keyed.windows().forEach(window -> lines.add(groups(window, plan.slideSeconds(), rate)));
        }
        return lines;
    }

    /** How many keys there are is not declared anywhere, so their cost is given by the hundred thousand. */
    private static String groups(WindowAggregation window, long slideSeconds, double rate) {
        double groupBytes = GROUP_BYTES;
        for (WindowAggregate aggregate : window.aggregates()) {
            groupBytes += switch (aggregate.kind()) {
                case QUANTILE -> BAND_BYTES_PER_GROUP;
                case QUANTILE_EXCEEDS -> COMPARED_BYTES_PER_GROUP;
                case MIN, MAX ->
                    2 * Math.sqrt((double) window.windowSeconds() / slideSeconds) * EXTREME_BYTES_PER_CANDIDATE;
                default -> Long.BYTES;
            };
        }
        long selected = window.aggregates().stream()
                .filter(aggregate -> aggregate.kind() == WindowAggregate.Kind.QUANTILE)
                .map(WindowAggregate::measure)
                .distinct()
                .count();
        groupBytes += selected * LOG_BYTES_PER_GROUP;
        boolean countsDistinct = window.aggregates().stream()
                .anyMatch(aggregate -> aggregate.kind() == WindowAggregate.Kind.COUNT_DISTINCT);
        double valueBytes = selected * SELECTED_BYTES_PER_READING * rate * window.windowSeconds();
        return "  groups over " + length(window.windowSeconds()) + ": " + size(groupBytes * 100_000)
                + " of heap for each 100000"
                + (selected > 0 ? ", and " + size(valueBytes) + " for their values" : "")
                + (countsDistinct
                        ? ", and " + size(DISTINCT_BYTES_PER_VALUE) + " for each distinct value of each group"
                        : "");
    }

    private static String length(long seconds) {
        return Durations.format(seconds * 1000);
    }

    private static String size(double bytes) {
        int unit = Math.clamp((int) Math.log10(bytes) / 3, 0, UNITS.size() - 1);
        BigDecimal amount = BigDecimal.valueOf(bytes).movePointLeft(3 * unit).round(new MathContext(2));
        return amount.stripTrailingZeros().toPlainString() + " " + UNITS.get(unit);
    }
}
