package io.surety.operators.keyed;

import io.surety.operators.Slice;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Readings;
import io.surety.operators.expression.Vector;
import io.surety.operators.keyed.aggregate.Accumulator;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.Restorable;
import io.surety.operators.keyed.aggregate.SlideValues;
import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.operators.keyed.group.Grouping;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import io.surety.query.plan.WindowAggregation;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.HashKeyTable;
import io.surety.storage.block.KeySet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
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

    /** A search of a stored column passes over this many readings in the time that counting one takes. */
    private static final int SEARCHED_PER_WORK = 16;

    private static final int NO_COLUMN = -1;
    private static final Vector NO_VALUES = Vector.of(new long[0], 0);

    private final WindowAggregation plan;
    private final BlockSource blocks;
    private final long origin;
    private final Grouping grouping;
    private final GroupSet touched;
    private final LongConsumer beforeGrowth;
    private final List<Integer> valueColumns;
    private final Map<Measure, List<Accumulator>> accumulatorsByMeasure = new LinkedHashMap<>();
    private final List<Accumulator> accumulators = new ArrayList<>();
    private final Map<Failure, Long> newestFailures = new EnumMap<>(Failure.class);
    // The accumulators hold the blocks in (expiredThrough, enteredThrough]. If there are any, the last is at the end.
    private long expiredThrough;
    private long enteredThrough;
    private int groupCapacity;
    private int lastRows;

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
        valueColumns = blocks.schema().valueColumns();
        expiredThrough = origin;
        enteredThrough = origin;
    }

    void register(Measure measure, Accumulator accumulator) {
        accumulatorsByMeasure.computeIfAbsent(measure, _ -> new ArrayList<>()).add(accumulator);
        accumulators.add(accumulator);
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
        for (Map.Entry<Failure, Long> newest : newestFailures.entrySet()) {
            if (newest.getValue() > expiredThrough) {
                return newest.getKey();
            }
        }
        return null;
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
        return grouping.isByKeyId()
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
        int column = columnOf(measure);
        return new WindowReadings() {
            @Override
            public long nextBlock(long after) {
                return nextHeld(Math.max(after, expiredThrough));
            }

            @Override
            public long newestSlide() {
                return enteredThrough;
            }

            @Override
            public GroupedValues read(long slide, Slice slice) {
                return reread(measure, blocks.read(slide), slice);
            }

            @Override
            public SlideValues search(long slide, Slice slice) {
                Block block = column == NO_COLUMN ? blocks.read(slide) : blocks.peek(slide);
                lastRows = block.size();
                if (column == NO_COLUMN) {
                    return reread(measure, block, slice).between(Long.MIN_VALUE, Long.MAX_VALUE);
                }
                slice.spend(WORK_PER_READ + block.size() / SEARCHED_PER_WORK);
                return isWholeColumn(measure)
                        ? new GroupedValues.OfColumn(block, column)
                        : new Picking(block, column, part -> reread(measure, part, slice));
            }

            @Override
            public long lastSearchWork() {
                return column == NO_COLUMN ? lastRows : lastRows / SEARCHED_PER_WORK;
            }
        };
    }

    /** Searches a stored column, and filters and groups only the readings that it finds. */
    private record Picking(Block block, int column, Function<Block, GroupedValues> measure) implements SlideValues {
        @Override
        public long[] sample() {
            return block.sample(column);
        }

        @Override
        public GroupedValues between(long low, long high) {
            return measure.apply(block.between(column, low, high)).between(low, high);
        }
    }

    private GroupedValues reread(Measure measure, Block block, Slice slice) {
        slice.spend(WORK_PER_READ + (long) block.size());
        Vector values = evaluate(measure, block, slice);
        return select(measure, block, groupsOf(block, valueGroups(block, slice), 0), values);
    }

    /** Null where they are the key ids, which most accumulators need not decode. */
    private int @Nullable [] groupsOf(Block block, List<Vector> valueGroups, int delta) {
        return grouping.isByKeyId() ? null : grouping.groupsOf(block, valueGroups, delta);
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
        lastRows = block.size();
        List<Vector> valueGroups = valueGroups(block, slice);
        List<Vector> measured = new ArrayList<>();
        for (Measure measure : accumulatorsByMeasure.keySet()) {
            measured.add(evaluate(measure, block, slice));
        }
        int[] groups = groupsOf(block, valueGroups, delta);
        makeRoom(grouping.groupLimit());
        touched.addAll(groups == null ? block.keys() : KeySet.of(groups, block.size()));
        int index = 0;
        for (Map.Entry<Measure, List<Accumulator>> entry : accumulatorsByMeasure.entrySet()) {
            GroupedValues readings = select(entry.getKey(), block, groups, measured.get(index++));
            for (Accumulator accumulator : entry.getValue()) {
                if (delta > 0) {
                    accumulator.add(slide, readings);
                } else {
                    accumulator.remove(slide, readings);
                }
            }
        }
        if (delta > 0) {
            measured.forEach(values -> noteFailures(slide, values));
            valueGroups.forEach(values -> noteFailures(slide, values));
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

    /** Leaves a stored column undecoded, since most of its users need little of it. */
    private Vector evaluate(Measure measure, Block block, Slice slice) {
        boolean unfiltered = isUnfiltered(measure);
        if (unfiltered && (measure.value() == null || columnOf(measure) != NO_COLUMN)) {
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

    private void noteFailures(long slide, Vector values) {
        for (int i = 0; !values.allValues() && i < values.size(); i++) {
            Failure failure = values.failure(i);
            if (failure != null) {
                newestFailures.put(failure, slide);
            }
        }
    }

    private boolean isUnfiltered(Measure measure) {
        return measure.filter() == null && plan.where() == null;
    }

    /** The value column that a measure is, if it is one. */
    private int columnOf(Measure measure) {
        return measure.value() instanceof Expression.Input input && valueColumns.contains(input.index())
                ? input.index()
                : NO_COLUMN;
    }

    private boolean isWholeColumn(Measure measure) {
        return grouping.isByKeyId() && isUnfiltered(measure) && columnOf(measure) != NO_COLUMN;
    }

    /** Leaves out the readings that have no value. */
    private GroupedValues select(Measure measure, Block block, int @Nullable [] ownGroups, Vector values) {
        int size = block.size();
        int column = columnOf(measure);
        if (isWholeColumn(measure)) {
            return new GroupedValues.OfColumn(block, column);
        }
        int[] groups = ownGroups == null ? block.keyIds() : ownGroups;
        if (isUnfiltered(measure) && column != NO_COLUMN) {
            return new GroupedValues.OfArrays(size, groups, block.column(column));
        }
        if (values.isText()) {
            int[] rows = IntStream.range(0, size).filter(values::hasValue).toArray();
            return new GroupedValues.OfArrays(
                    rows.length,
                    Arrays.stream(rows).map(row -> groups[row]).toArray(),
                    new long[0],
                    Arrays.stream(rows).mapToObj(row -> values.texts()[row]).toArray(String[]::new));
        }
        if (values.allValues()) {
            return new GroupedValues.OfArrays(size, groups, values.numbers());
        }
        int[] keptGroups = new int[size];
        long[] keptValues = new long[size];
        int kept = 0;
        for (int i = 0; i < size; i++) {
            keptGroups[kept] = groups[i];
            keptValues[kept] = values.numbers()[i];
            kept += values.hasValue(i) ? 1 : 0;
        }
        return new GroupedValues.OfArrays(kept, keptGroups, keptValues);
    }
}
