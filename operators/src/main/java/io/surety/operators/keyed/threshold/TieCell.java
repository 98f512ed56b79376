package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.Counts;
import io.surety.operators.keyed.aggregate.GroupedValues;
import java.util.Arrays;

/** One value that so many readings share that a count for each group is smaller than a list of them. */
final class TieCell extends Cell {
    private long[] counts;
    private long size;

    TieCell(long value, long[] counts, long size) {
        super(value, value);
        this.counts = counts;
        this.size = size;
    }

    @Override
    void add(GroupedValues readings, int from, int to, int groupLimit) {
        if (counts.length < groupLimit) {
            counts = Arrays.copyOf(counts, groupLimit);
        }
        Counts.tally(counts, readings.groups(), from, to, 1);
        size += to - from;
    }

    @Override
    void remove(GroupedValues readings, int from, int to) {
        Counts.tally(counts, readings.groups(), from, to, -1);
        size -= to - from;
    }

    @Override
    long cross(Move move, Sides sides) {
        int direction = move.direction();
        for (int group = 0; group < counts.length; group++) {
            if (counts[group] != 0) {
                sides.cross(group, direction * counts[group]);
            }
        }
        return counts.length;
    }

    @Override
    boolean isEmpty() {
        return size == 0;
    }

    @Override
    long memoryBytes() {
        return OVERHEAD_BYTES + (long) Long.BYTES * counts.length;
    }
}
