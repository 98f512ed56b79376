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
import io.surety.operators.stage.Rows;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.WindowAggregation;
import io.surety.storage.HeapSize;
import io.surety.storage.block.BlockSource;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One window aggregation's rows, brought from one result to the next. */
final class WindowRows {
    private static final int WORK_PER_LOOK = 4;
    private static final int WORK_PER_CHANGE = 10;
    private static final int GROUPS_AT_ONCE = 1_024;
    private static final int NOT_PUBLISHING = -1;

    private final Grouping grouping;
    private final BlockWindow window;
    private final AggregateColumns aggregates;
    private final GroupSet touched = new GroupSet();
    private final GroupSet changed = new GroupSet();
    private final IntSet overflowing = new IntOpenHashSet();
    private final LastRows rows;
    private final @Nullable EarlyFilter filter;
    private boolean failsAtOnce;
    private boolean someReadingOrBoundFails;
    /** From then until its result is aggregated the window must stay as it is, though in a hold more of it may close. */
    private boolean hasSlid;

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
    }

    /** Whether there are no readings, and no rows either. */
    boolean isIdle() {
        return window.isEmpty() && rows.isEmpty();
    }

    BlockWindow window() {
        return window;
    }

    long heapBytes() {
        return window.heapBytes()
                + changed.heapBytes()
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
            nextChanged = changed.next(0);
        }
        do {
            int[] groups = takeChanged(Math.clamp(slice.left() / (WORK_PER_LOOK + WORK_PER_CHANGE), 1, GROUPS_AT_ONCE));
            Changes changes = groups.length == 0 ? Changes.NONE : rows.replace(nextRowsOf(groups));
            sink.accept(changes);
            slice.spend((long) WORK_PER_LOOK * groups.length + (long) WORK_PER_CHANGE * changes.size());
        } while (nextChanged != GroupSet.END && !slice.isOver());
        if (nextChanged != GroupSet.END) {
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

    private int[] takeChanged(int most) {
        int[] groups = new int[Math.min(most, window.groupCapacity())];
        int count = changed.list(nextChanged, groups);
        nextChanged = count == 0 ? GroupSet.END : changed.next(groups[count - 1] + 1);
        return IntArrays.trim(groups, count);
    }

    private LastRows.Next nextRowsOf(int[] groups) {
        Vector passes = filter == null ? null : filter.evaluate(groups, groups.length);
        boolean[] wanted = new boolean[groups.length];
        Int2ObjectMap<List<@Nullable Failed>> failures = new Int2ObjectOpenHashMap<>(0);
        for (int i = 0; i < groups.length; i++) {
            int group = groups[i];
            if (failsAtOnce && aggregates.overflows(group)) {
                overflowing.add(group);
            } else if (!overflowing.isEmpty()) {
                overflowing.remove(group);
            }
            boolean hasRow = aggregates.hasRow(group);
            boolean dropped = passes != null && !passes.isTrue(i) && passes.failure(i) == null;
            boolean fails = hasRow
                    && !failsAtOnce
                    && (someReadingOrBoundFails || aggregates.overflows(group))
                    && findFailures(group, failures);
            wanted[i] = hasRow && (fails || !dropped);
        }
        List<Column> columns = aggregates.columns();
        Rows values = Rows.byColumn(groups.length, columns.size(), index -> read(columns.get(index), groups, wanted));
        return new LastRows.Next(groups, wanted, values, failures);
    }

    private static Vector read(Column column, int[] groups, boolean[] wanted) {
        Vector values = Vector.of(new long[groups.length], groups.length);
        for (int i = 0; i < groups.length; i++) {
            if (wanted[i] && column.isNull().test(groups[i])) {
                values.setNull(i);
            } else if (wanted[i]) {
                values.numbers()[i] = column.value().applyAsLong(groups[i]);
            }
        }
        return values;
    }

    /** Notes those of a group's value groups, and then of its aggregates, and says whether it has any. */
    private boolean findFailures(int group, Int2ObjectMap<List<@Nullable Failed>> byGroup) {
        List<@Nullable Failed> failures = new ArrayList<>();
        for (GroupFailures ofValues : window.failuresOfValueGroups()) {
            Failure ofValue = ofValues.of(group);
            failures.add(ofValue == null ? null : new Failed(ofValue, null));
        }
        aggregates.columns().forEach(column -> failures.add(column.failure().apply(group)));
        boolean any = failures.stream().anyMatch(Objects::nonNull);
        if (any) {
            byGroup.put(group, failures);
        }
        return any;
    }
}
