package io.surety.operators.keyed.aggregate;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import java.util.Arrays;

/** SUM, in 128 bits, so that a sum which overflows is exact again once its cause has expired. */
public final class Sums implements Restorable {
    private final Counts counts = new Counts();
    // A sum is wrapped + wraps * 2^64.
    private long[] wrapped = new long[0];
    private long[] wraps = new long[0];

    @Override
    public void grow(int groupLimit) {
        counts.grow(groupLimit);
        wrapped = Arrays.copyOf(wrapped, groupLimit);
        wraps = Arrays.copyOf(wraps, groupLimit);
    }

    @Override
    public void add(long slide, GroupedValues readings) {
        counts.add(slide, readings);
        int[] groups = readings.groups();
        long[] values = readings.values();
        for (int i = 0; i < readings.size(); i++) {
            long before = wrapped[groups[i]];
            long after = before + values[i];
            wrapped[groups[i]] = after;
            if (((before ^ after) & (values[i] ^ after)) < 0) {
                wraps[groups[i]] += before < 0 ? -1 : 1;
            }
        }
    }

    @Override
    public void remove(long slide, GroupedValues readings) {
        counts.remove(slide, readings);
        int[] groups = readings.groups();
        long[] values = readings.values();
        for (int i = 0; i < readings.size(); i++) {
            long before = wrapped[groups[i]];
            long after = before - values[i];
            wrapped[groups[i]] = after;
            if (((before ^ values[i]) & (before ^ after)) < 0) {
                wraps[groups[i]] += before < 0 ? -1 : 1;
            }
        }
    }

    @Override
    public boolean isEmpty(int group) {
        return counts.isEmpty(group);
    }

    public boolean overflows(int group) {
        return wraps[group] != 0;
    }

    /** Meaningless while the group {@link #overflows}. */
    public long sum(int group) {
        return wrapped[group];
    }

    @Override
    public void write(ByteWriter out) {
        counts.write(out);
        PackedLongs.write(out, wrapped, 0, wrapped.length);
        PackedLongs.write(out, wraps, 0, wraps.length);
    }

    @Override
    public void restore(ByteReader in) {
        counts.restore(in);
        PackedLongs.read(in, wrapped, 0, wrapped.length);
        PackedLongs.read(in, wraps, 0, wraps.length);
    }
}
