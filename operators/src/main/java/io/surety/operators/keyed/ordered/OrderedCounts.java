package io.surety.operators.keyed.ordered;

import io.surety.operators.keyed.aggregate.Accumulator;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.Slice;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.Quantile;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** How often each value occurs in each group, which answers any quantile. Memory follows the distinct values. */
public final class OrderedCounts implements Accumulator {
    private static final int WORK_PER_SEARCH = 100;

    private final ByteWriter scratch = new ByteWriter();
    private final GroupSet deferred = new GroupSet();
    private final GroupSet modified = new GroupSet();
    private CountNode[] roots = new CountNode[0];
    private long[] totals = new long[0];
    // Each group's latest change waits here, where a repeated value, or one that enters as it expires, costs no search.
    private long[] deferredValues = new long[0];
    private long[] deferredDeltas = new long[0];
    private int nextToFlush;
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
        deferredValues = Arrays.copyOf(deferredValues, groupLimit);
        deferredDeltas = Arrays.copyOf(deferredDeltas, groupLimit);
        deferred.grow(groupLimit);
        modified.grow(groupLimit);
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
            int group = pendingGroups[pendingFrom];
            if (deferredValues[group] != pendingValues[pendingFrom]) {
                flush(group, slice);
                deferredValues[group] = pendingValues[pendingFrom];
            }
            deferredDeltas[group] += pendingDelta;
        }
        return pendingFrom == pendingSize;
    }

    @Override
    public boolean catchUp(Slice slice) {
        for (; nextToFlush < deferred.size(); nextToFlush++) {
            if (slice.isOver()) {
                return false;
            }
            flush(deferred.get(nextToFlush), slice);
        }
        nextToFlush = 0;
        deferred.clear();
        return true;
    }

    @Override
    public void findChanged(GroupSet touched, GroupSet changed) {
        changed.addAll(modified);
        modified.clear();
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
        deferred.addAll(readings.groups(), pendingSize);
        pendingGroups = IntArrays.grow(pendingGroups, pendingSize, 0);
        pendingValues = LongArrays.grow(pendingValues, pendingSize, 0);
        System.arraycopy(readings.groups(), 0, pendingGroups, 0, pendingSize);
        System.arraycopy(readings.values(), 0, pendingValues, 0, pendingSize);
    }

    private void flush(int group, Slice slice) {
        long delta = deferredDeltas[group];
        if (delta == 0) {
            return;
        }
        deferredDeltas[group] = 0;
        modified.add(group);
        slice.spend(WORK_PER_SEARCH);
        CountNode root = roots[group];
        root.add(deferredValues[group], delta, scratch);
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
