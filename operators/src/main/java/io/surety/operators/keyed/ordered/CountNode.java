package io.surety.operators.keyed.ordered;

import io.surety.protocol.bytes.ByteWriter;

/** A node of a B-tree of (value, count) pairs that can be searched by rank. Nodes go when empty, and never merge. */
sealed interface CountNode permits CountBranch, CountLeaf {
    /** A node's upper half, whose values are all at least {@code lowest}. */
    record Half(CountNode node, long lowest, long total) {}

    void add(long value, long delta, ByteWriter scratch);

    /** The value at a rank, from 1. */
    long valueAtRank(long rank);

    boolean isOverfull();

    /** Gives up the upper half of the values. */
    Half split(ByteWriter scratch);
}
