package io.surety.operators.graph;

import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.Span;
import io.surety.storage.block.KeyOfRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One slide of a vertex's output: batches of readings. They have whole keys, so they mean the same at every partition.
 * Each batch is labelled with the hashes that it spans, so most go to their reader without being decoded.
 */
public final class Parcel {

    /** How many times its size one may take while it is made: its buffer doubles, and is copied at the end. */
    public static final int COPIES = 3;

    private static final int VERSION = 2;

    /** So that a derived stream can log a large slide a few batches at a time. */
    private static final int MAX_BATCH_BYTES = 256 << 10;

    /** The most that comes before a batch's rows: three varints. */
    private static final int LABEL_BYTES = 15;

    /** A few milliseconds of work. */
    private static final int MOST_SCANNED_A_PAGE = 4 << 20;

    private record Batch(HashRange keys, byte[] rows) {

        void write(ByteWriter out) {
            out.putVarint(keys.from()).putVarint(keys.width()).putBytes(rows);
        }
    }

    /** Makes the rows [from, to) of a batch. */
    public interface Slices {
        /** It is told how large the parcel is so far. */
        ReadingBatch of(int from, int to, int writtenBytes);
    }

    /** Some of a parcel's rows, as a parcel, and where the rest begin. */
    public record Page(byte[] parcel, int nextOffset) {
        public static final int END = -1;
    }

    /** A parcel that is too large to read at once. */
    public interface Stored {
        /** Fewer bytes only at its end. */
        byte[] read(int offset, int length);
    }

    private Parcel() {}

    /** Keeps the rows' order, so it costs more to share out than a {@link ParcelWriter}'s. The batches may have any number of rows. */
    public static byte[] encode(List<ReadingBatch> batches) {
        ByteWriter out = begin();
        batches.forEach(batch -> write(out, HashRange.ALL, batch));
        return out.toBytes();
    }

    /** The same of one batch that is too large to make at once. */
    public static byte[] encode(int rowCount, Slices rows) {
        ByteWriter out = begin();
        write(out, HashRange.ALL, rows, 0, rowCount);
        return out.toBytes();
    }

    /** The same of batches that are encoded already, and not empty. */
    public static byte[] of(List<byte[]> batches) {
        ByteWriter out = begin();
        batches.forEach(rows -> new Batch(HashRange.ALL, rows).write(out));
        return out.toBytes();
    }

    public static List<ReadingBatch> decode(StreamSchema schema, byte[] parcel) {
        return batchesOf(parcel).stream()
                .map(batch -> ReadingBatch.decode(schema, batch))
                .toList();
    }

    /** Its batches, still encoded. None is empty. */
    public static List<byte[]> batchesOf(byte[] parcel) {
        return read(parcel).stream().map(Batch::rows).toList();
    }

    /** A span of parcels, with only the rows whose first key column hashes into a range. */
    public static Span within(HashRange keys, Span slides, StreamSchema schema) {
        if (keys.equals(HashRange.ALL)) {
            return slides;
        }
        List<Span.Item> items = new ArrayList<>();
        for (Span.Item item : slides.items()) {
            byte[] share = within(keys, item.value(), schema);
            if (share != null) {
                items.add(new Span.Item(item.slide(), share));
            }
        }
        return new Span(slides.after(), slides.through(), items);
    }

    private static byte @Nullable [] within(HashRange keys, byte[] parcel, StreamSchema schema) {
        ByteWriter out = begin();
        read(parcel).forEach(batch -> writeWithin(out, keys, batch, schema));
        return finish(out);
    }

    /** The batches that {@link #within} would give, from an offset and until they have so many bytes. The first offset is 0. */
    public static Page pageWithin(HashRange keys, Stored parcel, int offset, int pageBytes, StreamSchema schema) {
        ByteWriter out = begin();
        int at = Math.max(offset, out.size());
        for (int scanned = 0; out.size() <= pageBytes && scanned < MOST_SCANNED_A_PAGE; ) {
            byte[] label = parcel.read(at, LABEL_BYTES);
            if (label.length == 0) {
                return new Page(out.toBytes(), Page.END);
            }
            ByteReader in = new ByteReader(label);
            HashRange spanned = readRange(in);
            int length = in.getCount(Integer.MAX_VALUE);
            at += label.length - in.remaining();
            if (keys.overlaps(spanned)) {
                writeWithin(out, keys, new Batch(spanned, parcel.read(at, length)), schema);
                scanned += length;
            }
            at += length;
        }
        return new Page(out.toBytes(), at);
    }

    private static void writeWithin(ByteWriter out, HashRange keys, Batch batch, StreamSchema schema) {
        if (keys.contains(batch.keys)) {
            batch.write(out);
        } else if (keys.overlaps(batch.keys)) {
            ReadingBatch rows = ReadingBatch.decode(schema, batch.rows);
            write(out, keys, rows.select(rowsWithin(keys, rows)));
        }
    }

    static ByteWriter begin() {
        return new ByteWriter().putByte(VERSION);
    }

    /** Null if it has no rows. */
    static byte @Nullable [] finish(ByteWriter out) {
        return out.size() == 1 ? null : out.toBytes();
    }

    static void write(ByteWriter out, HashRange keys, ReadingBatch rows) {
        write(out, keys, (from, to, _) -> to - from == rows.size() ? rows : slice(rows, from, to), 0, rows.size());
    }

    private static void write(ByteWriter out, HashRange keys, Slices rows, int from, int to) {
        int count = to - from;
        if (count == 0) {
            return;
        }
        byte[] encoded = count > ReadingBatch.MAX_ROWS || beginsTooLarge(rows, from, count, out.size())
                ? null
                : rows.of(from, to, out.size()).encode();
        if (encoded != null && (encoded.length <= MAX_BATCH_BYTES || count == 1)) {
            new Batch(keys, encoded).write(out);
        } else {
            write(out, keys, rows, from, from + count / 2);
            write(out, keys, rows, from + count / 2, to);
        }
    }

    /** Whole pages are packed alike whatever follows them, so a few can show that wide rows need not all be made. */
    private static boolean beginsTooLarge(Slices rows, int from, int count, int writtenBytes) {
        for (int first = 8 * PackedLongs.PAGE; first <= count / 2; first *= 4) {
            if (rows.of(from, from + first, writtenBytes).encode().length > MAX_BATCH_BYTES) {
                return true;
            }
        }
        return false;
    }

    private static List<Batch> read(byte[] parcel) {
        ByteReader in = new ByteReader(parcel);
        int version = in.getByte();
        if (version != VERSION) {
            throw new MalformedBytesException("a parcel has the unknown version " + version);
        }
        List<Batch> batches = new ArrayList<>();
        while (in.remaining() > 0) {
            batches.add(new Batch(readRange(in), in.getBytes()));
        }
        return batches;
    }

    private static HashRange readRange(ByteReader in) {
        long from = in.getVarint();
        return new HashRange(from, from + in.getVarint());
    }

    private static int[] rowsWithin(HashRange keys, ReadingBatch rows) {
        IntArrayList starts = KeyOfRows.routing(rows.schema()).startsOfRuns(rows);
        IntArrayList kept = new IntArrayList(rows.size());
        for (int run = 1; run < starts.size(); run++) {
            boolean wanted = keys.contains(rows.hashOf(starts.getInt(run - 1)));
            for (int row = starts.getInt(run - 1); wanted && row < starts.getInt(run); row++) {
                kept.add(row);
            }
        }
        return kept.toIntArray();
    }

    private static ReadingBatch slice(ReadingBatch rows, int from, int to) {
        return rows.select(IntStream.range(from, to).toArray());
    }
}
