package io.surety.operators.keyed.aggregate;

import io.surety.operators.expression.Vector;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import java.util.Arrays;

/** COUNT. */
public final class Counts implements Aggregator, Restorable {
    private long[] counts = new long[0];

    @Override
    public void grow(int groupLimit) {
        counts = Arrays.copyOf(counts, groupLimit);
    }

    @Override
    public void add(long slide, GroupedValues readings) {
        tally(counts, readings.groups(), 0, readings.size(), 1);
    }

    @Override
    public void remove(long slide, GroupedValues readings) {
        tally(counts, readings.groups(), 0, readings.size(), -1);
    }

    @Override
    public boolean isEmpty(int group) {
        return counts[group] == 0;
    }

    @Override
    public void add(int group, long value, long copies) {
        counts[group] += copies;
    }

    @Override
    public void add(int group, String text, long copies) {
        counts[group] += copies;
    }

    @Override
    public void change(int[] groups, Vector values, byte[] signs) {
        for (int row = 0; row < groups.length; row++) {
            // No processor could foresee which rows a FILTER has made null.
            counts[groups[row]] += signs[row] & ((values.state(row) - 1) >> 31);
        }
    }

    @Override
    public long part(int group, int index) {
        return counts[group];
    }

    @Override
    public void merge(int group, long[] parts, int sign) {
        counts[group] += sign * parts[0];
    }

    @Override
    public boolean isNull(int group) {
        return false;
    }

    @Override
    public long finish(int group) {
        return counts[group];
    }

    @Override
    public int bytesPerGroup() {
        return Long.BYTES;
    }

    /** Adds {@code delta} to the count of each group in groups[from, to). */
    public static void tally(long[] counts, int[] groups, int from, int to, long delta) {
        for (int i = from; i < to; i++) {
            counts[groups[i]] += delta;
        }
    }

    @Override
    public void write(ByteWriter out) {
        PackedLongs.write(out, counts, 0, counts.length);
    }

    @Override
    public void restore(ByteReader in) {
        PackedLongs.read(in, counts, 0, counts.length);
    }
}
