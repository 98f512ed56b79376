package io.surety.operators.graph;

import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One slide of a vertex's output: batches of readings. They have whole keys, so they mean the same at every partition. */
public final class Parcel {
    private static final int VERSION = 1;

    /** So that a derived stream can log a large slide a few batches at a time. */
    private static final int MAX_BATCH_BYTES = 256 << 10;

    private Parcel() {}

    /** The batches may have any number of rows. */
    public static byte[] encode(List<ReadingBatch> batches) {
        ByteWriter out = new ByteWriter().putByte(VERSION);
        batches.stream().filter(batch -> batch.size() > 0).forEach(batch -> write(out, batch));
        return out.toBytes();
    }

    /** Of batches that are encoded already, and not empty. */
    public static byte[] of(List<byte[]> batches) {
        ByteWriter out = new ByteWriter().putByte(VERSION);
        batches.forEach(out::putBytes);
        return out.toBytes();
    }

    public static List<ReadingBatch> decode(StreamSchema schema, byte[] parcel) {
        return batchesOf(parcel).stream()
                .map(batch -> ReadingBatch.decode(schema, batch))
                .toList();
    }

    /** Its batches, still encoded. None is empty. */
    public static List<byte[]> batchesOf(byte[] parcel) {
        ByteReader in = new ByteReader(parcel);
        int version = in.getByte();
        if (version != VERSION) {
            throw new MalformedBytesException("a parcel has the unknown version " + version);
        }
        List<byte[]> batches = new ArrayList<>();
        while (in.remaining() > 0) {
            batches.add(in.getBytes());
        }
        return batches;
    }

    /** A span of parcels, with only the rows whose first key column hashes into a range. */
    public static Span within(HashRange keys, Span slides, Function<Span.Item, List<ReadingBatch>> decode) {
        if (keys.equals(HashRange.ALL)) {
            return slides;
        }
        List<Span.Item> items = new ArrayList<>();
        for (Span.Item item : slides.items()) {
            byte[] share = within(keys, decode.apply(item));
            if (share != null) {
                items.add(new Span.Item(item.slide(), share));
            }
        }
        return new Span(slides.after(), slides.through(), items);
    }

    /** A parcel of the rows whose first key column hashes into a range, in order. Null if there are none. */
    public static byte @Nullable [] within(HashRange keys, List<ReadingBatch> batches) {
        List<ReadingBatch> kept = new ArrayList<>();
        for (ReadingBatch batch : batches) {
            int[] rows = new int[batch.size()];
            int count = 0;
            for (int row = 0; row < rows.length; row++) {
                rows[count] = row;
                count += keys.contains(batch.hashOf(row)) ? 1 : 0;
            }
            if (count > 0) {
                kept.add(batch.select(Arrays.copyOf(rows, count)));
            }
        }
        return kept.isEmpty() ? null : encode(kept);
    }

    private static void write(ByteWriter out, ReadingBatch batch) {
        byte[] encoded = batch.size() > ReadingBatch.MAX_ROWS ? null : batch.encode();
        if (encoded != null && (encoded.length <= MAX_BATCH_BYTES || batch.size() == 1)) {
            out.putBytes(encoded);
        } else {
            int half = batch.size() / 2;
            write(out, batch.select(IntStream.range(0, half).toArray()));
            write(out, batch.select(IntStream.range(half, batch.size()).toArray()));
        }
    }
}
