package io.surety.operators.keyed.ordered;

import io.surety.protocol.bytes.ByteWriter;
import java.util.Arrays;

/** Children in value order, with the readings under each. The first child also takes every lower value. */
final class CountBranch implements CountNode {
    private static final int MAX_CHILDREN = 64;
    private static final int GROWTH = 4;

    private CountNode[] children;
    private long[] lowests;
    private long[] totals;
    private int size;

    /** A new root, over the halves of the old one. */
    CountBranch(CountNode lower, long lowerTotal, Half upper) {
        this(new CountNode[] {lower, upper.node()}, new long[] {Long.MIN_VALUE, upper.lowest()}, new long[] {
            lowerTotal, upper.total()
        });
    }

    private CountBranch(CountNode[] children, long[] lowests, long[] totals) {
        this.children = children;
        this.lowests = lowests;
        this.totals = totals;
        this.size = children.length;
    }

    @Override
    public void add(long value, long delta, ByteWriter scratch) {
        int found = Arrays.binarySearch(lowests, 1, size, value);
        int index = found >= 0 ? found : -found - 2;
        CountNode child = children[index];
        child.add(value, delta, scratch);
        totals[index] += delta;
        if (totals[index] == 0) {
            shift(index + 1, -1);
            // Lets go of the emptied child, or of a stale copy of a live one.
            children[size] = children[0];
        } else if (child.isOverfull()) {
            Half upper = child.split(scratch);
            shift(index + 1, 1);
            totals[index] -= upper.total();
            children[index + 1] = upper.node();
            lowests[index + 1] = upper.lowest();
            totals[index + 1] = upper.total();
        }
    }

    @Override
    public long valueAtRank(long rank) {
        long left = rank;
        int index = 0;
        while (left > totals[index]) {
            left -= totals[index++];
        }
        return children[index].valueAtRank(left);
    }

    @Override
    public boolean isOverfull() {
        return size > MAX_CHILDREN;
    }

    @Override
    public Half split(ByteWriter scratch) {
        int middle = size / 2;
        CountBranch upper = new CountBranch(
                Arrays.copyOfRange(children, middle, size),
                Arrays.copyOfRange(lowests, middle, size),
                Arrays.copyOfRange(totals, middle, size));
        size = middle;
        resize(middle);
        return new Half(upper, upper.lowests[0], Arrays.stream(upper.totals).sum());
    }

    int childCount() {
        return size;
    }

    CountNode firstChild() {
        return children[0];
    }

    private void shift(int from, int distance) {
        if (size + distance > children.length) {
            resize(size + GROWTH);
        }
        System.arraycopy(children, from, children, from + distance, size - from);
        System.arraycopy(lowests, from, lowests, from + distance, size - from);
        System.arraycopy(totals, from, totals, from + distance, size - from);
        size += distance;
    }

    private void resize(int capacity) {
        children = Arrays.copyOf(children, capacity);
        lowests = Arrays.copyOf(lowests, capacity);
        totals = Arrays.copyOf(totals, capacity);
    }
}
