package io.surety.operators.keyed.aggregate;

import io.surety.storage.block.KeySet;

/** One slide's readings of a measure, searched by value. */
public interface SlideValues {
    /** A few values, sorted, which show how the rest are spread. */
    long[] sample();

    /** The readings with values in [low, high], in arrays of their own. */
    GroupedValues between(long low, long high);

    /** The group of each of those. */
    default KeySet groupsBetween(long low, long high) {
        return between(low, high).groupSet();
    }
}
