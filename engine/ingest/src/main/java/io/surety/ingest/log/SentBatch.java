package io.surety.ingest.log;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.numbered.NumberedFormat;
import io.surety.protocol.numbered.NumberedWriter;
import io.surety.storage.block.HashKeyTable;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A client's batch at the leader, on its way to the log. One object serves batch after batch, each within one task of the
 * loop, in which the keys do not change.
 *
 * <p>An id passes to another key only when the floor reaches its newest reading. So the log has ids only for keys with a
 * reading past some slide, and they hold wherever the floor has not passed that slide.
 */
public final class SentBatch {
    private final NumberedBatch batch;
    private final NumberedWriter writer;

    /** The sender's own, until its rows are changed. */
    private byte @Nullable [] bytes;

    private int cutRows;
    private boolean lookedUp;
    private IntUnaryOperator rowOfLogged = IntUnaryOperator.identity();

    public SentBatch(StreamSchema schema) {
        batch = new NumberedBatch(schema);
        writer = new NumberedWriter(schema);
    }

    /** Replaces the last batch by one with keys, or throws {@link MalformedBytesException} if the bytes are none of this stream. */
    public SentBatch load(byte[] sent) {
        if (NumberedFormat.isNumbered(sent)) {
            throw new MalformedBytesException("it has ids in place of keys");
        }
        decode(sent);
        return this;
    }

    /**
     * Likewise for a batch of either kind.
     *
     * @throws SuretyException unless each id is that of the key which the sender means
     */
    public SentBatch load(byte[] sent, ActiveIds active, long activeAfter) {
        HashKeyTable keys = active.keys();
        decode(sent);
        int numbered = batch.numbered();
        if (numbered == 0) {
            return this;
        }
        long[] timesMs = readings().longs(readings().schema().timeColumn());
        if (NumberedFormat.requireOrder(timesMs, batch.ids(), numbered) >= keys.idLimit()
                || keys.proofOf(batch.ids(), numbered) != NumberedFormat.proofOf(sent)) {
            throw staleIds();
        }
        if (!active.allArePast(activeAfter, batch.ids(), numbered)) {
            if (!active.allArePast(active.floor(), batch.ids(), numbered)) {
                throw staleIds();
            }
            dropIds(keys);
        }
        return this;
    }

    public static SuretyException staleIds() {
        return new SuretyException(ErrorCode.STALE_IDS, "the batch's ids do not hold here; send its keys");
    }

    private void decode(byte[] sent) {
        bytes = sent;
        cutRows = 0;
        lookedUp = false;
        batch.decode(sent);
        ReadingBatch readings = readings();
        if (readings.hasRanks() && IntStream.range(0, readings.size()).anyMatch(readings::isVoid)) {
            throw new MalformedBytesException("a rank is marked as void, which only the table decides");
        }
    }

    public NumberedBatch decoded() {
        return batch;
    }

    /** Those that came with ids lack their keys. */
    public ReadingBatch readings() {
        return batch.readings();
    }

    /** Gives every row its key, in place of any id. */
    public void dropIds(HashKeyTable keys) {
        if (batch.numbered() > 0) {
            batch.dropIds(keys);
            bytes = null;
            lookedUp = false;
        }
    }

    /** How many of the first rows are before a time, and can be {@link #cut} off. */
    public int mostToCut(long beforeMs) {
        if (bytes == null || batch.numbered() == 0 || batch.hasManyStrangers()) {
            return 0;
        }
        long[] timesMs = readings().longs(readings().schema().timeColumn());
        int early = 0;
        while (early < batch.numbered() && timesMs[early] < beforeMs) {
            early++;
        }
        return early == 0 ? 0 : NumberedFormat.mostToCut(bytes, early);
    }

    /** Leaves its first rows out of the log, though not out of {@link #readings}. Only {@link #encode} may follow. */
    public void cut(int rows) {
        bytes = NumberedFormat.cut(Objects.requireNonNull(bytes), rows);
        cutRows = rows;
    }

    /** Keeps some rows, which ascend. */
    public void keep(int[] rows) {
        batch.keep(rows);
        bytes = null;
    }

    /** Each row's id, or ABSENT for an unknown key. */
    public int[] findIds(HashKeyTable keys) {
        int rows = readings().size();
        for (int from = batch.numbered(); !lookedUp && from < rows; from += HashKeyTable.LOOKUP_ROWS) {
            keys.findAll(readings(), from, Math.min(HashKeyTable.LOOKUP_ROWS, rows - from), batch.ids());
        }
        lookedUp = true;
        return batch.ids();
    }

    /** The log's bytes. They are the sender's own if it has numbered its rows, or they are a table's, whose order matters. */
    public byte[] encode(ActiveIds active, long activeAfter) {
        ReadingBatch readings = readings();
        rowOfLogged = IntUnaryOperator.identity();
        if (readings.schema().ofTable()) {
            return bytes == null ? readings.encode() : bytes;
        } else if (bytes != null && !batch.hasManyStrangers()) {
            int first = cutRows;
            rowOfLogged = row -> first + row;
            return bytes;
        }
        int[] ids = findIds(active.keys());
        active.keepThosePast(activeAfter, ids, batch.numbered(), readings.size());
        lookedUp = false;
        NumberedWriter.Written written = writer.write(readings, ids, 0);
        rowOfLogged = written.sourceRow();
        return written.bytes();
    }

    /** For each row that was last encoded, its place in {@link #readings}. It outlasts this batch. */
    public IntUnaryOperator rowOfLogged() {
        return rowOfLogged;
    }
}
