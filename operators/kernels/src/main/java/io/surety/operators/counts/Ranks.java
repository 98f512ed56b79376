package io.surety.operators.counts;

/** Readings that can be searched by rank and by value. */
public interface Ranks {
    /** The value at a rank, from 1. */
    long valueAtRank(long rank);

    long countAtMost(long value);

    default long countBelow(long value) {
        return value == Long.MIN_VALUE ? 0 : countAtMost(value - 1);
    }
}
