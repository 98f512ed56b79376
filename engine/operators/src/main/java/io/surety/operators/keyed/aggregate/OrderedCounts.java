package io.surety.operators.keyed.aggregate;

import io.surety.operators.Slice;
import io.surety.operators.keyed.ordered.GroupValues;
import io.surety.operators.keyed.ordered.QuantileBands;
import io.surety.query.plan.Quantile;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** How often each value occurs in each group, and the selected quantiles of that. */
public final class OrderedCounts implements Copyable {
    private static final int WORK_PER_READING = 2;
    private static final int WORK_PER_CHANGE = 25;
    private static final int FETCHED_GROUPS = 32;

    // A group's cells in `waiting`: a value and its count, for each direction.
    private static final int ENTERING = 0;
    private static final int EXPIRING = 2;
    private static final int STRIDE = 4;

    private final GroupValues values;
    private final int width;
    private final GroupSet deferred = new GroupSet();
    private final GroupSet modified = new GroupSet();
    private QuantileBands[] quantiles = new QuantileBands[0];
    // Each group's latest changes wait here. Repeats and cancelling pairs go no further, and the rest go in group
    // order.
    private long[] waiting = new long[0];
    private boolean[] stale = new boolean[0];
    private boolean[] hasAnswers = new boolean[0];
    private int nextToUpdate;
    private int[] pendingGroups = new int[0];
    private long[] pendingValues = new long[0];
    private int pendingFrom;
    private int pendingSize;
    private int pendingDirection;

    public OrderedCounts(long windowSeconds) {
        width = widthFor(windowSeconds);
        values = new GroupValues(width);
    }

    public static int bytesPerGroup(long windowSeconds, int quantileCount) {
        return bytesAtWidth(widthFor(windowSeconds), quantileCount);
    }

    /** Of chunks and bands. A longer window makes a band dearer to load, and its room matter less. */
    private static int widthFor(long windowSeconds) {
        return Math.clamp(
                2 * Long.highestOneBit((long) Math.sqrt((double) windowSeconds)), 16, GroupValues.LARGEST_CHUNK);
    }

    /** Before any readings, asks for a quantile. The function gives it for a group that is not empty. */
    public IntToLongFunction select(Quantile quantile) {
        QuantileBands bands = new QuantileBands(quantile, values, width);
        quantiles = Arrays.copyOf(quantiles, quantiles.length + 1);
        quantiles[quantiles.length - 1] = bands;
        return bands::answer;
    }

    @Override
    public void copyFrom(Copyable source) {
        OrderedCounts other = (OrderedCounts) source;
        waiting = other.waiting.clone();
        stale = other.stale.clone();
        hasAnswers = other.hasAnswers.clone();
        deferred.addEverything();
        modified.addEverything();
        values.copyFrom(other.values);
        for (int i = 0; i < quantiles.length; i++) {
            quantiles[i].copyFrom(other.quantiles[i]);
        }
    }

    @Override
    public void grow(int groupLimit) {
        waiting = Arrays.copyOf(waiting, Math.multiplyExact(groupLimit, STRIDE));
        stale = Arrays.copyOf(stale, groupLimit);
        hasAnswers = Arrays.copyOf(hasAnswers, groupLimit);
        deferred.grow(groupLimit);
        modified.grow(groupLimit);
        values.grow(groupLimit);
        for (QuantileBands bands : quantiles) {
            bands.grow(groupLimit);
        }
    }

    @Override
    public void add(long slide, GroupedValues readings) {
        enqueue(readings, ENTERING);
    }

    @Override
    public void remove(long slide, GroupedValues readings) {
        enqueue(readings, EXPIRING);
    }

    @Override
    public boolean digest(Slice slice) {
        for (; pendingFrom < pendingSize && !slice.isOver(); pendingFrom++) {
            int group = pendingGroups[pendingFrom];
            int at = group * STRIDE + pendingDirection;
            slice.spend(WORK_PER_READING);
            if (waiting[at + 1] != 0 && waiting[at] != pendingValues[pendingFrom]) {
                flush(group, slice);
            }
            if (values.isQueueFull(group)) {
                flush(group, slice);
                values.moveToTree(group, slice);
            }
            values.pass(group, pendingValues[pendingFrom], pendingDirection == ENTERING);
            waiting[at] = pendingValues[pendingFrom];
            waiting[at + 1]++;
        }
        return pendingFrom == pendingSize;
    }

    @Override
    public boolean catchUp(Slice slice) {
        for (; (nextToUpdate = deferred.next(nextToUpdate)) != GroupSet.END; nextToUpdate++) {
            if (slice.isOver()) {
                return false;
            }
            int group = nextToUpdate;
            for (int i = 0; group % FETCHED_GROUPS == 0 && i < quantiles.length; i++) {
                quantiles[i].fetch(group, FETCHED_GROUPS);
            }
            slice.spend(WORK_PER_READING);
            flush(group, slice);
            if (stale[group]) {
                update(group, slice);
            }
        }
        nextToUpdate = 0;
        deferred.clear();
        return true;
    }

    @Override
    public void findChanged(GroupSet touched, GroupSet changed) {
        changed.addAll(modified);
        modified.clear();
    }

    @Override
    public boolean isEmpty(int group) {
        return !hasAnswers[group];
    }

    @Override
    public int bytesPerGroup() {
        return bytesAtWidth(width, quantiles.length);
    }

    private static int bytesAtWidth(int width, int quantileCount) {
        return STRIDE * Long.BYTES
                + 2
                + GroupValues.bytesPerGroup(width)
                + QuantileBands.bytesPerGroup(width) * quantileCount;
    }

    @Override
    public long growingBytes() {
        return values.growingBytes()
                + deferred.heapBytes()
                + modified.heapBytes()
                + HeapSize.of(pendingGroups)
                + HeapSize.of(pendingValues);
    }

    private void enqueue(GroupedValues readings, int direction) {
        if (pendingFrom == pendingSize) {
            pendingFrom = 0;
            pendingSize = 0;
            pendingDirection = direction;
        } else if (direction != pendingDirection) {
            throw new IllegalStateException("a slide came before the last one was digested");
        }
        deferred.addAll(readings.groups(), readings.size());
        pendingGroups = IntArrays.grow(pendingGroups, pendingSize + readings.size(), pendingSize);
        pendingValues = LongArrays.grow(pendingValues, pendingSize + readings.size(), pendingSize);
        System.arraycopy(readings.groups(), 0, pendingGroups, pendingSize, readings.size());
        System.arraycopy(readings.values(), 0, pendingValues, pendingSize, readings.size());
        pendingSize += readings.size();
    }

    /** What enters goes first, so that no count is ever negative. */
    private void flush(int group, Slice slice) {
        int in = group * STRIDE + ENTERING;
        int out = group * STRIDE + EXPIRING;
        if (waiting[in] == waiting[out]) {
            change(group, waiting[in], waiting[in + 1] - waiting[out + 1], slice);
        } else {
            change(group, waiting[in], waiting[in + 1], slice);
            change(group, waiting[out], -waiting[out + 1], slice);
        }
        waiting[in + 1] = 0;
        waiting[out + 1] = 0;
    }

    private void change(int group, long value, long delta, Slice slice) {
        if (delta == 0) {
            return;
        }
        stale[group] = true;
        slice.spend((long) WORK_PER_CHANGE * quantiles.length);
        values.change(group, value, delta, slice);
        for (QuantileBands bands : quantiles) {
            bands.add(group, value, delta);
        }
    }

    private void update(int group, Slice slice) {
        boolean present = values.total(group) > 0;
        boolean changed = present != hasAnswers[group];
        for (int i = 0; present && i < quantiles.length; i++) {
            changed |= quantiles[i].update(group, slice);
        }
        if (changed) {
            modified.add(group);
        }
        hasAnswers[group] = present;
        stale[group] = false;
    }
}
