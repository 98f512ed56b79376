package io.surety.operators.keyed;

import io.surety.operators.Slice;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Vector;
import io.surety.operators.keyed.aggregate.Accumulator;
import io.surety.operators.keyed.aggregate.Bookmark;
import io.surety.operators.keyed.aggregate.Copyable;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.Restorable;
import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.operators.keyed.aggregate.WindowReadings.Feeding;
import io.surety.operators.keyed.aggregate.WindowReadings.Tap;
import io.surety.operators.keyed.group.Grouping;
import io.surety.operators.stage.GroupFailures;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Schedule;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregation;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.HashKeyTable;
import io.surety.storage.block.Tiles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Slides a window over the blocks, and hands the readings that enter and expire to accumulators. Each stretch of a block
 * is read before anything changes, so a read that throws leaves everything as it was.
 */
final class BlockWindow {
    /** Fetching any part of a block costs about as much as counting this many readings. */
    private static final int WORK_PER_READ = 1500;

    private static final class Takers {
        final List<Accumulator> accumulators = new ArrayList<>();

        /** Those who tap one measure share an index, so one will do. */
        @Nullable
        Tap tap;

        @Nullable
        Feeding feeding;
    }

    private final WindowAggregation plan;
    private final Schedule schedule;
    private final long lookBackSeconds;
    private final BlockSource blocks;
    private final long origin;
    private final Grouping grouping;
    private final Measuring measuring;
    private final GroupSet touched;
    private final LongConsumer beforeGrowth;
    private final Map<Measure, Takers> takersByMeasure = new LinkedHashMap<>();
    private final List<Accumulator> accumulators = new ArrayList<>();
    private final Followers followers;
    private final Map<Measure, GroupFailures> failuresByMeasure = new LinkedHashMap<>();
    private final List<GroupFailures> failuresByValueGroup;
    private boolean failuresChanged;
    // The accumulators hold what lies between these. If that is anything, it ends with a block.
    private Bookmark expired;
    private Bookmark entered;
    /** Those who look back have had the blocks up to here, whether or not they entered. */
    private Bookmark seen;

    private long readingsOfSlide;
    private long readingsOfLastSlide;
    private int groupCapacity;

    /**
     * @param touched told of the groups whose readings enter or expire
     * @param beforeGrowth told of the bytes that room for more groups is about to take
     */
    BlockWindow(
            WindowAggregation plan,
            Schedule schedule,
            BlockSource blocks,
            long origin,
            Grouping grouping,
            GroupSet touched,
            LongConsumer beforeGrowth) {
        this.beforeGrowth = beforeGrowth;
        this.plan = plan;
        this.schedule = schedule;
        this.blocks = blocks;
        this.origin = origin;
        this.grouping = grouping;
        this.touched = touched;
        measuring = new Measuring(plan, blocks);
        followers = new Followers(blocks, measuring, grouping.isStable());
        failuresByValueGroup =
                plan.valueGroups().stream().map(_ -> new GroupFailures()).toList();
        expired = Bookmark.after(origin);
        entered = expired;
        seen = expired;
        lookBackSeconds = plan.lookBackSeconds();
    }

    void register(Measure measure, Accumulator accumulator) {
        takersOf(measure).accumulators.add(accumulator);
        accumulators.add(accumulator);
        var _ = failuresOf(measure);
    }

    /** For an aggregate that follows the order of readings. */
    void follow(WindowAggregate aggregate, Accumulator accumulator) {
        followers.add(aggregate, accumulator);
        accumulators.add(accumulator);
    }

    private Takers takersOf(Measure measure) {
        return takersByMeasure.computeIfAbsent(measure, _ -> new Takers());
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

    LongConsumer beforeGrowth() {
        return beforeGrowth;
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
                + followers.heapBytes()
                + allFailures().mapToLong(GroupFailures::heapBytes).sum()
                + touched.heapBytes()
                + accumulators.stream()
                        .mapToLong(each -> each.heapBytes(groupCapacity))
                        .sum();
    }

    boolean isEmpty() {
        return entered.equals(expired);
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

    /** The window that ends at {@code end} holds the slides past this one. */
    long startOf(long end) {
        return schedule.startOf(end, plan.windowSeconds());
    }

    /** The first closed slide with readings that is still to enter the window that ends at {@code end} or a later one, or that they look back to. */
    long nextToEnter(long end) {
        return blocks.nextBlock(Math.max(origin, Math.max(entered.through(), startOf(end)) - lookBackSeconds));
    }

    /** Works towards the window that ends at {@code end}, and says whether it holds all of it that has closed. */
    boolean slideTo(long end, Slice slice) {
        long start = startOf(end);
        while (digest(slice)) {
            long oldest =
                    expired.through() < start && !entered.isPartway() ? nextHeld(expired.through()) : Long.MAX_VALUE;
            if (oldest <= start) {
                if (slice.isOver()) {
                    return false;
                }
                expired = apply(oldest, expired, -1, slice);
                continue;
            }
            if (!entered.isPartway()) {
                if (lookBackSeconds > 0 && !lookBackFrom(start, slice)) {
                    return false;
                }
                expired = expired.atLeast(start);
                entered = entered.atLeast(start);
            }
            long next = entered.through() < end ? blocks.nextBlock(entered.through()) : Long.MAX_VALUE;
            if (next > end || slice.isOver()) {
                return next > end;
            }
            entered = apply(next, entered, 1, slice);
            seen = entered;
        }
        return false;
    }

    /** Works through the blocks just before a window that were never in one, and says whether that is done. */
    private boolean lookBackFrom(long start, Slice slice) {
        seen = seen.isPartway() ? seen : seen.atLeast(start - lookBackSeconds);
        while (seen.through() < start) {
            long slide = blocks.nextBlock(seen.through());
            if (slide > start || slice.isOver()) {
                return slide > start;
            }
            seen = readStretch(slide, seen, slice, tile -> {
                var _ = grouping.groupsOf(tile, List.of(), 1);
                int[] groups = grouping.groupsOf(tile, List.of(), -1);
                makeRoom(grouping.groupLimit());
                // A reading that fails does so only in the windows that hold it.
                followers.feed(slide, tile, Measuring.orKeys(groups, tile), 0, slice, (_, _) -> {});
            });
            if (!seen.isPartway()) {
                followers.endSlide(slide, 0, slice);
            }
            touched.addEverything();
        }
        return true;
    }

    /** Whether blocks from before the window that ends at {@code end} are still to expire. */
    boolean holdsOlderBlocks(long end) {
        return !isEmpty() && expired.through() < startOf(end);
    }

    /** Whether a checkpoint now would lead to the window that ends at {@code end}, or a later one. */
    boolean canWrite(long end) {
        return grouping.isStable() && canCopy(end) && accumulators.stream().allMatch(Restorable.class::isInstance);
    }

    /** The same for a copy. */
    boolean canCopy(long end) {
        return isBetweenSlides()
                && entered.through() <= end
                && expired.through() <= Math.max(origin, startOf(end))
                && !isEmpty()
                && failure() == null
                && accumulators.stream().allMatch(Copyable.class::isInstance);
    }

    /** This one must be new. */
    void copyFrom(BlockWindow other) {
        expired = other.expired;
        entered = other.entered;
        seen = entered;
        grouping.copyFrom(other.grouping);
        makeRoom(other.groupCapacity);
        for (int index = 0; index < accumulators.size(); index++) {
            ((Copyable) accumulators.get(index)).copyFrom((Copyable) other.accumulators.get(index));
        }
        touched.addEverything();
    }

    void write(ByteWriter out) {
        out.putSigned(expired.through()).putSigned(entered.through()).putVarint(groupCapacity);
        accumulators.forEach(accumulator -> ((Restorable) accumulator).write(out));
    }

    /** Starts from a checkpoint, unless loading the window that ends at {@code end} afresh reads fewer blocks. */
    void restore(ByteReader in, long end) {
        long savedExpired = in.getSigned();
        long savedEntered = in.getSigned();
        long start = startOf(end);
        if (start - savedExpired < savedEntered - start) {
            expired = Bookmark.after(savedExpired);
            entered = Bookmark.after(savedEntered);
            seen = entered;
            makeRoom(accumulators.isEmpty() ? in.getCount(2 * HashKeyTable.MAX_KEYS) : PackedLongs.readCount(in));
            accumulators.forEach(accumulator -> ((Restorable) accumulator).restore(in));
            touched.addEverything();
        }
    }

    /** Lets an accumulator of a measure read the window again. */
    WindowReadings readingsOf(Measure measure) {
        return new Rereading(measure, null);
    }

    /** The same for one that follows the order of readings. */
    WindowReadings readingsInOrderOf(WindowAggregate aggregate) {
        return new Rereading(aggregate.measure(), followers.newOrdering(aggregate));
    }

    private final class Rereading implements WindowReadings {
        private final Measure measure;
        private final @Nullable Ordering ordering;

        Rereading(Measure measure, @Nullable Ordering ordering) {
            this.ordering = ordering;
            this.measure = measure;
        }

        @Override
        public void tap(Tap tap) {
            takersOf(measure).tap = tap;
        }

        @Override
        public long after() {
            return expired.through();
        }

        @Override
        public long through() {
            return entered.through();
        }

        @Override
        public boolean isBetweenSlides() {
            return BlockWindow.this.isBetweenSlides();
        }

        @Override
        public int idLimit() {
            return blocks.keys().idLimit();
        }

        @Override
        public long nextBlock(long after) {
            return nextHeld(Math.max(after, after()));
        }

        @Override
        public Bookmark read(long slide, Bookmark from, Slice slice, Consumer<GroupedValues> sink) {
            Bookmark next = readStretch(slide, from, slice, tile -> {
                int[] groups = grouping.groupsOf(tile, measuring.valueGroups(tile, slice), 0);
                if (ordering == null) {
                    sink.accept(measuring.read(measure, tile, groups, slice));
                } else {
                    ordering.take(tile, Measuring.orKeys(groups, tile), measuring.evaluate(measure, tile, slice), sink);
                }
            });
            if (ordering != null && !next.isPartway()) {
                ordering.endSlide(slice, sink);
            }
            return next;
        }

        @Override
        public Bookmark readByKey(long slide, Bookmark from, Slice slice, Consumer<GroupedValues> sink) {
            return readStretch(slide, from, slice, tile -> sink.accept(measuring.read(measure, tile, null, slice)));
        }

        @Override
        public void toGroups(int[] ids, int count) {
            grouping.toGroups(ids, count);
        }
    }

    private boolean isBetweenSlides() {
        return !expired.isPartway() && !entered.isPartway();
    }

    private Bookmark readStretch(long slide, Bookmark from, Slice slice, Consumer<Tiles> sink) {
        Tiles tiles = blocks.readTiles(slide, from.tile(), from.tile() + Bookmark.STRETCH_TILES);
        slice.spend(WORK_PER_READ);
        while (tiles.next()) {
            sink.accept(tiles);
            slice.spend(tiles.size());
        }
        return from.next(slide, blocks.keys().idLimit());
    }

    private long nextHeld(long after) {
        return after < entered.through() ? blocks.nextBlock(after) : Long.MAX_VALUE;
    }

    private boolean digest(Slice slice) {
        for (Accumulator accumulator : accumulators) {
            if (!accumulator.digest(slice)) {
                return false;
            }
        }
        return true;
    }

    private Bookmark apply(long slide, Bookmark from, int delta, Slice slice) {
        touched.expect(readingsOfLastSlide);
        for (Takers takers : takersByMeasure.values()) {
            takers.feeding = delta > 0 && takers.tap != null ? takers.tap.begin(slide, from, slice) : null;
        }
        Bookmark next = readStretch(slide, from, slice, tile -> apply(slide, tile, delta, slice));
        for (Takers takers : takersByMeasure.values()) {
            if (takers.feeding != null) {
                takers.feeding.finish(next);
            }
        }
        if (!next.isPartway()) {
            followers.endSlide(slide, delta, slice);
            readingsOfLastSlide = readingsOfSlide;
            readingsOfSlide = 0;
        }
        return next;
    }

    private void apply(long slide, Tiles tile, int delta, Slice slice) {
        List<Vector> valueGroups = measuring.valueGroups(tile, slice);
        int[] groups = grouping.groupsOf(tile, valueGroups, delta);
        makeRoom(grouping.groupLimit());
        readingsOfSlide += tile.size();
        if (!touched.hasEverything()) {
            touched.addAll(Measuring.orKeys(groups, tile), tile.size());
        }
        for (Map.Entry<Measure, Takers> entry : takersByMeasure.entrySet()) {
            Feeding feeding = entry.getValue().feeding;
            GroupedValues readings = measuring.plain(entry.getKey(), tile, groups);
            GroupedValues byKey = readings;
            if (readings == null) {
                Vector values = measuring.evaluate(entry.getKey(), tile, slice);
                if (!values.allValues()) {
                    countFailures(values, Measuring.orKeys(groups, tile), delta, failuresOf(entry.getKey()));
                }
                readings = measuring.select(tile, groups, values);
                byKey = groups == null || feeding == null ? readings : measuring.select(tile, null, values);
            }
            if (feeding != null) {
                feeding.accept(byKey);
            }
            for (Accumulator accumulator : entry.getValue().accumulators) {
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
        if (!followers.isEmpty()) {
            int[] ofRows = Measuring.orKeys(groups, tile);
            followers.feed(
                    slide,
                    tile,
                    ofRows,
                    delta,
                    slice,
                    (measure, values) -> countFailures(values, ofRows, delta, failuresOf(measure)));
        }
        for (int part = 0; part < valueGroups.size(); part++) {
            countFailures(valueGroups.get(part), Measuring.orKeys(groups, tile), delta, failuresByValueGroup.get(part));
        }
        slice.spend((long) tile.size() * (accumulators.size() - 1));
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
        return accumulators.stream().mapToLong(Accumulator::bytesPerGroup).sum();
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
}
