package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.GroupedValues;

/** The window's readings with values in [low, high]. */
abstract sealed class Cell permits PostingCell, TieCell {
    static final int OVERHEAD_BYTES = 80;

    final long low;
    final long high;

    Cell(long low, long high) {
        this.low = low;
        this.high = high;
    }

    boolean covers(long value) {
        return value >= low && value <= high;
    }

    /** Adds readings[from, to), which lie in this cell. */
    abstract void add(GroupedValues readings, int from, int to, int groupLimit);

    /** Removes readings[from, to), which lie in this cell and in its oldest slide. */
    abstract void remove(GroupedValues readings, int from, int to);

    /** Moves the readings that the pivot passes to their new side, and returns the work. */
    abstract long cross(Move move, Sides sides);

    abstract boolean isEmpty();

    abstract long memoryBytes();
}
