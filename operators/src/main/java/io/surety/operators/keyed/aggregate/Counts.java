package io.surety.operators.keyed.aggregate;

/** COUNT. */
public final class Counts implements Accumulator {
    private final Counters counts = new Counters();

    @Override
    public void grow(int groupLimit) {
        counts.grow(groupLimit);
    }

    @Override
    public void add(long slide, GroupedValues readings) {
        counts.tally(readings.groups(), 0, readings.size(), 1);
    }

    @Override
    public void remove(long slide, GroupedValues readings) {
        counts.tally(readings.groups(), 0, readings.size(), -1);
    }

    @Override
    public boolean isEmpty(int group) {
        return counts.get(group) == 0;
    }

    public long count(int group) {
        return counts.get(group);
    }
}
