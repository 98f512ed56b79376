package io.surety.operators.keyed.aggregate;

import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/**
 * A sum over the steps from each of a group's readings to its next. Readings expire in the order in which they entered, so
 * the last one to do each is enough to take a step away exactly as it was added. See journal/decisions/energy-aggregates.md.
 */
public abstract sealed class Steps implements Restorable permits Increases, Integrals {
    final long gapMs;
    final Sums sums;
    final Lasts entered = new Lasts();
    final Lasts expired = new Lasts();

    Steps(long gapMs, int scale, ColumnType result) {
        this.gapMs = gapMs;
        sums = new Sums(false, scale, result);
    }

    /** Adds the step from a group's last reading to this one, or removes it if {@code sign} is -1. */
    abstract void step(Lasts last, int group, long timeMs, long value, int sign);

    /** Has each group's result. */
    public Aggregator totals() {
        return sums;
    }

    /** Whether a group's last reading may bear on a window that starts at this time or later. */
    public boolean reaches(int group, long startMs) {
        return !entered.isEmpty(group) && entered.ageMs(group, startMs) <= gapMs;
    }

    @Override
    public void grow(int groupLimit) {
        sums.grow(groupLimit);
        entered.grow(groupLimit);
        expired.grow(groupLimit);
    }

    @Override
    public void add(long slide, GroupedValues readings) {
        pass(entered, readings, 1);
    }

    @Override
    public void remove(long slide, GroupedValues readings) {
        pass(expired, readings, -1);
    }

    @Override
    public boolean isEmpty(int group) {
        return sums.isEmpty(group);
    }

    @Override
    public int bytesPerGroup() {
        return sums.bytesPerGroup() + entered.bytesPerGroup() + expired.bytesPerGroup();
    }

    @Override
    public void write(ByteWriter out) {
        sums.write(out);
        entered.write(out);
        expired.write(out);
    }

    @Override
    public void restore(ByteReader in) {
        sums.restore(in);
        entered.restore(in);
        expired.restore(in);
    }

    private void pass(Lasts last, GroupedValues readings, int sign) {
        int[] groups = readings.groups();
        long[] timesMs = readings.timesMs();
        long[] values = readings.values();
        for (int i = 0; i < readings.size(); i++) {
            step(last, groups[i], timesMs[i], values[i], sign);
            last.set(groups[i], timesMs[i], values[i]);
        }
    }
}
