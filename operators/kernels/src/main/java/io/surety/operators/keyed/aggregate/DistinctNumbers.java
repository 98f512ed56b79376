package io.surety.operators.keyed.aggregate;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** COUNT(DISTINCT) of anything but text. A value counts until its last copy is removed. */
final class DistinctNumbers implements Aggregator {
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
    }

    private @Nullable Table[] tables = {};
    private long tableBytes;

    @Override
    public void grow(int groupLimit) {
        tables = Arrays.copyOf(tables, groupLimit);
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
        return Integer.BYTES;
    }

    @Override
    public long growingBytes() {
        return tableBytes;
    }
}
