package io.surety.control.planning;

import io.surety.api.Redundancy;
import io.surety.control.catalog.GlobalWindow;
import io.surety.ingest.Room;
import io.surety.operators.keyed.GroupEstimate;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Schedule;
import io.surety.query.plan.WindowAggregation;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Roughly what one of a task's replicas holds. Much depends on how often values repeat, which no manifest says. So
 * it gives both ends: sizes measured on the plug trace, and those for values that never repeat.
 */
public final class StateEstimate {
    private static final long ASSUMED_RATE = 100_000;
    private static final int KEYS = 100_000;

    /** What readings take in tiles, against a list of them. */
    private static final double TILED_SHARE = 1 / 6.0;

    private static final double CACHE_BYTES = 5e6;
    private static final double BLOCK_BYTES_PER_READING_AND_COLUMN = 1.6;
    private static final double COUNTS_BYTES_PER_READING = 0.22;
    private static final double COUNTS_BYTES_PER_SLIDE = 45;
    private static final double DISK_BYTES_PER_DISTINCT_VALUE = 8;
    private static final double TREE_BYTES = 8e6;
    private static final double TREE_BYTES_PER_DISTINCT_VALUE = 30;
    private static final double SELECTED_BYTES_PER_READING = 1;

    /** A group holds each value once, with its count. This is a day of 200 plugs: see journal/decisions/a-day-of-quantiles.md. */
    private static final double SELECTED_BYTES_PER_LARGE_GROUP = 630e3;

    private static final String IF_NO_REPEATS = "    if values never repeat: up to ";
    private static final List<String> UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB");

    private final QueryPlan plan;
    private final StreamSchema schema;
    private final double rate;
    private final LongFunction<String> formatMs;
    private final List<String> lines = new ArrayList<>();

    private StateEstimate(QueryPlan plan, StreamSchema schema, double rate, LongFunction<String> formatMs) {
        this.formatMs = formatMs;
        this.plan = plan;
        this.schema = schema;
        this.rate = rate;
    }

    /** The estimate as lines of text. {@code formatMs} writes a duration as a manifest does. */
    public static List<String> of(
            QueryPlan plan, StreamSchema schema, long maxRate, Redundancy copies, LongFunction<String> formatMs) {
        return of(plan, schema, rateOf(maxRate), atRate(maxRate), copies, formatMs);
    }

    /** The same for a plan that reads the rows of results, which are so far apart. */
    public static List<String> overRows(
            QueryPlan plan, StreamSchema schema, Schedule results, Redundancy copies, LongFunction<String> formatMs) {
        return of(
                plan,
                schema,
                (double) KEYS / results.longestStepSeconds(),
                "at an assumed " + KEYS + " rows " + results + ":",
                copies,
                formatMs);
    }

    private static List<String> of(
            QueryPlan plan,
            StreamSchema schema,
            double rate,
            String atRate,
            Redundancy copies,
            LongFunction<String> formatMs) {
        StateEstimate estimate = new StateEstimate(plan, schema, rate, formatMs);
        estimate.lines.add("for each of " + copies.voters() + " replicas"
                + (copies.computing() < copies.voters()
                        ? " (only " + copies.computing() + " compute, and hold groups)"
                        : "")
                + ", " + atRate);
        estimate.addOpenReadings();
        plan.globals().stream().map(GlobalWindow::of).distinct().forEach(estimate::addCounts);
        if (plan.keyed() != null) {
            estimate.addKeyed(plan.keyed());
        }
        return estimate.lines;
    }

    /** What a stream's {@code retain} takes. Its tasks' windows share those readings. */
    public static List<String> ofRetained(StreamDefinition stream, Redundancy copies, LongFunction<String> formatMs) {
        double values = rateOf(stream.maxRate()) * stream.retainMs() / 1000 * storedColumns(stream.schema());
        return List.of(
                "for each of " + copies.voters() + " replicas, " + atRate(stream.maxRate()),
                "  " + formatMs.apply(stream.retainMs()) + " of retained readings, which its tasks share: "
                        + size(values * BLOCK_BYTES_PER_READING_AND_COLUMN) + " of disk",
                IF_NO_REPEATS + size(values * DISK_BYTES_PER_DISTINCT_VALUE) + " of disk");
    }

    private static double rateOf(long maxRate) {
        return maxRate > 0 ? maxRate : ASSUMED_RATE;
    }

    private static String atRate(long maxRate) {
        return "at " + (maxRate > 0 ? "the max_rate of " + maxRate : "an assumed " + ASSUMED_RATE)
                + " readings a second:";
    }

    private static int storedColumns(StreamSchema schema) {
        return Math.max(1, schema.valueColumns().size() + (schema.sequenceColumn() < 0 ? 0 : 1));
    }

    /** How many keys there are is not declared anywhere, so their cost is given by the hundred thousand. */
    private void addOpenReadings() {
        long seconds = Math.ceilDiv(schema.latenessMs(), 1000) + 1;
        double listedBytes = rate * seconds * Room.bytesPerOpenReading(schema);
        lines.add("  " + length(seconds) + " of open readings, for the stream's lateness: "
                + size(listedBytes * TILED_SHARE) + " of heap, "
                + size((double) KEYS * Room.bytesPerKey(schema)) + " for each " + KEYS + " keys, and "
                + size(CACHE_BYTES) + " of caches for each busy partition");
        lines.add("    unless most keys report once a second: up to " + size(listedBytes) + " of heap");
    }

    private void addCounts(GlobalWindow window) {
        boolean valued = window.measure().value() != null;
        boolean ranked = plan.globals().stream()
                .anyMatch(aggregate -> aggregate.kind() == GlobalAggregate.Kind.QUANTILE
                        && GlobalWindow.of(aggregate).equals(window));
        double readings = rate * window.seconds();
        lines.add("  " + length(window.seconds()) + " of counts: "
                + size(COUNTS_BYTES_PER_SLIDE * window.seconds()
                        + (valued ? window.seconds() * countsBytesASecond() : 0))
                + " of disk" + (ranked ? ", " + size(TREE_BYTES) + " of heap" : ""));
        if (valued) {
            addIfNoRepeats(size(readings * DISK_BYTES_PER_DISTINCT_VALUE) + " of disk"
                    + (ranked ? ", " + size(readings * TREE_BYTES_PER_DISTINCT_VALUE) + " of heap" : ""));
        }
    }

    /** Values repeat more in a larger fleet. This fits 400,000 to 40 million plugs: see journal/decisions/the-national-fleet.md. */
    private double countsBytesASecond() {
        return rate * COUNTS_BYTES_PER_READING * Math.min(1, Math.pow(400_000 / rate, 0.58));
    }

    private void addKeyed(KeyedPlan keyed) {
        double values = rate * keyed.longestWindowSeconds() * storedColumns(schema);
        lines.add("  " + length(keyed.longestWindowSeconds()) + " of readings: "
                + size(values * BLOCK_BYTES_PER_READING_AND_COLUMN) + " of disk");
        addIfNoRepeats(size(values * DISK_BYTES_PER_DISTINCT_VALUE) + " of disk");
        for (int index = 0; index < keyed.windows().size(); index++) {
            addGroups(keyed.windows().get(index), GroupEstimate.of(plan, index, schema));
        }
    }

    private void addGroups(WindowAggregation window, GroupEstimate groups) {
        double readings = rate * window.windowSeconds();
        String each = "  groups over " + length(window.windowSeconds()) + ": "
                + size((double) groups.bytesPerGroup() * KEYS) + " of heap for each " + KEYS
                + (groups.bytesPerOuterGroup() > 0
                        ? ", and " + size((double) groups.bytesPerOuterGroup() * KEYS) + " for each " + KEYS
                                + " that those are grouped into"
                        : "");
        if (!window.valueGroups().isEmpty()) {
            lines.add(each + ", where EACH DISTINCT VALUE of each group counts as one, at each partition and again at"
                    + " each node with a subscriber. Grouping by the stream's first key column avoids this");
            addIfNoRepeats(size(readings * groups.bytesPerGroup()) + " of heap");
            return;
        }
        if (groups.indexedMeasures() > 0) {
            double whole = groups.indexedMeasures() * readings * GroupEstimate.INDEX_BYTES_PER_READING;
            lines.add("  an index of the values near its threshold: " + size(whole * GroupEstimate.INDEXED_SHARE)
                    + " of disk, and up to " + size(whole) + " if that moves far");
            lines.add("    once its window is full: " + size(groups.indexHeapBytes(readings)) + " of heap, and "
                    + size(groups.indexHeapBytesPerPartition()) + " for each busy partition");
        }
        long quantiles = groups.quantileMeasures();
        long distinct = groups.distinctMeasures() * GroupEstimate.DISTINCT_BYTES_PER_VALUE;
        lines.add(each
                + (quantiles > 0
                        ? ", and " + size(quantiles * SELECTED_BYTES_PER_READING * readings) + " for their values, or "
                                + size(quantiles * SELECTED_BYTES_PER_LARGE_GROUP) + " for each group if that is less"
                        : "")
                + (distinct > 0 ? ", and " + size((double) distinct) + " for each distinct value of each group" : ""));
        if (quantiles + distinct > 0) {
            addIfNoRepeats(size(readings * (quantiles * GroupEstimate.QUANTILE_BYTES_PER_VALUE + distinct))
                    + " of heap for the values");
        }
    }

    private void addIfNoRepeats(String sizes) {
        lines.add(IF_NO_REPEATS + sizes);
    }

    private String length(long seconds) {
        return formatMs.apply(seconds * 1000);
    }

    private static String size(double bytes) {
        int unit = Math.clamp((int) Math.log10(bytes) / 3, 0, UNITS.size() - 1);
        BigDecimal amount = BigDecimal.valueOf(bytes).movePointLeft(3 * unit).round(new MathContext(2));
        return amount.stripTrailingZeros().toPlainString() + " " + UNITS.get(unit);
    }
}
