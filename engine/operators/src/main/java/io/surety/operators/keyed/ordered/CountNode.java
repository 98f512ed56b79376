package io.surety.operators.keyed.ordered;

/** A node of a B-tree of (value, count) pairs that can be searched by rank. Nodes go when empty, and never merge. */
sealed interface CountNode permits CountBranch, CountLeaf {
    /** A node's upper half, whose values are all at least {@code lowest}. */
    record Half(CountNode node, long lowest, long total) {}

    /** Applies the changes in [from, to), whose values ascend. */
    void merge(Entries changes, int from, int to, CountLeaf.Scratch scratch);

    /** Appends the whole leaf that holds a rank, from 1, and returns the number of readings before that leaf. */
    long readLeafAt(long rank, Entries out, CountLeaf.Scratch scratch);

    boolean isOverfull();

    CountNode copy();

    long heapBytes();

    /** Gives up the upper half of the values. */
    Half split(CountLeaf.Scratch scratch);
}
