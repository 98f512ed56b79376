package io.surety.storage.block;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.HeapSize;
import io.surety.storage.column.Parts;
import io.surety.storage.column.RangedColumn;
import io.surety.storage.column.ValueCounter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A block in {@link BlockFormat}. It reads only the parts that it is asked about. */
final class DenseBlock implements Block {
    private final BlockColumns layout;
    private final long slide;
    private final Parts parts;
    private final int size;
    private final int keysStart;
    private final int keysBytes;
    private final RangedColumn[] stored;
    private final long[] @Nullable [] columns;
    private @Nullable RowKeys rowKeys;
    private int @Nullable [] keyIds;

    DenseBlock(BlockColumns layout, long slide, Parts parts, int size, ByteReader directory, int dataStart) {
        this.layout = layout;
        this.slide = slide;
        this.parts = parts;
        this.size = size;
        keysStart = dataStart;
        keysBytes = directory.getCount(Integer.MAX_VALUE - dataStart);
        stored = new RangedColumn[layout.stored().length + 1];
        for (int position = 0, offset = keysStart + keysBytes; position < stored.length; position++) {
            stored[position] = new RangedColumn(directory, size, parts, offset);
            offset = stored[position].end();
        }
        columns = new long[stored.length][];
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public int[] keyIds() {
        if (keyIds == null) {
            keyIds = rowKeys().byRow();
        }
        return keyIds;
    }

    @Override
    public long[] column(int column) {
        int position = layout.positionOf(column);
        long[] values = columns[position];
        if (values == null) {
            // The keys vouch for the size.
            var _ = rowKeys();
            values = withStart(column, stored[position].decode());
            columns[position] = values;
        }
        return values;
    }

    @Override
    public KeySet keys() {
        return rowKeys().all();
    }

    @Override
    public KeySet keysBetween(int column, long low, long high) {
        return column == layout.timeColumn()
                ? Block.super.keysBetween(column, low, high)
                : rowKeys().of(storedOf(column).rowsBetween(low, high));
    }

    @Override
    public Block between(int column, long low, long high) {
        if (column == layout.timeColumn()) {
            return Block.super.between(column, low, high);
        }
        RowKeys keys = rowKeys();
        List<RangedColumn.Found> found = storedOf(column).find(low, high);
        int[] ids = new int[found.stream().mapToInt(RangedColumn.Found::size).sum()];
        long[] values = new long[ids.length];
        int at = 0;
        for (RangedColumn.Found part : found) {
            System.arraycopy(part.values(), 0, values, at, part.size());
            keys.copy(part.rows(), part.size(), ids, at);
            at += part.size();
        }
        return ListedBlock.picked(
                this,
                () -> found.stream()
                        .flatMapToInt(part -> Arrays.stream(part.rows(), 0, part.size()))
                        .toArray(),
                ids,
                column,
                values);
    }

    @Override
    public Block ofKeys(BitSet ids) {
        int[] rows = rowKeys().rowsOf(ids);
        int[] keys = new int[rows.length];
        rowKeys().copy(rows, rows.length, keys, 0);
        return new ListedBlock(
                keys, column -> withStart(column, storedOf(column).valuesAt(rows)));
    }

    @Override
    public long[] sample(int column) {
        return column == layout.timeColumn()
                ? Block.super.sample(column)
                : storedOf(column).sample(slide);
    }

    @Override
    public void countValues(int column, ValueCounter.Sink sink) {
        if (column == layout.timeColumn()) {
            Block.super.countValues(column, sink);
        } else {
            storedOf(column).count(new ValueCounter(), sink);
        }
    }

    @Override
    public long heapBytes() {
        return HeapSize.of(parts.from(0, 0).array())
                + (rowKeys == null ? 0 : rowKeys.heapBytes())
                + HeapSize.of(keyIds)
                + HeapSize.of(columns);
    }

    /** Turns stored milliseconds into times, and leaves other columns alone. */
    private long[] withStart(int column, long[] values) {
        if (column == layout.timeColumn()) {
            long startMs = BlockColumns.startMs(slide);
            for (int row = 0; row < values.length; row++) {
                values[row] += startMs;
            }
        }
        return values;
    }

    private RangedColumn storedOf(int column) {
        return stored[layout.positionOf(column)];
    }

    private RowKeys rowKeys() {
        if (rowKeys == null) {
            RowKeys read = RowKeys.read(parts.from(keysStart, keysBytes));
            if (read.size() != size) {
                throw new MalformedBytesException("a block of " + size + " rows has keys for " + read.size());
            }
            rowKeys = read;
        }
        return rowKeys;
    }
}
