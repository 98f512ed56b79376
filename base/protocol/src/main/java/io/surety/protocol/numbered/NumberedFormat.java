package io.surety.protocol.numbered;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A stream's batch with ids in place of some keys. The numbered rows come first, by second and then by id, so that an id
 * takes few bits and a replica walks its arrays in order. The strangers follow, with their keys.
 *
 * <pre>
 * batch = 3, rows, columns, {@link Proof}, the strangers as a batch or nothing, parts
 * part  = rows, length as 4 bytes, times, {@link IdSteps}, the other columns but keys
 * </pre>
 *
 * A part ends with a second, so that a leader can cut off late ones without encoding anything.
 */
public final class NumberedFormat {
    /** The id of a stranger. */
    public static final int NO_ID = -1;

    /** Every id fits in so many. */
    public static final int ID_BITS = 22;

    /** Seconds with fewer rows share a part, whose head would cost more than they do. */
    private static final int FEWEST_PART_ROWS = 32;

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

    private record Part(int rows, ByteReader columns) {
        static Part next(ByteReader in, int mostRows) {
            int rows = in.getCount(mostRows);
            int length = in.getInt();
            if (rows == 0) {
                throw new MalformedBytesException("a part of it has no rows");
            }
            return new Part(rows, new ByteReader(in.array(), in.skip(length), length));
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
        Set<Long> slides = new LinkedHashSet<>();
        for (int left = head.numbered(); left > 0; ) {
            Part part = Part.next(head.rest, left);
            slides.addAll(ReadingBatch.slidesOfColumn(part.columns, part.rows));
            left -= part.rows;
        }
        if (head.strangers.length > 0) {
            slides.addAll(ReadingBatch.slidesOf(schema, head.strangers));
        }
        return List.copyOf(slides);
    }

    /** How many of a batch's first rows, up to a limit, can be {@link #cut} off. Its last part cannot. */
    public static int mostToCut(byte[] numbered, int limit) {
        Head head = Head.of(numbered);
        int most = Math.min(limit, head.numbered() - 1);
        for (int rows = 0; ; ) {
            int more = Part.next(head.rest, head.rows).rows;
            if (rows + more > most) {
                return rows;
            }
            rows += more;
        }
    }

    /** The batch without its first rows, and with no proof. */
    public static byte[] cut(byte[] numbered, int rows) {
        Head head = Head.of(numbered);
        ByteReader in = head.rest;
        for (int left = rows; left > 0; ) {
            left -= Part.next(in, left).rows;
        }
        ByteWriter start = writeHead(new ByteWriter(), head.rows - rows, head.columns, 0, head.strangers);
        byte[] rest = Arrays.copyOf(start.toBytes(), start.size() + in.remaining());
        System.arraycopy(numbered, in.skip(0), rest, start.size(), in.remaining());
        return rest;
    }

    private static ByteWriter writeHead(ByteWriter out, int rows, int columns, long proof, byte[] strangers) {
        return out.putByte(ReadingBatch.NUMBERED_VERSION)
                .putVarint(rows)
                .putVarint(columns)
                .putLong(proof)
                .putBytes(strangers);
    }

    /** The columns that numbered rows have, but for the time. */
    int[] lastColumns() {
        return lastColumns;
    }

    byte[] write(ReadingBatch numbered, int[] ids, ReadingBatch strangers, long proof) {
        byte[] keyed = strangers.size() == 0 ? new byte[0] : strangers.encode();
        int rows = numbered.size();
        ByteWriter out = writeHead(
                new ByteWriter(64 + keyed.length + rows * (3 + 3 * lastColumns.length)),
                rows + strangers.size(),
                schema.columns().size(),
                proof,
                keyed);
        long[] timesMs = numbered.longs(schema.timeColumn());
        for (int from = 0, to; from < rows; from = to) {
            to = endOfSecond(timesMs, Math.min(rows, from + FEWEST_PART_ROWS) - 1, rows);
            int start = out.putVarint(to - from).putInt(0).size();
            numbered.writeNumbers(out, schema.timeColumn(), from, to - from);
            IdSteps.write(out, ids, from, to - from);
            for (int column : lastColumns) {
                numbered.writeNumbers(out, column, from, to - from);
            }
            int end = out.size();
            out.resize(start - Integer.BYTES);
            out.putInt(end - start).resize(end);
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
        for (int from = 0; from < rows.size(); ) {
            Part part = Part.next(in, rows.size() - from);
            read(part, head.columns, rows, ids, from);
            from += part.rows;
        }
        requireEnd(in);
        strangers.truncate(0);
        if (head.strangers.length > 0) {
            strangers.load(head.strangers);
            if (ReadingBatch.columnCount(head.strangers) != head.columns) {
                throw new MalformedBytesException("its strangers have other columns than its numbered rows");
            }
            rows.addRows(strangers);
        }
    }

    private void read(Part part, int columns, ReadingBatch rows, int[] ids, int from) {
        ByteReader in = part.columns;
        rows.readNumbers(in, schema.timeColumn(), from, part.rows);
        IdSteps.read(in, ids, from, part.rows);
        for (int column : lastColumns) {
            if ((column < columns) != (in.remaining() > 0)) {
                throw new MalformedBytesException("its bytes are not those of " + columns + " columns");
            }
            rows.readNumbers(in, column, from, part.rows);
        }
        requireEnd(in);
    }

    private static void requireEnd(ByteReader in) {
        if (in.remaining() > 0) {
            throw new MalformedBytesException(in.remaining() + " bytes follow its last column");
        }
    }

    /** Throws {@link MalformedBytesException} unless the first rows are in order, with no id below 0. Returns the highest id. */
    public static int requireOrder(long[] timesMs, int[] ids, int rows) {
        int highest = NO_ID;
        for (int from = 0, to; from < rows; from = to) {
            to = endOfSecond(timesMs, from, rows);
            int falls = ids[from];
            for (int row = from + 1; row < to; row++) {
                falls |= ids[row] | (ids[row] - ids[row - 1]);
            }
            if (falls < 0 || (to < rows && timesMs[to] < timesMs[from])) {
                throw new MalformedBytesException("its rows are not in the order of their seconds and ids");
            }
            highest = Math.max(highest, ids[to - 1]);
        }
        return highest;
    }

    private static int endOfSecond(long[] timesMs, int from, int rows) {
        long startMs = timesMs[from] - Math.floorMod(timesMs[from], 1000);
        int row = from + 1;
        while (row < rows && Long.compareUnsigned(timesMs[row] - startMs, 1000) < 0) {
            row++;
        }
        return row;
    }
}
