package io.surety.operators.keyed;

import io.surety.operators.Slice;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Readings;
import io.surety.operators.expression.Vector;
import io.surety.operators.keyed.aggregate.Accumulator;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.Restorable;
import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.operators.keyed.group.Grouping;
import io.surety.operators.stage.GroupFailures;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import io.surety.query.plan.WindowAggregation;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.HashKeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Slides a window over the blocks, and hands the readings that enter and expire to accumulators. Each block is read and
 * evaluated before anything changes, so a read that throws leaves everything as it was.
 */
final class BlockWindow {
    /** Fetching any part of a block costs about as much as counting this many readings. */
    private static final int WORK_PER_READ = 1500;

    private static final int WORK_PER_EXPRESSION = 4;
    private static final int WORK_PER_VALUE_GROUP = 32;
    private static final Vector NO_VALUES = Vector.of(new long[0], 0);

    private final WindowAggregation plan;
    private final BlockSource blocks;
    private final long origin;
    private final Grouping grouping;
    private final GroupSet touched;
    private final LongConsumer beforeGrowth;
    private final int sortColumn;
    private final Map<Measure, List<Accumulator>> accumulatorsByMeasure = new LinkedHashMap<>();
    private final List<Accumulator> accumulators = new ArrayList<>();
    private final Map<Measure, GroupFailures> failuresByMeasure = new LinkedHashMap<>();
    private final List<GroupFailures> failuresByValueGroup;
    private boolean failuresChanged;
    // The accumulators hold the blocks in (expiredThrough, enteredThrough]. If there are any, the last is at the end.
    private long expiredThrough;
    private long enteredThrough;
    private int groupCapacity;

    /**
     * @param touched told of the groups whose readings enter or expire
     * @param beforeGrowth told of the bytes that room for more groups is about to take
     */
    BlockWindow(
            WindowAggregation plan,
            BlockSource blocks,
            long origin,
            Grouping grouping,
            GroupSet touched,
            LongConsumer beforeGrowth) {
        this.beforeGrowth = beforeGrowth;
        this.plan = plan;
        this.blocks = blocks;
        this.origin = origin;
        this.grouping = grouping;
        this.touched = touched;
        sortColumn = -1;
        failuresByValueGroup =
                plan.valueGroups().stream().map(_ -> new GroupFailures()).toList();
        expiredThrough = origin;
        enteredThrough = origin;
    }

    void register(Measure measure, Accumulator accumulator) {
        accumulatorsByMeasure.computeIfAbsent(measure, _ -> new ArrayList<>()).add(accumulator);
        accumulators.add(accumulator);
        var _ = failuresOf(measure);
    }

    /** The readings in the window whose measure failed, or whose {@code where} did. */
    GroupFailures failuresOf(Measure measure) {
        return failuresByMeasure.computeIfAbsent(measure, _ -> new GroupFailures());
    }

    List<GroupFailures> failuresOfValueGroups() {
        return failuresByValueGroup;
    }

    /** Whether a reading that failed has entered or expired since the last call. */
    boolean takeFailuresChanged() {
        boolean changed = failuresChanged;
        failuresChanged = false;
        return changed;
    }

    List<Accumulator> accumulators() {
        return accumulators;
    }

    /** Accumulators have room for the groups below this. */
    int groupCapacity() {
        return groupCapacity;
    }

    long heapBytes() {
        return grouping.heapBytes()
                + allFailures().mapToLong(GroupFailures::heapBytes).sum()
                + (long) groupCapacity * GroupSet.BYTES_PER_GROUP
                + accumulators.stream()
                        .mapToLong(each -> each.heapBytes(groupCapacity))
                        .sum();
    }

    boolean isEmpty() {
        return enteredThrough == expiredThrough;
    }

    /** Why some reading in the window could not be evaluated, if one could not. */
    @Nullable
    Failure failure() {
        return allFailures()
                .map(GroupFailures::ofAny)
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder())
                .orElse(null);
    }

    /** The first closed slide with readings that is still to enter the window that ends at {@code end}, or a later one. */
    long nextToEnter(long end) {
        return blocks.nextBlock(Math.max(enteredThrough, end - plan.windowSeconds()));
    }

    /** Works towards the window that ends at {@code end}, and says whether it holds all of it that has closed. */
    boolean slideTo(long end, Slice slice) {
        long start = end - plan.windowSeconds();
        while (digest(slice)) {
            long oldest = expiredThrough < start ? nextHeld(expiredThrough) : Long.MAX_VALUE;
            if (oldest <= start) {
                if (slice.isOver()) {
                    return false;
                }
                apply(oldest, -1, slice);
                expiredThrough = oldest;
                continue;
            }
            expiredThrough = Math.max(expiredThrough, start);
            enteredThrough = Math.max(enteredThrough, start);
            long next = enteredThrough < end ? blocks.nextBlock(enteredThrough) : Long.MAX_VALUE;
            if (next > end || slice.isOver()) {
                return next > end;
            }
            apply(next, 1, slice);
            enteredThrough = next;
        }
        return false;
    }

    /** Whether blocks from before the window that ends at {@code end} are still to expire. */
    boolean holdsOlderBlocks(long end) {
        return !isEmpty() && expiredThrough < end - plan.windowSeconds();
    }

    /** Whether a checkpoint now would lead to the window that ends at {@code end}, or a later one. */
    boolean canWrite(long end) {
        return grouping.isStable()
                && enteredThrough <= end
                && expiredThrough <= Math.max(origin, end - plan.windowSeconds())
                && !isEmpty()
                && failure() == null
                && accumulators.stream().allMatch(Restorable.class::isInstance);
    }

    void write(ByteWriter out) {
        out.putSigned(expiredThrough).putSigned(enteredThrough).putVarint(groupCapacity);
        accumulators.forEach(accumulator -> ((Restorable) accumulator).write(out));
    }

    /** Starts from a checkpoint, unless loading the window that ends at {@code end} afresh reads fewer blocks. */
    void restore(ByteReader in, long end) {
        long savedExpired = in.getSigned();
        long savedEntered = in.getSigned();
        long start = end - plan.windowSeconds();
        if (start - savedExpired < savedEntered - start) {
            expiredThrough = savedExpired;
            enteredThrough = savedEntered;
            makeRoom(accumulators.isEmpty() ? in.getCount(2 * HashKeyTable.MAX_KEYS) : PackedLongs.readCount(in));
            accumulators.forEach(accumulator -> ((Restorable) accumulator).restore(in));
            touched.addEverything();
        }
    }

    /** Lets an accumulator of a measure read the window again. */
    WindowReadings readingsOf(Measure measure) {
        return new WindowReadings() {
            @Override
            public long nextBlock(long after) {
                return nextHeld(Math.max(after, expiredThrough));
            }

            @Override
            public GroupedValues between(long slide, long low, long high, Slice slice) {
                Block block = blocks.read(slide);
                slice.spend(WORK_PER_READ + (long) block.size());
                Vector values = evaluate(measure, block, slice);
                int[] groups = grouping.groupsOf(block, valueGroups(block, slice), 0);
                return select(measure, block, groups, values);
            }
        };
    }

    private long nextHeld(long after) {
        return after < enteredThrough ? blocks.nextBlock(after) : Long.MAX_VALUE;
    }

    private boolean digest(Slice slice) {
        for (Accumulator accumulator : accumulators) {
            if (!accumulator.digest(slice)) {
                return false;
            }
        }
        return true;
    }

    private void apply(long slide, int delta, Slice slice) {
        Block block = blocks.read(slide);
        List<Vector> valueGroups = valueGroups(block, slice);
        List<Vector> measured = new ArrayList<>();
        for (Measure measure : accumulatorsByMeasure.keySet()) {
            measured.add(evaluate(measure, block, slice));
        }
        int[] groups = grouping.groupsOf(block, valueGroups, delta);
        makeRoom(grouping.groupLimit());
        touched.addAll(groups, block.size());
        int index = 0;
        for (Map.Entry<Measure, List<Accumulator>> entry : accumulatorsByMeasure.entrySet()) {
            Vector values = measured.get(index++);
            countFailures(values, groups, delta, failuresOf(entry.getKey()));
            GroupedValues readings = select(entry.getKey(), block, groups, values);
            for (Accumulator accumulator : entry.getValue()) {
                if (delta > 0) {
                    long suddenBytes = accumulator.suddenBytes(readings);
                    if (suddenBytes > 0) {
                        beforeGrowth.accept(suddenBytes);
                    }
                    accumulator.add(slide, readings);
                } else {
                    accumulator.remove(slide, readings);
                }
            }
        }
        for (int part = 0; part < valueGroups.size(); part++) {
            countFailures(valueGroups.get(part), groups, delta, failuresByValueGroup.get(part));
        }
        slice.spend(WORK_PER_READ + (long) block.size() * accumulators.size());
    }

    private void makeRoom(int groupLimit) {
        if (groupLimit > groupCapacity) {
            int capacity = Math.max(groupLimit, groupCapacity + groupCapacity / 8);
            beforeGrowth.accept((capacity - groupCapacity) * bytesPerGroup());
            groupCapacity = capacity;
            touched.grow(groupCapacity);
            accumulators.forEach(accumulator -> accumulator.grow(groupCapacity));
        }
    }

    private long bytesPerGroup() {
        return GroupSet.BYTES_PER_GROUP
                + accumulators.stream().mapToLong(Accumulator::bytesPerGroup).sum();
    }

    /** Leaves the plain sort column undecoded, since most of its users need little of it. */
    private Vector evaluate(Measure measure, Block block, Slice slice) {
        boolean unfiltered = isUnfiltered(measure);
        if (unfiltered && (measure.value() == null || isSorted(measure))) {
            return NO_VALUES;
        }
        if (!unfiltered || !(measure.value() instanceof Expression.Input)) {
            slice.spend((long) WORK_PER_EXPRESSION * block.size());
        }
        return new Readings(blocks.schema(), block, blocks.keys()).measure(measure, plan.where());
    }

    private List<Vector> valueGroups(Block block, Slice slice) {
        List<Vector> values = new ArrayList<>();
        for (Expression value : plan.valueGroups()) {
            values.add(new Readings(blocks.schema(), block, blocks.keys())
                    .measure(new Measure(value, null), plan.where()));
            slice.spend((long) WORK_PER_VALUE_GROUP * block.size());
        }
        return values;
    }

    private void countFailures(Vector values, int[] groups, int delta, GroupFailures counts) {
        for (int i = 0; !values.allValues() && i < values.size(); i++) {
            Failure failure = values.failure(i);
            if (failure != null) {
                counts.add(groups[i], failure, delta);
                failuresChanged = true;
            }
        }
    }

    private Stream<GroupFailures> allFailures() {
        return Stream.concat(failuresByMeasure.values().stream(), failuresByValueGroup.stream());
    }

    private boolean isUnfiltered(Measure measure) {
        return measure.filter() == null && plan.where() == null;
    }

    private boolean isSorted(Measure measure) {
        return measure.value() instanceof Expression.Input input && input.index() == sortColumn;
    }

    /** Leaves out the readings that have no value. */
    private GroupedValues select(Measure measure, Block block, int[] groups, Vector values) {
        int size = block.size();
        boolean sorted = isSorted(measure);
        if (sorted && isUnfiltered(measure)) {
            return GroupedValues.ofSortColumn(block, sortColumn, groups);
        }
        if (values.isText()) {
            int[] rows = IntStream.range(0, size).filter(values::hasValue).toArray();
            return GroupedValues.ofTexts(
                    rows.length,
                    Arrays.stream(rows).map(row -> groups[row]).toArray(),
                    Arrays.stream(rows).mapToObj(row -> values.texts()[row]).toArray(String[]::new));
        }
        if (values.allValues()) {
            return new GroupedValues(size, groups, values.numbers(), sorted);
        }
        int[] keptGroups = new int[size];
        long[] keptValues = new long[size];
        int kept = 0;
        for (int i = 0; i < size; i++) {
            keptGroups[kept] = groups[i];
            keptValues[kept] = values.numbers()[i];
            kept += values.hasValue(i) ? 1 : 0;
        }
        return new GroupedValues(kept, keptGroups, keptValues, sorted);
    }
}
