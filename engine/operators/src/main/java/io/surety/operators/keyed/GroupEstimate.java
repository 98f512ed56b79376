package io.surety.operators.keyed;

import io.surety.operators.keyed.aggregate.OrderedCounts;
import io.surety.operators.keyed.threshold.Motion;
import io.surety.operators.rows.ProjectionCheck;
import io.surety.operators.stage.KeyNumbers;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.query.plan.Expression;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Stage;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregation;
import io.surety.storage.HeapSize;
import java.util.List;
import java.util.Objects;

/**
 * What one window's operators will report as their {@link KeyedOperators#heapBytes}, worked out from the plan alone.
 *
 * @param bytesPerGroup where the window has value groups, each distinct value of each group is one
 * @param bytesPerOuterGroup for each group that the groups are grouped into, such as a home for its plugs
 * @param quantileMeasures how many copies of the values it keeps for quantiles
 * @param distinctMeasures and for distinct counts
 * @param indexedMeasures and on disk, for comparisons with a quantile
 */
public record GroupEstimate(
        long bytesPerGroup,
        long bytesPerOuterGroup,
        long quantileMeasures,
        long distinctMeasures,
        long indexedMeasures) {
    /** For each distinct value of each group, at worst. */
    public static final int QUANTILE_BYTES_PER_VALUE = 12;

    public static final int DISTINCT_BYTES_PER_VALUE = 40;
    public static final int INDEX_BYTES_PER_READING = 3;

    /** Of the readings, while a threshold moves little. */
    public static final double INDEXED_SHARE = 1 / 8.0;

    /** Its runs' directories and cursors. This and the next are measured: see journal/bugs/the-heap-of-an-index.md. */
    private static final double INDEX_HEAP_PER_READING = 0.0125;

    /** The run that is being gathered, room to sort it, and a sample of each period. */
    private static final double INDEX_HEAP_PER_PARTITION = 3.6e6;

    private static final int RUNG_BYTES = 160;
    private static final int INDEX_BYTES = 32;

    /** A table packs each column as narrowly as it can. Keys tend to be wide, and counts and loads narrow. */
    private static final int PACKED_BYTES = 5;

    private static final int TREE_ENTRY_BYTES = 48;

    public static GroupEstimate of(QueryPlan plan, int windowIndex, StreamSchema schema) {
        KeyedPlan keyed = Objects.requireNonNull(plan.keyed());
        WindowAggregation window = keyed.windows().get(windowIndex);
        boolean text = window.keyPositions().stream()
                .anyMatch(position -> schema.columns()
                        .get(schema.keyColumns().get(position))
                        .type()
                        .equals(ColumnType.VARCHAR));
        int keys = window.keyPositions().size() + window.valueGroups().size();
        int width = keys + window.aggregates().size();
        boolean numbered =
                !window.valueGroups().isEmpty() || keys < schema.keyColumns().size();
        long quantiles = measures(window, WindowAggregate.Kind.QUANTILE);
        long bytes = Long.BYTES
                        * window.aggregates().stream()
                                .filter(each -> each.kind() != WindowAggregate.Kind.QUANTILE_EXCEEDS)
                                .count()
                + (numbered ? keyBytes(keys, text) + INDEX_BYTES : 0)
                + quantiles * OrderedCounts.bytesPerGroup(window.windowSeconds(), 0);
        for (WindowAggregate aggregate : window.aggregates()) {
            // The parts of one state share it.
            bytes += aggregate.part() > 1
                    ? 0
                    : bytesOf(
                            aggregate.kind(),
                            window.windowSeconds(),
                            plan.schedule().longestStepSeconds());
            WindowAggregate.Bound bound = aggregate.bound();
            bytes += bound != null && Motion.of(bound.value(), plan, window.windowSeconds()) == Motion.LEAPS
                    ? RUNG_BYTES
                    : 0;
        }
        long outerBytes = 0;
        for (KeyedPlan.Feed feed : keyed.feeds()) {
            if (feed.window() == windowIndex) {
                bytes += bytesOf(feed.stages(), width, text);
                outerBytes += outerBytesOf(feed.stages(), text);
            }
        }
        if (ProjectionCheck.stagesOf(plan).stream()
                .anyMatch(stage -> stage instanceof Stage.Select select && keepsInput(select))) {
            bytes += objectBytes(width, text);
        }
        return new GroupEstimate(
                bytes,
                outerBytes,
                quantiles,
                measures(window, WindowAggregate.Kind.COUNT_DISTINCT),
                measures(window, WindowAggregate.Kind.QUANTILE_EXCEEDS));
    }

    /** What the indexes of a full window of so many readings take, on top of {@link #indexHeapBytesPerPartition}. */
    public double indexHeapBytes(double readings) {
        return indexedMeasures * readings * INDEX_HEAP_PER_READING;
    }

    public double indexHeapBytesPerPartition() {
        return indexedMeasures * INDEX_HEAP_PER_PARTITION;
    }

    private static long measures(WindowAggregation window, WindowAggregate.Kind kind) {
        return window.aggregates().stream()
                .filter(aggregate -> aggregate.kind() == kind)
                .map(WindowAggregate::measure)
                .distinct()
                .count();
    }

    private static long bytesOf(WindowAggregate.Kind kind, long windowSeconds, long slideSeconds) {
        return switch (kind) {
            case COUNT -> 12;
            case ARG_MAX -> 32;
            case INCREASE, INTEGRAL -> 72;
            case SUM, AVG -> 26;
            case COUNT_DISTINCT -> 128;
            case QUANTILE ->
                OrderedCounts.bytesPerGroup(windowSeconds, 1) - OrderedCounts.bytesPerGroup(windowSeconds, 0);
            case QUANTILE_EXCEEDS -> 8;
            case MIN, MAX, ARG_MIN -> 48 + (long) (40 * Math.sqrt((double) windowSeconds / slideSeconds));
        };
    }

    /** Stops at the first regrouping, after which rows are fewer by an unknown factor. */
    private static long bytesOf(List<Stage> stages, int inputWidth, boolean text) {
        long bytes = 0;
        int width = inputWidth;
        for (Stage stage : stages) {
            switch (stage) {
                case Stage.Select select -> {
                    bytes += keepsInput(select) ? objectBytes(width, text) : 0;
                    width = select.columns().size();
                }
                case Stage.Top _ -> {
                    return bytes + objectBytes(width, text) + TREE_ENTRY_BYTES;
                }
                case Stage.Regroup regroup -> {
                    return bytes
                            + regroup.aggregates().stream()
                                    .mapToLong(each -> bytesOfMember(each.kind()))
                                    .sum();
                }
            }
        }
        return bytes + (long) width * (text ? PACKED_BYTES + HeapSize.REFERENCE : PACKED_BYTES);
    }

    /** What an outer group's aggregate keeps of each of its members. */
    private static long bytesOfMember(WindowAggregate.Kind kind) {
        return switch (kind) {
            case COUNT, SUM, AVG -> 0;
            case QUANTILE -> 3 * TREE_ENTRY_BYTES;
            default -> TREE_ENTRY_BYTES;
        };
    }

    private static long outerBytesOf(List<Stage> stages, boolean text) {
        for (int index = 0; index < stages.size(); index++) {
            if (stages.get(index) instanceof Stage.Regroup(int keys, var aggregates) && keys > 0) {
                return keyBytes(keys, text)
                        + Long.BYTES
                        + aggregates.stream()
                                .mapToLong(each -> bytesOf(each.kind(), 1, 1))
                                .sum()
                        + bytesOf(stages.subList(index + 1, stages.size()), keys + aggregates.size(), text);
            }
        }
        return 0;
    }

    private static boolean keepsInput(Stage.Select select) {
        return select.columns().stream().anyMatch(Expression::readsSlide)
                || (select.filter() != null && select.filter().readsSlide());
    }

    private static long keyBytes(int width, boolean text) {
        return KeyNumbers.INDEX_BYTES_PER_KEY + width * (text ? 12L : 8L);
    }

    private static long objectBytes(int width, boolean text) {
        return 48 + (2L + width) * (text ? 12 : 8);
    }
}
