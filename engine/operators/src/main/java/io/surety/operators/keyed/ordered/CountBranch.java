package io.surety.operators.keyed.ordered;

import java.util.Arrays;

/** Children in value order, with the readings under each. The first child also takes every lower value. */
final class CountBranch implements CountNode {
    private static final int MAX_CHILDREN = 64;
    private static final int GROWTH = 4;
    private static final int OVERHEAD_BYTES = 128;

    private CountNode[] children;
    private long[] lowests;
    private long[] totals;
    private int size;
    private long childBytes;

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
        this.childBytes =
                Arrays.stream(children).mapToLong(CountNode::heapBytes).sum();
    }

    @Override
    public void merge(Entries changes, int from, int to, CountLeaf.Scratch scratch) {
        for (int start = from; start < to; ) {
            int found = Arrays.binarySearch(lowests, 1, size, changes.values[start]);
            int index = found >= 0 ? found : -found - 2;
            int end = start + 1;
            while (end < to && (index + 1 == size || changes.values[end] < lowests[index + 1])) {
                end++;
            }
            childBytes -= children[index].heapBytes();
            children[index].merge(changes, start, end, scratch);
            totals[index] += changes.total(start, end);
            childBytes += tidy(index, scratch);
            start = end;
        }
    }

    /** The last child stays even when empty, for the changes that are still to come. Returns the bytes now in its place. */
    private long tidy(int index, CountLeaf.Scratch scratch) {
        CountNode child = children[index];
        if (totals[index] == 0 && size > 1) {
            shift(index + 1, -1);
            // Lets go of the emptied child, or of a stale copy of a live one.
            children[size] = children[0];
            return 0;
        } else if (child.isOverfull()) {
            Half upper = child.split(scratch);
            shift(index + 1, 1);
            totals[index] -= upper.total();
            children[index + 1] = upper.node();
            lowests[index + 1] = upper.lowest();
            totals[index + 1] = upper.total();
            return child.heapBytes() + upper.node().heapBytes();
        }
        return child.heapBytes();
    }

    @Override
    public long readLeafAt(long rank, Entries out, CountLeaf.Scratch scratch) {
        long left = rank;
        int index = 0;
        while (left > totals[index]) {
            left -= totals[index++];
        }
        return rank - left + children[index].readLeafAt(left, out, scratch);
    }

    @Override
    public boolean isOverfull() {
        return size > MAX_CHILDREN;
    }

    @Override
    public CountBranch copy() {
        CountBranch copy = new CountBranch(
                Arrays.stream(children, 0, size).map(CountNode::copy).toArray(CountNode[]::new),
                lowests.clone(),
                totals.clone());
        copy.children = Arrays.copyOf(copy.children, children.length);
        return copy;
    }

    @Override
    public long heapBytes() {
        return childBytes + OVERHEAD_BYTES;
    }

    @Override
    public Half split(CountLeaf.Scratch scratch) {
        int middle = size / 2;
        CountBranch upper = new CountBranch(
                Arrays.copyOfRange(children, middle, size),
                Arrays.copyOfRange(lowests, middle, size),
                Arrays.copyOfRange(totals, middle, size));
        size = middle;
        childBytes -= upper.childBytes;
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
