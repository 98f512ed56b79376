package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.Accumulator;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.Slice;
import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.query.plan.Quantile;
import java.util.Arrays;

/** Whether each group's quantile is above a threshold: it is when too few readings are at most the threshold. */
public final class Thresholds implements Accumulator {
    private static final byte EMPTY = 0;
    private static final byte AT_MOST = 1;
    private static final byte ABOVE = 2;
    private static final long BILLION = 1_000_000_000;

    private final Quantile quantile;
    private final Sides sides;
    private final Pivot pivot;
    private byte[] verdicts = new byte[0];

    /** @param touched told of the groups that a move of the threshold affects */
    public Thresholds(Quantile quantile, WindowReadings window, GroupSet touched, BandLimits limits) {
        this.quantile = quantile;
        this.sides = new Sides(touched);
        this.pivot = new Pivot(sides, window, limits);
    }

    @Override
    public void grow(int groupLimit) {
        sides.grow(groupLimit);
        verdicts = Arrays.copyOf(verdicts, groupLimit);
    }

    @Override
    public void add(long slide, GroupedValues readings) {
        pivot.add(readings);
    }

    @Override
    public void remove(long slide, GroupedValues readings) {
        pivot.remove(slide, readings);
    }

    /** Works towards a new threshold, and says whether it is there. The window must stay as it is until then. */
    public boolean moveTo(long threshold, Slice slice) {
        return pivot.moveTo(threshold, slice);
    }

    /** Loads readings that the threshold may soon cross, and says whether more are waiting. */
    public boolean prepare(Slice slice) {
        return pivot.prepare(slice);
    }

    @Override
    public boolean isEmpty(int group) {
        return verdicts[group] == EMPTY;
    }

    /** The verdict that {@link #findChanged} last reached. */
    public boolean isAbove(int group) {
        return verdicts[group] == ABOVE;
    }

    @Override
    public void findChanged(GroupSet touched, GroupSet changed) {
        for (int i = 0, size = touched.size(); i < size; i++) {
            int group = touched.get(i);
            long total = sides.total(group);
            int side = liesPast(sides.atMost(group), total) ? ABOVE : AT_MOST;
            int verdict = total == 0 ? EMPTY : side;
            if (verdict != verdicts[group]) {
                verdicts[group] = (byte) verdict;
                changed.add(group);
            }
        }
    }

    /** Whether {@code lowest < quantile.rank(total)}, without its divisions where the products fit. */
    private boolean liesPast(long lowest, long total) {
        if (total > Long.MAX_VALUE / BILLION) {
            return lowest < quantile.rank(total);
        }
        return lowest * BILLION < Math.max(1, total * quantile.billionths());
    }
}
