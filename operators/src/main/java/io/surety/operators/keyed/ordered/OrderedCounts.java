package io.surety.operators.keyed.ordered;

import io.surety.operators.keyed.aggregate.Accumulator;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.Slice;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.Quantile;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** How often each value occurs in each group, which answers any quantile. Memory follows the distinct values. */
public final class OrderedCounts implements Accumulator {
    private static final int WORK_PER_READING = 64;

    private final ByteWriter scratch = new ByteWriter();
    private CountNode[] roots = new CountNode[0];
    private long[] totals = new long[0];
    private int[] pendingGroups = new int[0];
    private long[] pendingValues = new long[0];
    private int pendingFrom;
    private int pendingSize;
    private int pendingDelta;

    @Override
    public void grow(int groupLimit) {
        int before = roots.length;
        roots = Arrays.copyOf(roots, groupLimit);
        totals = Arrays.copyOf(totals, groupLimit);
        for (int group = before; group < groupLimit; group++) {
            roots[group] = new CountLeaf();
        }
    }

    @Override
    public void add(long slide, GroupedValues readings) {
        enqueue(readings, 1);
    }

    @Override
    public void remove(long slide, GroupedValues readings) {
        enqueue(readings, -1);
    }

    @Override
    public boolean digest(Slice slice) {
        for (; pendingFrom < pendingSize && !slice.isOver(); pendingFrom++) {
            count(pendingGroups[pendingFrom], pendingValues[pendingFrom], pendingDelta);
            slice.spend(WORK_PER_READING);
        }
        return pendingFrom == pendingSize;
    }

    @Override
    public boolean isEmpty(int group) {
        return totals[group] == 0;
    }

    public long valueAt(int group, Quantile quantile) {
        return roots[group].valueAtRank(quantile.rank(totals[group]));
    }

    private void enqueue(GroupedValues readings, int delta) {
        if (pendingFrom < pendingSize) {
            throw new IllegalStateException("a slide came before the last one was digested");
        }
        pendingSize = readings.size();
        pendingFrom = 0;
        pendingDelta = delta;
        pendingGroups = IntArrays.grow(pendingGroups, pendingSize, 0);
        pendingValues = LongArrays.grow(pendingValues, pendingSize, 0);
        System.arraycopy(readings.groups(), 0, pendingGroups, 0, pendingSize);
        System.arraycopy(readings.values(), 0, pendingValues, 0, pendingSize);
    }

    private void count(int group, long value, int delta) {
        CountNode root = roots[group];
        root.add(value, delta, scratch);
        totals[group] += delta;
        if (root.isOverfull()) {
            CountNode.Half upper = root.split(scratch);
            roots[group] = new CountBranch(root, totals[group] - upper.total(), upper);
        }
        while (roots[group] instanceof CountBranch branch && branch.childCount() == 1) {
            roots[group] = branch.firstChild();
        }
    }
}
