package io.surety.protocol.numbered;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A stream's batch with ids in place of some keys. The numbered rows come first, by second and then by id, so that an id
 * takes few bits and a replica walks its arrays in order. The strangers follow, with their keys.
 *
 * <pre>batch = 3, rows, columns, {@link Proof}, the strangers as a batch or nothing, times, {@link IdSteps}, other columns but keys</pre>
 */
public final class NumberedFormat {
    /** The id of a stranger. */
    public static final int NO_ID = -1;

    /** Every id fits in so many. */
    public static final int ID_BITS = 22;

    private final StreamSchema schema;
    private final int[] lastColumns;

    /** What comes before the numbered rows. */
    private record Head(int rows, int columns, long proof, byte[] strangers, ByteReader rest) {
        static Head of(byte[] encoded) {
            ByteReader in = new ByteReader(encoded);
            var _ = in.getByte();
            return new Head(
                    in.getCount(ReadingBatch.MAX_ROWS),
                    in.getCount(Integer.MAX_VALUE),
                    in.getLong(),
                    in.getBytes(),
                    in);
        }

        int numbered() {
            int count = rows - (strangers.length == 0 ? 0 : ReadingBatch.rowCount(strangers));
            if (count <= 0) {
                throw new MalformedBytesException("it is numbered, but none of its rows is");
            }
            return count;
        }
    }

    public NumberedFormat(StreamSchema schema) {
        this.schema = schema;
        lastColumns = IntStream.range(0, schema.columns().size())
                .filter(column ->
                        column != schema.timeColumn() && !schema.keyColumns().contains(column))
                .toArray();
    }

    /** If not, it should be an encoded {@link ReadingBatch}. */
    public static boolean isNumbered(byte[] encoded) {
        return encoded.length > 0 && encoded[0] == ReadingBatch.NUMBERED_VERSION;
    }

    public static long proofOf(byte[] numbered) {
        return Head.of(numbered).proof;
    }

    /** The rows of a batch of either kind that have keys, as an encoded {@link ReadingBatch}, or no bytes. */
    public static byte[] strangersOf(byte[] encoded) {
        return isNumbered(encoded) ? Head.of(encoded).strangers : encoded;
    }

    /** The slides of a batch of either kind, each once. It decodes little else, and so checks little. */
    public static List<Long> slidesOf(StreamSchema schema, byte[] encoded) {
        if (!isNumbered(encoded)) {
            return ReadingBatch.slidesOf(schema, encoded);
        }
        Head head = Head.of(encoded);
        return Stream.concat(
                        ReadingBatch.slidesOfColumn(head.rest, head.numbered()).stream(),
                        head.strangers.length == 0
                                ? Stream.empty()
                                : ReadingBatch.slidesOf(schema, head.strangers).stream())
                .distinct()
                .toList();
    }

    /** The columns that numbered rows have, but for the time. */
    int[] lastColumns() {
        return lastColumns;
    }

    byte[] write(ReadingBatch numbered, int[] ids, ReadingBatch strangers, long proof) {
        byte[] keyed = strangers.size() == 0 ? new byte[0] : strangers.encode();
        ByteWriter out = new ByteWriter(64 + keyed.length + numbered.size() * (3 + 3 * lastColumns.length))
                .putByte(ReadingBatch.NUMBERED_VERSION)
                .putVarint(numbered.size() + strangers.size())
                .putVarint(schema.columns().size())
                .putLong(proof)
                .putBytes(keyed);
        numbered.writeColumn(out, schema.timeColumn());
        IdSteps.write(out, ids, numbered.size());
        for (int column : lastColumns) {
            numbered.writeColumn(out, column);
        }
        return out.toBytes();
    }

    /**
     * Replaces the rows of two batches, or throws {@link MalformedBytesException}. Neither ids nor values are checked.
     *
     * @param rows told every row. Only the strangers, which are its last, get their keys.
     * @param ids told those of the numbered rows
     */
    public void read(byte[] encoded, ReadingBatch rows, int[] ids, ReadingBatch strangers) {
        Head head = Head.of(encoded);
        ByteReader in = head.rest;
        if (schema.ofTable()) {
            throw new MalformedBytesException("a table's rows cannot be numbered");
        } else if (head.columns < schema.requiredColumns()
                || head.columns > schema.columns().size()) {
            throw new MalformedBytesException("it has " + head.columns + " columns, but the stream has "
                    + schema.columns().size());
        }
        rows.resize(head.numbered());
        rows.readColumn(in, schema.timeColumn());
        IdSteps.read(in, ids, rows.size());
        for (int column : lastColumns) {
            if ((column < head.columns) != (in.remaining() > 0)) {
                throw new MalformedBytesException("its bytes are not those of " + head.columns + " columns");
            }
            rows.readColumn(in, column);
        }
        if (in.remaining() > 0) {
            throw new MalformedBytesException(in.remaining() + " bytes follow its last column");
        }
        strangers.truncate(0);
        if (head.strangers.length > 0) {
            strangers.load(head.strangers);
            rows.addRows(strangers);
        }
    }

    /** Throws {@link MalformedBytesException} unless the first rows are in order, with no id below 0. Returns the highest id. */
    public static int requireOrder(long[] timesMs, int[] ids, int rows) {
        int highest = NO_ID;
        for (int from = 0, to; from < rows; from = to) {
            long startMs = timesMs[from] - Math.floorMod(timesMs[from], 1000);
            to = endOfSecond(timesMs, from, rows, startMs);
            int falls = ids[from];
            for (int row = from + 1; row < to; row++) {
                falls |= ids[row] | (ids[row] - ids[row - 1]);
            }
            if (falls < 0 || (to < rows && timesMs[to] < startMs)) {
                throw new MalformedBytesException("its rows are not in the order of their seconds and ids");
            }
            highest = Math.max(highest, ids[to - 1]);
        }
        return highest;
    }

    private static int endOfSecond(long[] timesMs, int from, int rows, long startMs) {
        int row = from + 1;
        while (row < rows && Long.compareUnsigned(timesMs[row] - startMs, 1000) < 0) {
            row++;
        }
        return row;
    }
}
