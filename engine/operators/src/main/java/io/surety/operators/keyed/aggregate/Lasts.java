package io.surety.operators.keyed.aggregate;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import java.util.Arrays;

/** Each group's last reading, which is its ARG_MAX. */
public final class Lasts implements Restorable {
    /** The time of a group with no reading. It is so far ahead that nothing counts as coming after it. */
    private static final long NEVER = Long.MAX_VALUE / 2;

    private long[] timesMs = new long[0];
    private long[] values = new long[0];

    public long value(int group) {
        return values[group];
    }

    /** Negative where the group has no reading. */
    long ageMs(int group, long nowMs) {
        return nowMs - timesMs[group];
    }

    void set(int group, long timeMs, long value) {
        timesMs[group] = timeMs;
        values[group] = value;
    }

    @Override
    public void grow(int groupLimit) {
        int before = timesMs.length;
        timesMs = Arrays.copyOf(timesMs, groupLimit);
        Arrays.fill(timesMs, before, groupLimit, NEVER);
        values = Arrays.copyOf(values, groupLimit);
    }

    @Override
    public void add(long slide, GroupedValues readings) {
        for (int i = 0; i < readings.size(); i++) {
            set(readings.groups()[i], readings.timesMs()[i], readings.values()[i]);
        }
    }

    @Override
    public void remove(long slide, GroupedValues readings) {
        int[] groups = readings.groups();
        for (int i = 0; i < readings.size(); i++) {
            if (timesMs[groups[i]] == readings.timesMs()[i]) {
                timesMs[groups[i]] = NEVER;
            }
        }
    }

    @Override
    public boolean isEmpty(int group) {
        return timesMs[group] == NEVER;
    }

    @Override
    public int bytesPerGroup() {
        return 2 * Long.BYTES;
    }

    @Override
    public void write(ByteWriter out) {
        PackedLongs.write(out, timesMs, 0, timesMs.length);
        PackedLongs.write(out, values, 0, values.length);
    }

    @Override
    public void restore(ByteReader in) {
        PackedLongs.read(in, timesMs, 0, timesMs.length);
        PackedLongs.read(in, values, 0, values.length);
    }
}
