package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The prefix-count tree: how often each value occurs, as a total and a {@link CountNode} for each bucket. */
final class CountTree {
    static final int END_OF_BUCKET = 0;
    static final int SORTED_LEAF = 1;
    static final int DENSE_LEAF = 2;
    static final int PLANE_LEAF = 3;

    /** What reaching a node or changing a sorted leaf costs, in updates of a dense leaf. */
    private static final int SPARSE_WORK = 40;

    private static final int WORK_A_WORD_OF_PLANES = 3;

    private final BucketTotals totals = new BucketTotals();
    private final @Nullable CountNode[] roots = new CountNode[Buckets.COUNT];
    private final Pairs scratch = new Pairs();
    private final Planes planes = new Planes();
    private long nodeBytes;

    /**
     * Adds a slide, or subtracts it if {@code sign} is -1. If that would make a count negative it throws, and the tree
     * must be discarded.
     *
     * @return the work done, in updates of a dense leaf
     */
    long apply(CountsReader slide, int sign) {
        long work = 0;
        for (; slide.hasSection(); slide.advance()) {
            CountNode root = roots[slide.bucket()];
            if (root instanceof PlaneLeaf || slide.hasPlanes()) {
                slide.readPlanes(planes, scratch);
                work += SPARSE_WORK + (long) planes.words() * WORK_A_WORD_OF_PLANES;
                change(slide.bucket(), node -> node.update(planes, slide.readings(), sign));
            } else {
                scratch.size = 0;
                slide.appendPairsTo(scratch);
                boolean dense = root != null && root.distinct > root.denseLimit();
                work += SPARSE_WORK + (long) scratch.size * (dense ? 1 : SPARSE_WORK);
                change(slide.bucket(), node -> node.update(scratch, 0, scratch.size, sign));
            }
        }
        return work;
    }

    private void change(int bucket, Function<CountNode, @Nullable CountNode> update) {
        CountNode before = roots[bucket];
        if (before == null) {
            before = new SortedLeaf(0, Buckets.widthBits(bucket));
        } else {
            nodeBytes -= before.heapBytes();
        }
        long totalBefore = before.total;
        CountNode after = update.apply(before);
        roots[bucket] = after;
        nodeBytes += after == null ? 0 : after.heapBytes();
        totals.add(bucket, (after == null ? 0 : after.total) - totalBefore);
    }

    long heapBytes() {
        return nodeBytes
                + scratch.heapBytes()
                + planes.heapBytes()
                + HeapSize.ofArray(Buckets.COUNT, HeapSize.REFERENCE + Long.BYTES);
    }

    long total() {
        return totals.below(Buckets.COUNT);
    }

    BucketTotals copyOfTotals() {
        return new BucketTotals(totals);
    }

    long valueAtRank(long rank) {
        int bucket = totals.bucketAtRank(rank);
        CountNode root = Objects.requireNonNull(roots[bucket]);
        return Buckets.lowest(bucket) + root.offsetAtRank(rank - totals.below(bucket));
    }

    long countAtMost(long value) {
        int bucket = Buckets.of(value);
        return totals.below(bucket) + countInBucketAtMost(bucket, value - Buckets.lowest(bucket));
    }

    long countInBucketAtMost(int bucket, long offset) {
        CountNode root = roots[bucket];
        return root == null ? 0 : root.countAtMost(offset);
    }

    /** Writes the leaves as they are. Reading adds them to a new tree, so its shape is no part of the format. */
    void write(ByteWriter out) {
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
            CountNode root = roots[bucket];
            if (root != null) {
                root.write(out.putVarint(bucket), scratch);
                out.putByte(END_OF_BUCKET);
            }
        }
        out.putVarint(Buckets.COUNT);
    }

    static CountTree read(ByteReader in) {
        CountTree tree = new CountTree();
        for (int bucket = in.getCount(Buckets.COUNT); bucket < Buckets.COUNT; bucket = in.getCount(Buckets.COUNT)) {
            for (int kind = in.getByte(); kind != END_OF_BUCKET; kind = in.getByte()) {
                if (kind == PLANE_LEAF) {
                    tree.planes.read(Buckets.widthBits(bucket), in);
                    tree.change(bucket, node -> node.update(tree.planes, tree.planes.total(), 1));
                } else {
                    readLeaf(in, kind, tree.scratch);
                    tree.change(bucket, node -> node.update(tree.scratch, 0, tree.scratch.size, 1));
                }
            }
        }
        return tree;
    }

    private static void readLeaf(ByteReader in, int kind, Pairs into) {
        int length = in.getCount(1 << CountNode.PAGE_BITS);
        into.size = 0;
        switch (kind) {
            case SORTED_LEAF -> into.appendFrom(in, length);
            case DENSE_LEAF -> {
                long base = in.getVarint();
                into.reserve(length);
                PackedLongs.read(in, into.counts, 0, length);
                for (int slot = 0; slot < length; slot++) {
                    long count = into.counts[slot];
                    into.offsets[into.size] = base + slot;
                    into.counts[into.size] = count;
                    into.size += Long.signum(count);
                }
            }
            default -> throw new MalformedBytesException("a checkpoint has a leaf of unknown kind " + kind);
        }
    }
}
