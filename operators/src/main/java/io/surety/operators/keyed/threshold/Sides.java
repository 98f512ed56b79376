package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.Counts;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.query.plan.Quantile;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * How many of each group's readings lie on either side of a pivot, and so whether its quantile is above the pivot. A
 * reading costs one addition; verdicts are reached afterwards, once for all of a result's readings.
 */
final class Sides {
    private static final long BILLION = 1_000_000_000;

    private static final long MOST_IN_HALF = 0xFFFF_FFFFL;
    private static final int SWEPT_GROUPS = 512;
    private static final byte EMPTY = 0;
    private static final byte AT_MOST = 1;
    private static final byte ABOVE = 2;

    private final Quantile quantile;
    private final GroupSet crossed = new GroupSet();
    // Readings reach their groups at random, so the counts should fit the cache. Until the window is too large for
    // that, these are one array, with a group's two counts in the halves of one number.
    private long[] atMost = {};
    private long[] above = atMost;
    private int aboveShift = Integer.SIZE;
    private long atMostMask = MOST_IN_HALF;
    private byte[] verdicts = {};
    private long readingCount;

    Sides(Quantile quantile) {
        this.quantile = quantile;
    }

    void grow(int groupLimit) {
        atMost = Arrays.copyOf(atMost, groupLimit);
        above = aboveShift > 0 ? atMost : Arrays.copyOf(above, groupLimit);
        verdicts = Arrays.copyOf(verdicts, groupLimit);
        crossed.grow(groupLimit);
    }

    int groupLimit() {
        return verdicts.length;
    }

    int bytesPerGroup() {
        return (aboveShift > 0 ? 1 : 2) * Long.BYTES + 1 + GroupSet.BYTES_PER_GROUP;
    }

    long readingCount() {
        return readingCount;
    }

    boolean isEmpty(int group) {
        return verdicts[group] == EMPTY;
    }

    boolean isAbove(int group) {
        return verdicts[group] == ABOVE;
    }

    void count(GroupedValues readings, long pivot, int delta) {
        setReadingCount(readingCount + (long) delta * readings.size());
        int[] groups = readings.groups();
        crossed.addAll(groups, readings.size());
        long aboveDelta = (long) delta << aboveShift;
        if (readings.sorted()) {
            int split = readings.firstAbove(pivot);
            Counts.tally(atMost, groups, 0, split, delta);
            Counts.tally(above, groups, split, readings.size(), aboveDelta);
        } else {
            long[] values = readings.values();
            for (int i = 0; i < readings.size(); i++) {
                boolean isAbove = values[i] > pivot;
                (isAbove ? above : atMost)[groups[i]] += isAbove ? aboveDelta : delta;
            }
        }
    }

    private void setReadingCount(long count) {
        readingCount = count;
        if (count > MOST_IN_HALF && aboveShift > 0) {
            long[] lower = countsOf(this::atMost);
            above = countsOf(this::above);
            atMost = lower;
            aboveShift = 0;
            atMostMask = -1;
        }
    }

    private long[] countsOf(IntToLongFunction side) {
        return IntStream.range(0, groupLimit()).mapToLong(side).toArray();
    }

    private long atMost(int group) {
        return atMost[group] & atMostMask;
    }

    private long above(int group) {
        return above[group] >>> aboveShift;
    }

    /** Notes that the pivot rose past {@code readings} of a group, or fell past them if that is negative. */
    void cross(int group, long readings) {
        atMost[group] += readings;
        above[group] -= readings << aboveShift;
        crossed.add(group);
    }

    void cross(GroupedValues readings, Move move) {
        int[] groups = readings.groups();
        long low = move.low();
        long high = move.high();
        int direction = move.direction();
        crossed.addEverything();
        if (readings.sorted()) {
            int from = readings.firstAbove(low - 1);
            int to = readings.firstAbove(high);
            Counts.tally(atMost, groups, from, to, direction);
            Counts.tally(above, groups, from, to, (long) -direction << aboveShift);
            return;
        }
        long[] values = readings.values();
        for (int i = 0; i < readings.size(); i++) {
            if (values[i] >= low && values[i] <= high) {
                cross(groups[i], direction);
            }
        }
    }

    /** Brings the verdicts of the touched and crossed groups up to date, and adds those that change. */
    void judge(GroupSet touched, GroupSet changed) {
        crossed.addAll(touched);
        if (crossed.size() == groupLimit() && readingCount < Long.MAX_VALUE / BILLION) {
            for (int from = 0; from < verdicts.length; from += SWEPT_GROUPS) {
                sweep(from, Math.min(verdicts.length, from + SWEPT_GROUPS), changed);
            }
        } else {
            for (int i = 0; i < crossed.size(); i++) {
                judge(crossed.get(i), changed);
            }
        }
        crossed.clear();
    }

    private void judge(int group, GroupSet changed) {
        long total = atMost(group) + above(group);
        byte verdict = total == 0 ? EMPTY : atMost(group) < quantile.rank(total) ? ABOVE : AT_MOST;
        if (verdict != verdicts[group]) {
            verdicts[group] = verdict;
            changed.add(group);
        }
    }

    /** Few verdicts change, so a loop with no division or branch, which the compiler vectorises, first looks for any. */
    private void sweep(int from, int to, GroupSet changed) {
        long share = quantile.billionths();
        long differences = 0;
        for (int group = from; group < to; group++) {
            differences |= quickVerdict(atMost(group), above(group), share) ^ verdicts[group];
        }
        for (int group = from; differences != 0 && group < to; group++) {
            if (quickVerdict(atMost(group), above(group), share) != verdicts[group]) {
                judge(group, changed);
            }
        }
    }

    /** Right while a billion times the readings fits a long. */
    private static long quickVerdict(long low, long high, long share) {
        long total = low + high;
        long present = -total >>> 63;
        // The least reading has rank 1, even for the quantile 0.
        long slack = (share - 1) >>> 63;
        return present + (present & (low * BILLION - total * share - slack) >>> 63);
    }

    void write(ByteWriter out) {
        PackedLongs.write(out.putVarint(readingCount), countsOf(this::atMost), 0, groupLimit());
        PackedLongs.write(out, countsOf(this::above), 0, groupLimit());
    }

    void restore(ByteReader in) {
        setReadingCount(in.getVarint());
        long[] higher = new long[groupLimit()];
        PackedLongs.read(in, atMost, 0, groupLimit());
        PackedLongs.read(in, higher, 0, groupLimit());
        Arrays.setAll(above, group -> above[group] + (higher[group] << aboveShift));
    }
}
