package io.surety.operators.rows;

import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Row;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.query.plan.KeyedPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How one partition's rows change at one slide.
 *
 * @param base whether the rows replace all earlier ones
 * @param rowCount the rows that the partition has afterwards
 * @param failure why the query fails at this partition, from this slide until the next item
 * @param feeds one for each of the plan's feeds
 */
public record RowChanges(
        boolean base, int rowCount, @Nullable String failure, List<Delta> feeds) {
    private static final int SHORTEST_READ_BYTES = 128;

    private static final int VERSION = 1;

    /** The new or changed rows of a feed, and the keys of those that are gone, both in key order. */
    public record Delta(List<Row> upserted, List<Row> removedKeys) {}

    public byte[] encode(KeyedPlan plan) {
        ByteWriter out = writeHeader(base, rowCount, failure);
        for (int index = 0; index < feeds.size(); index++) {
            SortedRows.Shape shape = RowItem.shapeOf(plan.feeds().get(index));
            writeRows(
                    out,
                    SortedRows.of(shape, feeds.get(index).upserted(), SortedRows.SHOWN),
                    shape.types().size());
            writeRows(out, SortedRows.of(shape, feeds.get(index).removedKeys(), SortedRows.ABSENT), shape.keyCount());
        }
        return out.toBytes();
    }

    /** A base, from each feed's rows. */
    static byte[] encodeBase(KeyedPlan plan, int rowCount, @Nullable String failure, List<SortedRows> feeds) {
        ByteWriter out = writeHeader(true, rowCount, failure);
        for (int index = 0; index < feeds.size(); index++) {
            writeRows(out, feeds.get(index), plan.feeds().get(index).columns().size());
            // No keys are removed.
            out.putVarint(0);
        }
        return out.toBytes();
    }

    private static ByteWriter writeHeader(boolean base, int rowCount, @Nullable String failure) {
        return new ByteWriter()
                .putByte(VERSION)
                .putBoolean(base)
                .putVarint(rowCount)
                .putString(failure == null ? "" : failure);
    }

    public static RowChanges decode(KeyedPlan plan, byte[] encoded) {
        ByteReader in = new ByteReader(encoded);
        RowChanges header = readHeader(in);
        List<Delta> feeds = new ArrayList<>();
        for (KeyedPlan.Feed feed : plan.feeds()) {
            SortedRows.Shape shape = RowItem.shapeOf(feed);
            List<Row> upserted =
                    readRows(in, shape, SortedRows.SHOWN).all().shown().toList();
            SortedRows removed = readRows(in, shape, SortedRows.ABSENT);
            feeds.add(new Delta(
                    upserted,
                    IntStream.range(0, removed.size())
                            .mapToObj(index -> removed.row(index).key(feed.keyCount()))
                            .toList()));
        }
        return new RowChanges(header.base, header.rowCount, header.failure, feeds);
    }

    /** An item without its rows, given a way to read so many of its first bytes. */
    public static RowChanges headOf(IntFunction<byte[]> firstBytes) {
        byte[] start = firstBytes.apply(SHORTEST_READ_BYTES);
        ByteReader in = new ByteReader(start);
        in.skip(2);
        var _ = in.getVarint();
        int length = in.getCount(Integer.MAX_VALUE) + start.length - in.remaining();
        return readHeader(new ByteReader(length <= start.length ? start : firstBytes.apply(length)));
    }

    /** An item that leaves a partition with no rows. */
    public static byte[] none(KeyedPlan plan) {
        return new RowChanges(
                        true,
                        0,
                        null,
                        plan.feeds().stream()
                                .map(_ -> new Delta(List.of(), List.of()))
                                .toList())
                .encode(plan);
    }

    static RowChanges readHeader(ByteReader in) {
        int version = in.getByte();
        if (version != VERSION) {
            throw new MalformedBytesException("row changes have the unknown version " + version);
        }
        boolean base = in.getBoolean();
        int rowCount = in.getCount(Integer.MAX_VALUE);
        String failure = in.getString();
        return new RowChanges(base, rowCount, failure.isEmpty() ? null : failure, List.of());
    }

    /** Each column is its null flags, then the values that are not null. */
    private static void writeRows(ByteWriter out, SortedRows rows, int width) {
        int size = rows.size();
        out.putVarint(size);
        long[] nulls = new long[size];
        long[] numbers = new long[size];
        for (int column = 0; column < width && size > 0; column++) {
            Vector values = rows.column(column);
            int count = 0;
            for (int index = 0; index < size; index++) {
                nulls[index] = values.hasValue(index) ? 0 : 1;
                numbers[count] = values.numbers()[index];
                count += 1 - (int) nulls[index];
            }
            PackedLongs.write(out, nulls, 0, size);
            if (!values.isText()) {
                PackedLongs.write(out, numbers, 0, count);
                continue;
            }
            for (int index = 0; index < size; index++) {
                if (values.hasValue(index)) {
                    out.putString(values.texts()[index]);
                }
            }
        }
    }

    /** Of absent rows only the keys are written. */
    static SortedRows readRows(ByteReader in, SortedRows.Shape shape, byte state) {
        int written =
                state == SortedRows.ABSENT ? shape.keyCount() : shape.types().size();
        // With no columns there is nothing to tell two rows apart.
        byte[] states = new byte[written == 0 ? in.getCount(1) : PackedLongs.readCount(in)];
        Arrays.fill(states, state);
        long[] nulls = new long[states.length];
        Vector[] columns = new Vector[shape.types().size()];
        for (int column = 0; column < columns.length; column++) {
            if (column < written) {
                PackedLongs.read(in, nulls, 0, nulls.length);
            } else {
                Arrays.fill(nulls, 1);
            }
            columns[column] = readColumn(in, shape.types().get(column), nulls);
        }
        return new SortedRows(shape, columns, states);
    }

    private static Vector readColumn(ByteReader in, ColumnType type, long[] nulls) {
        Vector values = Vector.allocate(type, nulls.length);
        int count = 0;
        for (long flag : nulls) {
            count += flag == 0 ? 1 : 0;
        }
        if (values.isText()) {
            for (int index = 0; index < count; index++) {
                values.texts()[index] = in.getString();
            }
        } else {
            PackedLongs.read(in, values.numbers(), 0, count);
        }
        // The values move up to their rows, the last first.
        for (int index = nulls.length - 1; index >= count; index--) {
            if (nulls[index] == 0) {
                values.copy(index, values, --count);
            } else {
                values.setNull(index);
            }
        }
        return values;
    }
}
