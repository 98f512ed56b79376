package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.Counts;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import java.util.Arrays;

/** How many of each group's readings lie on either side of a pivot. */
final class Sides {
    private final GroupSet touched;
    private long[] atMost = new long[0];
    private long[] above = new long[0];

    /** @param touched told of the groups whose readings change sides */
    Sides(GroupSet touched) {
        this.touched = touched;
    }

    void grow(int groupLimit) {
        atMost = Arrays.copyOf(atMost, groupLimit);
        above = Arrays.copyOf(above, groupLimit);
    }

    int groupLimit() {
        return atMost.length;
    }

    long atMost(int group) {
        return atMost[group];
    }

    long total(int group) {
        return atMost[group] + above[group];
    }

    void count(GroupedValues readings, long pivot, int delta) {
        int[] groups = readings.groups();
        if (readings.sorted()) {
            int split = readings.firstAbove(pivot);
            Counts.tally(atMost, groups, 0, split, delta);
            Counts.tally(above, groups, split, readings.size(), delta);
            return;
        }
        long[] values = readings.values();
        for (int i = 0; i < readings.size(); i++) {
            long[] side = values[i] <= pivot ? atMost : above;
            side[groups[i]] += delta;
        }
    }

    /** Notes that the pivot rose past {@code readings} of a group, or fell past them if that is negative. */
    void cross(int group, long readings) {
        atMost[group] += readings;
        above[group] -= readings;
        touched.add(group);
    }

    void cross(GroupedValues readings, Move move) {
        int[] groups = readings.groups();
        long[] values = readings.values();
        long low = move.low();
        long high = move.high();
        int direction = move.direction();
        for (int i = 0; i < readings.size(); i++) {
            if (values[i] >= low && values[i] <= high) {
                cross(groups[i], direction);
            }
        }
    }
}
