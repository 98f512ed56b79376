package io.surety.operators.keyed.threshold;

import io.surety.operators.Slice;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.Restorable;
import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.Quantile;

/** Whether each group's quantile is above a threshold: it is when too few readings are at most the threshold. */
public final class Thresholds implements Restorable {
    private final Sides sides;
    private final Pivot pivot;

    public Thresholds(Quantile quantile, WindowReadings window, BandLimits limits) {
        this.sides = new Sides(quantile);
        this.pivot = new Pivot(sides, window, limits);
    }

    @Override
    public void grow(int groupLimit) {
        pivot.grow(groupLimit);
    }

    @Override
    public void add(long slide, GroupedValues readings) {
        pivot.add(slide, readings);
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
        return sides.isEmpty(group);
    }

    @Override
    public int bytesPerGroup() {
        return Sides.BYTES_PER_GROUP;
    }

    @Override
    public long growingBytes() {
        return pivot.heapBytes();
    }

    /** The verdict that {@link #findChanged} last reached. */
    public boolean isAbove(int group) {
        return sides.isAbove(group);
    }

    @Override
    public void findChanged(GroupSet touched, GroupSet changed) {
        sides.judge(changed);
    }

    @Override
    public void write(ByteWriter out) {
        pivot.write(out);
    }

    @Override
    public void restore(ByteReader in) {
        pivot.restore(in);
    }
}
