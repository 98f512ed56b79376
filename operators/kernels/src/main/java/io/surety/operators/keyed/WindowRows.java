package io.surety.operators.keyed;

import io.surety.operators.Slice;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.operators.keyed.AggregateColumns.Column;
import io.surety.operators.keyed.aggregate.Accumulator;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.group.Grouping;
import io.surety.operators.keyed.threshold.BandLimits;
import io.surety.operators.stage.Changes;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.WindowAggregation;
import io.surety.storage.HeapSize;
import io.surety.storage.block.BlockSource;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One window aggregation's rows, brought from one result to the next. */
final class WindowRows {
    private static final int WORK_PER_LOOK = 8;
    private static final int WORK_PER_CHANGE = 100;
    private static final int GROUPS_AT_ONCE = 1024;
    private static final int NOT_PUBLISHING = -1;

    private final Grouping grouping;
    private final BlockWindow window;
    private final AggregateColumns aggregates;
    private final GroupSet touched = new GroupSet();
    private final GroupSet changed = new GroupSet();
    private final IntSet overflowing = new IntOpenHashSet();
    private final GroupRows rows;
    private final EarlyFilter filter;
    /** Counts the changed groups, and then, if the filter has changed too, every group. */
    private int next = NOT_PUBLISHING;

    private int end;

    WindowRows(
            WindowAggregation plan,
            QueryPlan query,
            BlockSource blocks,
            long origin,
            BandLimits limits,
            LongConsumer beforeGrowth) {
        int keyCount = plan.keyPositions().size() + plan.valueGroups().size();
        grouping = Grouping.of(plan, blocks);
        window = new BlockWindow(plan, blocks, origin, grouping, touched, beforeGrowth);
        aggregates = new AggregateColumns(plan, query, window, touched, limits);
        rows = new GroupRows(grouping, keyCount, plan.aggregates().size());
        filter = new EarlyFilter(Objects.requireNonNull(query.keyed()), plan);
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
                + (long) window.groupCapacity() * GroupSet.BYTES_PER_GROUP
                + rows.heapBytes()
                + HeapSize.ofHashTable(overflowing.size(), Integer.BYTES);
    }

    long nextToEnter(long windowEnd) {
        return window.nextToEnter(windowEnd);
    }

    @Nullable
    Failure failure() {
        return overflowing.isEmpty() ? window.failure() : Failure.OVERFLOW;
    }

    /** Takes in what has closed of the next result's window, and says whether that is done. */
    boolean slideTo(long windowEnd, Slice slice) {
        return window.slideTo(windowEnd, slice);
    }

    /** Says whether more is waiting. */
    boolean prepareThresholds(Slice slice) {
        return aggregates.prepare(slice);
    }

    /** The rank error that the next result's quantiles may have. */
    void allow(double rankError) {
        aggregates.allow(rankError);
    }

    /** Works towards a result's rows, handing on their changes at least once, and says whether that is done. */
    boolean publish(Scalars scalars, Slice slice, Consumer<Changes> sink) {
        if (next == NOT_PUBLISHING) {
            if (!aggregate(scalars, slice)) {
                return false;
            }
            int groups = window.groupCapacity();
            rows.grow(groups);
            next = 0;
            end = changed.size() + (filter.bind(scalars) && changed.size() < groups ? groups : 0);
        }
        Changes changes = new Changes();
        while (next < end && !slice.isOver()) {
            int from = next;
            int size = changes.size();
            next = Math.min(from < changed.size() ? changed.size() : end, from + GROUPS_AT_ONCE);
            refresh(from, next, changes);
            slice.spend((long) WORK_PER_LOOK * (next - from) + (long) WORK_PER_CHANGE * (changes.size() - size));
        }
        sink.accept(changes);
        if (next < end) {
            return false;
        }
        next = NOT_PUBLISHING;
        changed.clear();
        grouping.reclaim();
        return true;
    }

    private boolean aggregate(Scalars scalars, Slice slice) {
        // Thresholds move for nothing while the window is empty, and then its readings are counted only once.
        if (window.isEmpty() && !aggregates.moveThresholds(scalars, slice)) {
            return false;
        }
        if (!window.slideTo(scalars.windowEnd(), slice) || !aggregates.moveThresholds(scalars, slice)) {
            return false;
        }
        for (Accumulator accumulator : window.accumulators()) {
            if (!accumulator.catchUp(slice)) {
                return false;
            }
        }
        changed.grow(window.groupCapacity());
        aggregates.findChanged(changed);
        return true;
    }

    private void refresh(int from, int to, Changes changes) {
        boolean fresh = from < changed.size();
        int[] groups = new int[to - from];
        int size = 0;
        for (int index = from; index < to; index++) {
            int group = fresh ? changed.get(index) : index - changed.size();
            if (fresh && aggregates.overflows(group)) {
                overflowing.add(group);
            } else if (fresh && !overflowing.isEmpty()) {
                overflowing.remove(group);
            }
            if (fresh ? aggregates.hasRow(group) : rows.exists(group)) {
                groups[size++] = group;
            } else {
                rows.remove(group, changes);
            }
        }
        Vector[] columns = new Vector[aggregates.columns().size()];
        for (int column = 0; column < columns.length; column++) {
            columns[column] =
                    fresh ? read(aggregates.columns().get(column), groups, size) : rows.read(column, groups, size);
        }
        IntPredicate passes = filter.test(columns, size);
        for (int index = 0; index < size; index++) {
            rows.set(groups[index], columns, index, passes.test(index), changes);
        }
    }

    private static Vector read(Column column, int[] groups, int size) {
        Vector values = Vector.of(new long[size], size);
        for (int index = 0; index < size; index++) {
            if (column.isNull().test(groups[index])) {
                values.setNull(index);
            } else {
                values.numbers()[index] = column.value().applyAsLong(groups[index]);
            }
        }
        return values;
    }
}
