package io.surety.operators.rows;

import io.surety.operators.Slice;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Pipeline;
import io.surety.operators.stage.Pipeline.FailedColumns;
import io.surety.operators.stage.Rows;
import io.surety.query.plan.Gather;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Stage;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All of a keyed plan that comes after its window aggregations: runs the feeds' stages and encodes the items that
 * {@link RowView} reads. An item's bytes depend only on the rows now and at the previous {@link #take}.
 */
public final class PartitionRows {
    private final QueryPlan query;
    private final KeyedPlan plan;
    private final List<RowTable> tables;
    private final boolean projectsEveryRow;
    private List<Pipeline> pipelines;
    private Pipeline projection;
    private List<String> takenFailures;
    private boolean changed;
    private @Nullable ItemWriter base;

    /**
     * Starts with no rows.
     *
     * @param failsAtOnce see {@link QueryPlan#failsAtOnceThrough}
     */
    public PartitionRows(QueryPlan query, boolean failsAtOnce) {
        this.query = query;
        plan = Objects.requireNonNull(query.keyed());
        takenFailures = Collections.nCopies(plan.feeds().size(), "");
        projectsEveryRow = !ProjectionCheck.stagesOf(query).isEmpty();
        projection = newProjection();
        pipelines = newPipelines(failsAtOnce);
        tables =
                plan.feeds().stream().map(feed -> new RowTable(feed.keyCount())).toList();
    }

    /** From the next item on, a failure stays in its row. The windows must first give all their rows afresh. */
    public void keepFailuresInRows() {
        projection = newProjection();
        pipelines = newPipelines(false);
        tables.forEach(RowTable::clear);
    }

    private Pipeline newProjection() {
        return new Pipeline(query.rowsStandAlone() ? query.gather().rows().stages() : List.of());
    }

    private List<Pipeline> newPipelines(boolean failsAtOnce) {
        return IntStream.range(0, plan.feeds().size())
                .mapToObj(feed -> new Pipeline(
                        plan.feeds().get(feed).stages(),
                        failsAtOnce
                                ? FailedColumns.FAIL_AT_ONCE
                                : isMerged(feed) ? FailedColumns.GO_ON_TO_A_MERGE : FailedColumns.GO_ON))
                .toList();
    }

    private boolean isMerged(int feed) {
        Gather gather = query.gather();
        return Stream.concat(gather.summaries().stream().map(Gather.Summary::branch), Stream.of(gather.rows()))
                .filter(branch -> branch.feed() == feed)
                .allMatch(
                        branch -> !branch.stages().isEmpty() && branch.stages().getFirst() instanceof Stage.Regroup);
    }

    /** Works towards a slide's scalars, ahead of its changes, and says whether that is done. */
    public boolean rebind(Scalars scalars, Slice slice) {
        if (!projection.rebind(scalars, slice, _ -> {})) {
            return false;
        }
        for (int feed = 0; feed < pipelines.size(); feed++) {
            RowTable table = tables.get(feed);
            if (!pipelines.get(feed).rebind(scalars, slice, changes -> publish(table, changes, scalars))) {
                return false;
            }
        }
        return true;
    }

    /**
     * Takes changes to the rows of one of the plan's window aggregations. Before each {@link #flush}, call it for every
     * window, with the slide's scalars, even if nothing changed. Many changes may be split over several calls.
     */
    public void apply(int window, Changes changes, Scalars scalars) {
        for (int feed = 0; feed < pipelines.size(); feed++) {
            if (plan.feeds().get(feed).window() == window) {
                publish(tables.get(feed), pipelines.get(feed).apply(changes, scalars), scalars);
            }
        }
    }

    /** Passes on what the stages have held back of a slide's changes, and says whether that is done. Only then can it end. */
    public boolean flush(Scalars scalars, Slice slice) {
        for (int feed = 0; feed < pipelines.size(); feed++) {
            RowTable table = tables.get(feed);
            if (!pipelines.get(feed).flush(scalars, slice, changes -> publish(table, changes, scalars))) {
                return false;
            }
        }
        return true;
    }

    /**
     * Ends a slide, and returns its item, or null if a reader needs none.
     *
     * @param windowFailure why each window aggregation fails at this slide, if it does
     */
    public byte @Nullable [] take(IntFunction<@Nullable String> windowFailure) {
        List<String> failures = failuresOf(windowFailure);
        List<RowChanges.Delta> deltas =
                tables.stream().map(table -> table.takeChanges(false).changes()).toList();
        changed = !failures.equals(takenFailures)
                || deltas.stream()
                        .anyMatch(delta -> !delta.upserted().isEmpty()
                                || !delta.removedKeys().isEmpty());
        takenFailures = failures;
        return changed ? new RowChanges(false, rowCount(), failures, deltas).encode(plan) : null;
    }

    /** Ends a slide whose rows readers already have. */
    public void skip(IntFunction<@Nullable String> windowFailure) {
        takenFailures = failuresOf(windowFailure);
        tables.forEach(table -> table.takeChanges(false));
    }

    /** Whether the slide just taken has anything to tell a reader, with or without earlier items. */
    public boolean needsBase() {
        return changed || rowCount() > 0 || !takenFailures.stream().allMatch(String::isEmpty);
    }

    /** Works towards an item with every row, in place of the one just taken. Null until it is done, and nothing else may be called. */
    public byte @Nullable [] base(Slice slice) {
        if (base == null) {
            base = new ItemWriter(
                    plan,
                    baseOf(_ -> Rows.NONE),
                    tables.stream().map(RowTable::taken).toList());
        }
        byte[] item = base.write(slice);
        base = item == null ? base : null;
        return item;
    }

    /** Every row of the slide just ended. */
    public RowChanges whole() {
        return baseOf(table -> Rows.concat(table.taken().pieces().toList()));
    }

    private RowChanges baseOf(Function<RowTable, Rows> rows) {
        return new RowChanges(
                true,
                rowCount(),
                takenFailures,
                tables.stream()
                        .map(table -> new RowChanges.Delta(rows.apply(table), List.of()))
                        .toList());
    }

    private List<String> failuresOf(IntFunction<@Nullable String> windowFailure) {
        return IntStream.range(0, tables.size())
                .mapToObj(feed -> failureOf(feed, windowFailure))
                .toList();
    }

    public int rowCount() {
        return tables.stream().mapToInt(RowTable::size).sum();
    }

    public long heapBytes() {
        return projection.heapBytes()
                + pipelines.stream().mapToLong(Pipeline::heapBytes).sum()
                + tables.stream()
                        .mapToLong(table -> table.heapBytes() + table.takeBytes())
                        .sum();
    }

    /** A plan whose projection is tried here has one feed. A row with a failed column may fail any projection. */
    private void publish(RowTable table, Changes changes, Scalars scalars) {
        table.apply(changes);
        if (table.isCluttered()) {
            table.compact();
        }
        if (query.rowsStandAlone()) {
            var _ = projection.apply(projectsEveryRow ? changes : failedAmong(changes), scalars);
        }
    }

    private static Changes failedAmong(Changes changes) {
        List<Vector> failing = IntStream.range(0, changes.rows().width())
                .mapToObj(changes.rows()::column)
                .filter(Vector::hasFailure)
                .toList();
        return failing.isEmpty()
                ? Changes.NONE
                : changes.where(row -> failing.stream().anyMatch(cells -> cells.failure(row) != null));
    }

    /** Empty if the feed is sound. */
    private String failureOf(int feed, IntFunction<@Nullable String> windowFailure) {
        String ofWindow = windowFailure.apply(plan.feeds().get(feed).window());
        if (ofWindow != null) {
            return ofWindow;
        }
        Failure failure = pipelines.get(feed).failure();
        failure = failure == null ? projection.failure() : failure;
        return failure == null ? "" : failure.detail();
    }
}
