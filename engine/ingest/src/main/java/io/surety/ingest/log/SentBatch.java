package io.surety.ingest.log;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.numbered.NumberedFormat;
import io.surety.protocol.numbered.NumberedWriter;
import io.surety.storage.block.HashKeyTable;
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
    public SentBatch load(byte[] sent, HashKeyTable keys, long floor, long activeAfter) {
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
        if (!allHaveReadingsPast(activeAfter, keys)) {
            if (!allHaveReadingsPast(floor, keys)) {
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
        lookedUp = false;
        batch.decode(sent);
        ReadingBatch readings = readings();
        if (readings.hasRanks() && IntStream.range(0, readings.size()).anyMatch(readings::isVoid)) {
            throw new MalformedBytesException("a rank is marked as void, which only the table decides");
        }
    }

    private boolean allHaveReadingsPast(long slide, HashKeyTable keys) {
        int[] ids = batch.ids();
        boolean all = true;
        for (int row = 0, numbered = batch.numbered(); row < numbered; row++) {
            all &= keys.hasReadingPast(ids[row], slide);
        }
        return all;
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
    public byte[] encode(HashKeyTable keys, long activeAfter) {
        ReadingBatch readings = readings();
        rowOfLogged = IntUnaryOperator.identity();
        if (readings.schema().ofTable()) {
            return bytes == null ? readings.encode() : bytes;
        } else if (bytes != null && !batch.hasManyStrangers()) {
            return bytes;
        }
        int[] ids = findIds(keys);
        keys.keepActive(ids, batch.numbered(), readings.size() - batch.numbered(), activeAfter);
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
