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

    private final Quantile quantile;
    private final GroupSet doubtful = new GroupSet();
    private final Sides sides;
    private final Pivot pivot;
    private byte[] verdicts = new byte[0];

    public Thresholds(Quantile quantile, WindowReadings window, BandLimits limits) {
        this.quantile = quantile;
        this.sides = new Sides(quantile, doubtful);
        this.pivot = new Pivot(sides, window, limits);
    }

    @Override
    public void grow(int groupLimit) {
        doubtful.grow(groupLimit);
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
        for (int i = 0; i < doubtful.size(); i++) {
            int group = doubtful.get(i);
            long total = sides.total(group);
            int verdict = total == 0 ? EMPTY : sides.atMost(group) < quantile.rank(total) ? ABOVE : AT_MOST;
            if (verdict != verdicts[group]) {
                verdicts[group] = (byte) verdict;
                changed.add(group);
            }
        }
        doubtful.clear();
    }
}
