package io.surety.operators.keyed;

import io.surety.operators.Slice;
import io.surety.operators.expression.Failed;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.operators.keyed.AggregateColumns.Column;
import io.surety.operators.keyed.aggregate.Accumulator;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.group.Grouping;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.operators.stage.Changes;
import io.surety.operators.stage.GroupFailures;
import io.surety.operators.stage.Row;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.WindowAggregation;
import io.surety.storage.HeapSize;
import io.surety.storage.block.BlockSource;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One window aggregation's rows, brought from one result to the next. */
final class WindowRows {
    private static final int WORK_PER_LOOK = 8;
    private static final int WORK_PER_CHANGE = 100;
    private static final int GROUPS_AT_ONCE = 256;
    private static final int NOT_PUBLISHING = -1;

    private final Grouping grouping;
    private final BlockWindow window;
    private final AggregateColumns aggregates;
    private final GroupSet touched = new GroupSet();
    private final GroupSet changed = new GroupSet();
    private final IntSet overflowing = new IntOpenHashSet();
    private final boolean[] nulls;
    private final long[] values;
    /** Of the value groups, and then of the aggregates. */
    private final @Nullable Failed[] failures;

    private final LastRows rows;
    private final @Nullable EarlyFilter filter;
    private boolean failsAtOnce;
    private boolean someReadingOrBoundFails;
    /** From then until its result is aggregated the window must stay as it is, though in a hold more of it may close. */
    private boolean hasSlid;

    private int rowCount;
    private int nextChanged = NOT_PUBLISHING;

    WindowRows(
            int index,
            QueryPlan query,
            BlockSource blocks,
            long origin,
            ValueIndexes indexes,
            LongConsumer beforeGrowth,
            boolean failsAtOnce) {
        this.failsAtOnce = failsAtOnce;
        KeyedPlan keyed = Objects.requireNonNull(query.keyed());
        WindowAggregation plan = keyed.windows().get(index);
        grouping = Grouping.of(plan, blocks);
        window = new BlockWindow(plan, query.schedule(), blocks, origin, grouping, touched, beforeGrowth);
        aggregates = new AggregateColumns(plan, query, window, touched, indexes);
        rows = new LastRows(plan, grouping);
        filter = EarlyFilter.of(keyed, index, aggregates);
        nulls = new boolean[plan.aggregates().size()];
        values = new long[nulls.length];
        failures = new Failed[plan.valueGroups().size() + nulls.length];
    }

    /** Whether there are no readings, and no rows either. */
    boolean isIdle() {
        return window.isEmpty() && rowCount == 0;
    }

    BlockWindow window() {
        return window;
    }

    long heapBytes() {
        return window.heapBytes()
                + (long) window.groupCapacity() * GroupSet.BYTES_PER_GROUP
                + rows.heapBytes()
                + HeapSize.ofHashTable(overflowing.size(), Integer.BYTES);
    }

    long nextToEnter(long windowEnd) {
        return window.nextToEnter(windowEnd);
    }

    /** Why all its rows are in doubt, if they are. */
    @Nullable
    Failure failure() {
        if (!failsAtOnce) {
            return aggregates.failureOfWhere();
        }
        return overflowing.isEmpty() ? window.failure() : Failure.OVERFLOW;
    }

    /** From the next result on, a failure stays in its group's row. That result's changes add every row afresh. */
    void keepFailuresInRows() {
        failsAtOnce = false;
        rows.clear();
        rowCount = 0;
        overflowing.clear();
        changed.addEverything();
    }

    /** Takes in what has closed of the next result's window, and says whether that is done. */
    boolean slideTo(long windowEnd, Slice slice) {
        return window.slideTo(windowEnd, slice);
    }

    void close() {
        aggregates.close();
    }

    /** Says whether more is waiting. */
    boolean prepareThresholds(Slice slice) {
        return aggregates.prepare(slice);
    }

    /** Works towards a result's rows, handing on their changes at least once, and says whether that is done. */
    boolean publish(Scalars scalars, Slice slice, Consumer<Changes> sink) {
        if (nextChanged == NOT_PUBLISHING) {
            if (!aggregate(scalars, slice)) {
                return false;
            }
            nextChanged = 0;
        }
        Changes changes = new Changes();
        while (nextChanged < changed.size() && !slice.isOver()) {
            int count = Math.min(GROUPS_AT_ONCE, changed.size() - nextChanged);
            Vector passes = filter == null ? null : filter.evaluate(changed, nextChanged, count);
            for (int i = 0; i < count && !slice.isOver(); i++) {
                boolean dropped = passes != null && !passes.isTrue(i) && passes.failure(i) == null;
                int size = changes.size();
                refresh(changed.get(nextChanged++), dropped, changes);
                slice.spend(WORK_PER_LOOK + (long) WORK_PER_CHANGE * (changes.size() - size));
            }
        }
        sink.accept(changes);
        if (nextChanged < changed.size()) {
            return false;
        }
        nextChanged = NOT_PUBLISHING;
        changed.clear();
        grouping.reclaim(group -> aggregates.remembers(group, scalars.windowEnd()));
        return true;
    }

    private boolean aggregate(Scalars scalars, Slice slice) {
        // Thresholds move for nothing while the window is empty, and then its readings are counted only once.
        if (window.isEmpty() && !aggregates.moveThresholds(scalars, slice)) {
            return false;
        }
        hasSlid = hasSlid || window.slideTo(scalars.windowEnd(), slice);
        if (!hasSlid || !aggregates.moveThresholds(scalars, slice)) {
            return false;
        }
        for (Accumulator accumulator : window.accumulators()) {
            if (!accumulator.catchUp(slice)) {
                return false;
            }
        }
        hasSlid = false;
        changed.grow(window.groupCapacity());
        rows.grow(window.groupCapacity());
        aggregates.findChanged(scalars.windowEnd(), changed);
        someReadingOrBoundFails = window.failure() != null || aggregates.someBoundFails();
        if (filter != null && filter.bind(scalars)) {
            changed.addEverything();
        }
        return true;
    }

    private void refresh(int group, boolean dropped, Changes changes) {
        if (failsAtOnce && aggregates.overflows(group)) {
            overflowing.add(group);
        } else if (!overflowing.isEmpty()) {
            overflowing.remove(group);
        }
        boolean hasRow = aggregates.hasRow(group);
        boolean fails = hasRow && !failsAtOnce && findFailures(group);
        boolean wanted = hasRow && (fails || !dropped);
        if (wanted) {
            readAggregates(group);
        }
        if (wanted ? fails || !rows.has(group, values, nulls) : rows.has(group)) {
            Row before = rows.get(group);
            rows.clear(group);
            changes.replace(before, wanted ? newRow(group, fails) : null);
            rowCount += (wanted ? 1 : 0) - (before == null ? 0 : 1);
        }
    }

    private void readAggregates(int group) {
        List<Column> columns = aggregates.columns();
        for (int i = 0; i < columns.size(); i++) {
            nulls[i] = columns.get(i).isNull().test(group);
            values[i] = nulls[i] ? 0 : columns.get(i).value().applyAsLong(group);
        }
    }

    private Row newRow(int group, boolean fails) {
        Row row = rows.set(group, values, nulls);
        for (int i = 0; fails && i < failures.length; i++) {
            Failed failure = failures[i];
            if (failure != null) {
                rows.setFailed(
                        group, row.setFailed(row.width() - failures.length + i, failure.failure(), failure.sum()));
            }
        }
        return row;
    }

    /** Fills {@link #failures} for a group, and says whether it has any. */
    private boolean findFailures(int group) {
        if (!someReadingOrBoundFails && !aggregates.overflows(group)) {
            return false;
        }
        List<GroupFailures> ofValues = window.failuresOfValueGroups();
        boolean any = false;
        for (int i = 0; i < failures.length; i++) {
            if (i < ofValues.size()) {
                Failure ofValue = ofValues.get(i).of(group);
                failures[i] = ofValue == null ? null : new Failed(ofValue, null);
            } else {
                failures[i] =
                        aggregates.columns().get(i - ofValues.size()).failure().apply(group);
            }
            any |= failures[i] != null;
        }
        return any;
    }
}
