package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.Slice;
import io.surety.operators.keyed.aggregate.WindowReadings;

/** Reads whole blocks, as one must where they are not sorted by value. */
record FullScans(WindowReadings window) implements WindowReadings {
    @Override
    public long nextBlock(long after) {
        return window.nextBlock(after);
    }

    @Override
    public GroupedValues between(long slide, long low, long high, Slice slice) {
        return window.between(slide, Long.MIN_VALUE, Long.MAX_VALUE, slice);
    }
}
