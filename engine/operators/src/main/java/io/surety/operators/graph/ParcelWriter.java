package io.surety.operators.graph;

import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.KeyOfRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Makes a {@link Parcel} that can be shared out: it sorts many rows at a time by hash, and cuts them into small batches. */
final class ParcelWriter {

    private static final int SORTED_ROWS = 1 << 15;

    /** A reader decodes two of so many, at its range's ends. */
    private static final int BATCHES_PER_SORT = 64;

    private static final int LEAST_BATCH_ROWS = 128;
    private static final int UNASKED_BYTES = 1 << 20;
    private static final int RUN_BITS = Integer.SIZE - 1;

    private final ByteWriter out = Parcel.begin();
    private final ReadingBatch held;
    private final KeyOfRows routingKey;
    private final LongConsumer beforeCopies;

    /** @param beforeCopies told what it may soon take on top of its {@link #heapBytes}. It may throw. */
    ParcelWriter(StreamSchema schema, LongConsumer beforeCopies) {
        this.beforeCopies = beforeCopies;
        held = new ReadingBatch(schema, 0);
        routingKey = KeyOfRows.routing(schema);
    }

    static long bytesOf(ReadingBatch rows) {
        return (long) Long.BYTES * rows.size() * rows.schema().columns().size();
    }

    void add(ReadingBatch rows) {
        held.addRows(rows);
        if (held.size() >= SORTED_ROWS) {
            writeHeld();
        }
    }

    long heapBytes() {
        return bytesOf(held) + out.size();
    }

    /** Null if it has no rows. */
    byte @Nullable [] finish() {
        writeHeld();
        return Parcel.finish(out);
    }

    /** A home's plugs come one after another, so it hashes and sorts runs of rows. */
    private void writeHeld() {
        IntArrayList starts = routingKey.startsOfRuns(held);
        long[] runs = new long[starts.size() - 1];
        Arrays.setAll(runs, run -> held.hashOf(starts.getInt(run)) << RUN_BITS | run);
        Arrays.sort(runs);

        int[] order = new int[held.size()];
        int placed = 0;
        for (long hashAndRun : runs) {
            int run = (int) hashAndRun & Integer.MAX_VALUE;
            for (int row = starts.getInt(run), end = starts.getInt(run + 1); row < end; row++) {
                order[placed++] = row;
            }
        }

        int step = Math.max(LEAST_BATCH_ROWS, order.length / BATCHES_PER_SORT);
        for (int from = 0; from < order.length; from += step) {
            ReadingBatch rows = held.select(Arrays.copyOfRange(order, from, Math.min(order.length, from + step)));
            Parcel.write(out, new HashRange(rows.hashOf(0), rows.hashOf(rows.size() - 1) + 1), rows);
            // Rows that share a long text weigh next to nothing until they are written.
            if (out.size() > UNASKED_BYTES) {
                beforeCopies.accept((Parcel.COPIES - 1L) * out.size());
            }
        }
        held.truncate(0);
    }
}
