package io.surety.operators.keyed.aggregate;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** COUNT(DISTINCT) of anything but text. A value counts until its last copy is removed. */
final class DistinctNumbers implements Aggregator, Copyable {
    private static final int BYTES_PER_TABLE = 72 + 2 * (16 + Long.BYTES);
    private static final int BYTES_PER_SLOT = 2 * Long.BYTES;

    /** One group's copies of each value. It shrinks as they leave. */
    private static final class Table extends Long2LongOpenHashMap {
        Table() {
            super(1);
        }

        long bytes() {
            return BYTES_PER_TABLE + (long) BYTES_PER_SLOT * n;
        }

        long bytesToGrowBy(int values) {
            return (long) BYTES_PER_SLOT * Math.max(0, HashCommon.arraySize(size + values + 1, f) - n);
        }
    }

    private @Nullable Table[] tables = {};
    private int[] arriving = {};
    private long tableBytes;

    @Override
    public void copyFrom(Copyable source) {
        for (int group = 0; group < tables.length; group++) {
            Table table = ((DistinctNumbers) source).tables[group];
            tables[group] = table == null ? null : (Table) table.clone();
        }
        tableBytes = source.growingBytes();
    }

    @Override
    public void grow(int groupLimit) {
        tables = Arrays.copyOf(tables, groupLimit);
        arriving = new int[groupLimit];
    }

    /** Groups that report at one rate all double their tables in the same slide. */
    @Override
    public long suddenBytes(GroupedValues readings) {
        int[] groups = readings.groups();
        for (int i = 0; i < readings.size(); i++) {
            arriving[groups[i]]++;
        }
        long bytes = 0;
        for (int i = 0; i < readings.size(); i++) {
            Table table = tables[groups[i]];
            if (table != null && arriving[groups[i]] > 0) {
                bytes += table.bytesToGrowBy(arriving[groups[i]]);
            }
            arriving[groups[i]] = 0;
        }
        return bytes;
    }

    @Override
    public void add(int group, long value, long copies) {
        Table table = tables[group];
        if (table == null) {
            table = new Table();
            tables[group] = table;
        } else {
            tableBytes -= table.bytes();
        }
        if (table.addTo(value, copies) == -copies) {
            table.remove(value);
        }
        if (table.isEmpty()) {
            tables[group] = null;
        } else {
            tableBytes += table.bytes();
        }
    }

    @Override
    public boolean isEmpty(int group) {
        return tables[group] == null;
    }

    @Override
    public boolean isNull(int group) {
        return false;
    }

    @Override
    public long finish(int group) {
        Table table = tables[group];
        return table == null ? 0 : table.size();
    }

    @Override
    public int bytesPerGroup() {
        return 2 * Integer.BYTES;
    }

    @Override
    public long growingBytes() {
        return tableBytes;
    }
}
