package io.surety.operators.keyed.ordered;

import io.surety.operators.Slice;
import java.util.Arrays;

/**
 * All of each group's values. A few thousand are cheaper to go through now and then than to keep in order, so they wait in a
 * queue. A group with more has a tree, until it is empty again. See journal/decisions/per-key-quantiles.md.
 */
public final class GroupValues {
    public static final int LARGEST_CHUNK = 64;

    private static final int MOST_QUEUED = 8_192;
    private static final int WORK_PER_SELECTION = 300;
    private static final int SELECTED_PER_WORK = 4;

    private final ValueQueues queues;
    private final CountTrees trees = new CountTrees();
    private final Selector selector = new Selector();
    private long[] totals = {};

    public GroupValues(int chunkSize) {
        queues = new ValueQueues(chunkSize);
    }

    public static int bytesPerGroup(int chunkSize) {
        return Long.BYTES + ValueQueues.bytesPerGroup(chunkSize) + CountTrees.BYTES_PER_GROUP;
    }

    public void copyFrom(GroupValues other) {
        queues.copyFrom(other.queues);
        trees.copyFrom(other.trees);
        totals = other.totals.clone();
    }

    public void grow(int groupLimit) {
        queues.grow(groupLimit);
        trees.grow(groupLimit);
        totals = Arrays.copyOf(totals, groupLimit);
    }

    public long growingBytes() {
        return queues.growingBytes() + trees.growingBytes() + selector.heapBytes();
    }

    public long total(int group) {
        return totals[group];
    }

    public boolean isQueueFull(int group) {
        // Groups that grow alike must not all move in one slide.
        return queues.size(group) >= MOST_QUEUED - group % (MOST_QUEUED / 4);
    }

    /** Takes each reading in its order. Its {@link #change} follows, perhaps netted with others. */
    public void pass(int group, long value, boolean entering) {
        if (trees.has(group)) {
            return;
        }
        if (entering) {
            queues.add(group, value);
        } else {
            queues.removeOldest(group);
        }
    }

    public void change(int group, long value, long delta, Slice slice) {
        totals[group] += delta;
        if (trees.has(group)) {
            trees.add(group, value, delta, slice);
        }
    }

    /** No change may be outstanding for this, nor for those that follow. */
    public void moveToTree(int group, Slice slice) {
        long[] values = readQueue(group);
        trees.plant(group);
        for (int i = 0; i < queues.size(group); i++) {
            trees.add(group, values[i], 1, slice);
        }
        queues.clear(group);
    }

    public void emptied(int group, Slice slice) {
        if (trees.has(group)) {
            trees.fell(group, slice);
        }
    }

    /**
     * Reads the value at a rank and about so many neighbours on each side, and returns the number of readings below them all.
     *
     * @param near a value that is probably close to that one
     */
    long readAround(int group, long rank, long near, int lower, int higher, Entries out, Slice slice) {
        if (trees.has(group)) {
            return trees.readAround(group, rank, near, Math.max(lower, higher), out, slice);
        }
        int size = queues.size(group);
        var _ = readQueue(group);
        slice.spend(WORK_PER_SELECTION + (long) size / SELECTED_PER_WORK);
        return selector.select(
                size, Math.max(0, (int) rank - 1 - lower), Math.min(size, (int) rank + higher), near, out);
    }

    private long[] readQueue(int group) {
        long[] values = selector.input(queues.size(group));
        queues.read(group, values);
        return values;
    }
}
