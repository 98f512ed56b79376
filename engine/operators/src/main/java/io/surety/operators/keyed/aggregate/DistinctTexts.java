package io.surety.operators.keyed.aggregate;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/** COUNT(DISTINCT) of text. A text counts until its last copy is removed. */
final class DistinctTexts implements Aggregator, Copyable {
    /** Two slots of the table, an entry, and a string with its array. */
    private static final int BYTES_PER_TEXT = 24 + 24 + 24 + 16;

    private record Entry(int group, String text) {}

    private final Object2LongOpenHashMap<Entry> copiesOfEntry = new Object2LongOpenHashMap<>();
    private final Counts distinct = new Counts();
    private long textBytes;

    @Override
    public void copyFrom(Copyable source) {
        DistinctTexts other = (DistinctTexts) source;
        copiesOfEntry.putAll(other.copiesOfEntry);
        distinct.copyFrom(other.distinct);
        textBytes = other.textBytes;
    }

    @Override
    public void grow(int groupLimit) {
        distinct.grow(groupLimit);
    }

    @Override
    public void add(int group, long value, long copies) {
        throw new UnsupportedOperationException("this aggregate takes only text");
    }

    @Override
    public void add(int group, String text, long copies) {
        Entry entry = new Entry(group, text);
        long before = copiesOfEntry.addTo(entry, copies);
        if (before == -copies) {
            copiesOfEntry.removeLong(entry);
        }
        int change = Long.signum(before + copies) - Long.signum(before);
        distinct.add(group, text, change);
        textBytes += change * (BYTES_PER_TEXT + 2L * text.length());
    }

    @Override
    public void add(long slide, GroupedValues readings) {
        addAll(readings, 1);
    }

    @Override
    public void remove(long slide, GroupedValues readings) {
        addAll(readings, -1);
    }

    @Override
    public boolean isEmpty(int group) {
        return distinct.isEmpty(group);
    }

    @Override
    public boolean isNull(int group) {
        return false;
    }

    @Override
    public long finish(int group) {
        return distinct.finish(group);
    }

    @Override
    public int bytesPerGroup() {
        return distinct.bytesPerGroup();
    }

    @Override
    public long growingBytes() {
        return textBytes;
    }

    private void addAll(GroupedValues readings, int sign) {
        for (int i = 0; i < readings.size(); i++) {
            add(readings.groups()[i], readings.textAt(i), sign);
        }
    }
}
