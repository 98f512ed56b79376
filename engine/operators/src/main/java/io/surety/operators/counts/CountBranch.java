package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import org.jspecify.annotations.Nullable;

/** Splits values that are too many for a sorted leaf, and too far apart for a dense one, into equal parts. */
final class CountBranch extends CountNode {
    private static final int MAX_FAN_OUT_BITS = 4;

    private final int childBits;
    private final @Nullable CountNode[] children;
    private long childBytes;

    CountBranch(long base, int bits) {
        super(base, bits);
        childBits = Math.max(PAGE_BITS, bits - MAX_FAN_OUT_BITS);
        children = new CountNode[1 << (bits - childBits)];
    }

    @Override
    void apply(Pairs pairs, int from, int to, int sign) {
        int start = from;
        while (start < to) {
            int index = indexOf(pairs.offsets[start]);
            long childBase = base + ((long) index << childBits);
            int end = pairs.firstAbove(childBase + (1L << childBits) - 1, start + 1, to);
            CountNode before = children[index];
            if (before == null) {
                before = new SortedLeaf(childBase, childBits);
            } else {
                childBytes -= before.heapBytes();
            }
            total -= before.total;
            distinct -= before.distinct;
            CountNode after = before.update(pairs, start, end, sign);
            if (after != null) {
                total += after.total;
                distinct += after.distinct;
                childBytes += after.heapBytes();
            }
            children[index] = after;
            start = end;
        }
    }

    @Override
    public long heapBytes() {
        return OBJECT_BYTES + HeapSize.ofArray(children.length, HeapSize.REFERENCE) + childBytes;
    }

    private int indexOf(long offset) {
        return (int) ((offset - base) >>> childBits);
    }

    @Override
    long offsetAtRank(long rank) {
        long left = rank;
        for (CountNode child : children) {
            if (child != null) {
                if (left <= child.total) {
                    return child.offsetAtRank(left);
                }
                left -= child.total;
            }
        }
        throw new IllegalStateException("counts are damaged: a branch holds less than its total");
    }

    @Override
    long countAtMost(long offset) {
        int last = indexOf(offset);
        long count = 0;
        for (int index = 0; index <= last; index++) {
            CountNode child = children[index];
            if (child != null) {
                count += index < last ? child.total : child.countAtMost(offset);
            }
        }
        return count;
    }

    @Override
    void appendTo(Pairs pairs) {
        for (CountNode child : children) {
            if (child != null) {
                child.appendTo(pairs);
            }
        }
    }

    @Override
    void write(ByteWriter out, Pairs scratch) {
        for (CountNode child : children) {
            if (child != null) {
                child.write(out, scratch);
            }
        }
    }
}
