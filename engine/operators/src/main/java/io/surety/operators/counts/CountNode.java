package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The counts of 2^bits neighbouring values within a bucket, addressed by their offsets in that bucket. A node takes
 * the form that suits how many of them occur, so memory follows the distinct values, up and down.
 */
abstract sealed class CountNode permits SortedLeaf, DenseLeaf, PlaneLeaf, CountBranch {
    /** A branch's children are at least this wide, and a checkpoint's leaves at most. */
    static final int PAGE_BITS = 12;

    private static final int WIDEST_DENSE_BITS = 16;
    private static final int MAX_SORTED_PAIRS = 256;

    static final int OBJECT_BYTES = 56;

    /** The lowest offset covered. */
    final long base;

    final int bits;
    long total;
    long distinct;

    CountNode(long base, int bits) {
        this.base = base;
        this.bits = bits;
    }

    /**
     * Adds pairs[from, to), or subtracts them if {@code sign} is -1.
     *
     * @return the node to use in this one's place, or null if nothing is left
     */
    final @Nullable CountNode update(Pairs pairs, int from, int to, int sign) {
        CountNode node = this;
        if (sign > 0 && this instanceof SortedLeaf && distinct + (to - from) > sortedLimit()) {
            node = copyTo(bits <= PAGE_BITS ? new DenseLeaf(base, bits) : new CountBranch(base, bits));
        } else if (sign > 0 && this instanceof CountBranch && bits <= WIDEST_DENSE_BITS && distinct > denseLimit()) {
            node = copyTo(new DenseLeaf(base, bits));
        } else if (this instanceof DenseLeaf && bits > PAGE_BITS && distinct < denseLimit() / 2) {
            node = copyTo(new CountBranch(base, bits));
        }
        node.apply(pairs, from, to, sign);
        return node.shrunk();
    }

    /** The same for a bucket's root. */
    final @Nullable CountNode update(Planes change, long readings, int sign) {
        PlaneLeaf leaf = this instanceof PlaneLeaf same ? same : copyTo(new PlaneLeaf(bits));
        leaf.apply(change, readings, sign);
        return leaf.shrunk();
    }

    final @Nullable CountNode shrunk() {
        if (distinct == 0) {
            return null;
        }
        // Only at half the limit, so that a node near it does not change form every slide.
        return distinct < sortedLimit() / 2 && !(this instanceof SortedLeaf)
                ? copyTo(new SortedLeaf(base, bits))
                : this;
    }

    private int sortedLimit() {
        return (int) Math.min(MAX_SORTED_PAIRS, denseLimit());
    }

    /** More values than this are worth a counter for every one that could occur. */
    final long denseLimit() {
        return 1L << bits >> 4;
    }

    private <T extends CountNode> T copyTo(T empty) {
        Pairs pairs = new Pairs((int) distinct);
        appendTo(pairs);
        empty.apply(pairs, 0, pairs.size, 1);
        return empty;
    }

    /** Changes the counts, {@link #total} and {@link #distinct}, keeping this form. */
    abstract void apply(Pairs pairs, int from, int to, int sign);

    /** With all that is below it. */
    abstract long heapBytes();

    /** For a rank from 1 to {@link #total}. */
    abstract long offsetAtRank(long rank);

    /** For an offset that the node covers. */
    abstract long countAtMost(long offset);

    abstract void appendTo(Pairs pairs);

    /** Writes the leaves, for {@link CountTree#read}. */
    abstract void write(ByteWriter out, Pairs scratch);

    static IllegalStateException negativeCount() {
        return new IllegalStateException("counts are damaged: a slide subtracts readings that were never added");
    }
}
