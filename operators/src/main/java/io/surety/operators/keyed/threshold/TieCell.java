package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.Counters;
import io.surety.operators.keyed.aggregate.GroupedValues;

/** One value that so many readings share that a count for each group is smaller than a list of them. */
final class TieCell extends Cell {
    private final Counters counts;
    private long size;

    TieCell(long value, Counters counts, long size) {
        super(value, value);
        this.counts = counts;
        this.size = size;
    }

    @Override
    void add(GroupedValues readings, int from, int to, int groupLimit) {
        counts.grow(groupLimit);
        counts.tally(readings.groups(), from, to, 1);
        size += to - from;
    }

    @Override
    void remove(GroupedValues readings, int from, int to) {
        counts.tally(readings.groups(), from, to, -1);
        size -= to - from;
    }

    @Override
    long cross(Move move, Sides sides) {
        int direction = move.direction();
        for (int group = 0; group < counts.size(); group++) {
            if (counts.get(group) != 0) {
                sides.cross(group, direction * counts.get(group));
            }
        }
        return counts.size();
    }

    @Override
    boolean isEmpty() {
        return size == 0;
    }

    @Override
    long memoryBytes() {
        return OVERHEAD_BYTES + counts.memoryBytes();
    }
}
