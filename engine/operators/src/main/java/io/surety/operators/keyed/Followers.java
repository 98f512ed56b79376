package io.surety.operators.keyed;

import io.surety.operators.Slice;
import io.surety.operators.expression.Vector;
import io.surety.operators.keyed.aggregate.Accumulator;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.query.plan.Measure;
import io.surety.query.plan.WindowAggregate;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.Tiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * A window's accumulators that take each group's readings in order. A delta is 1 for readings that enter, and -1 for those that
 * expire. It is 0 for those from before the window, which do both at once, and only for the kinds that look back.
 */
final class Followers {
    private static final int WORK_PER_READING = 2;

    private record Follower(WindowAggregate aggregate, Ordering ordering, Accumulator accumulator) {
        boolean wants(int delta) {
            return delta != 0 || aggregate.kind().looksBack();
        }

        void take(long slide, int delta, GroupedValues readings) {
            if (delta >= 0) {
                accumulator.add(slide, readings);
            }
            if (delta <= 0) {
                accumulator.remove(slide, readings);
            }
        }
    }

    private final BlockSource blocks;
    private final Measuring measuring;
    private final boolean groupsAreKeys;
    private final List<Follower> followers = new ArrayList<>();
    private final List<Ordering> orderings = new ArrayList<>();

    Followers(BlockSource blocks, Measuring measuring, boolean groupsAreKeys) {
        this.blocks = blocks;
        this.measuring = measuring;
        this.groupsAreKeys = groupsAreKeys;
    }

    void add(WindowAggregate aggregate, Accumulator accumulator) {
        followers.add(new Follower(aggregate, newOrdering(aggregate), accumulator));
    }

    /** Each pass over the blocks needs its own. */
    Ordering newOrdering(WindowAggregate aggregate) {
        WindowAggregate.Series series = Objects.requireNonNull(aggregate.series());
        orderings.add(new Ordering(blocks, groupsAreKeys, series.sequence()));
        return orderings.getLast();
    }

    boolean isEmpty() {
        return followers.isEmpty();
    }

    void feed(long slide, Tiles tile, int[] groups, int delta, Slice slice, BiConsumer<Measure, Vector> onMeasured) {
        for (Follower follower : followers) {
            if (follower.wants(delta)) {
                Vector values = measuring.evaluate(follower.aggregate.measure(), tile, slice);
                onMeasured.accept(follower.aggregate.measure(), values);
                follower.ordering.take(tile, groups, values, readings -> follower.take(slide, delta, readings));
                slice.spend((long) WORK_PER_READING * tile.size());
            }
        }
    }

    void endSlide(long slide, int delta, Slice slice) {
        for (Follower follower : followers) {
            if (follower.wants(delta)) {
                follower.ordering.endSlide(slice, readings -> follower.take(slide, delta, readings));
            }
        }
    }

    long heapBytes() {
        return isEmpty() ? 0 : orderings.stream().mapToLong(Ordering::heapBytes).sum();
    }
}
