package io.surety.client;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends one stream's readings until each has a verdict. Thread-safe. */
public final class StreamWriter implements AutoCloseable {
    private final long streamId;
    private final StreamSchema schema;
    private final List<ColumnType> keyTypes;
    private final Outbox outbox;
    private final Runnable wakeDispatcher;

    StreamWriter(long streamId, StreamSchema schema, Outbox outbox, Runnable wakeDispatcher) {
        this.streamId = streamId;
        this.schema = schema;
        this.keyTypes = schema.keyColumns().stream()
                .map(column -> schema.columns().get(column).type())
                .toList();
        this.outbox = outbox;
        this.wakeDispatcher = wakeDispatcher;
    }

    /** Never reused in its cluster, even by a later stream of the same name. */
    public long streamId() {
        return streamId;
    }

    public StreamSchema schema() {
        return schema;
    }

    /** An empty batch, to fill through its columns or with {@link Rows#add}. */
    public ReadingBatch newBatch() {
        return new ReadingBatch(schema, 16);
    }

    /**
     * Sends a batch of any size. Its rows are copied, so the caller may reuse it. Texts lose their outer spaces.
     * Blocks while too many readings await
     * their verdicts. A reading that was resent after a failure may be reported as a duplicate of itself.
     *
     * @return the verdicts, on a thread that all writers share and that must not be kept long. It fails with a {@link
     *     SuretyException} if the stream is deleted, the client is closed or it gives up; some rows may have been saved.
     */
    public CompletableFuture<Verdicts> send(ReadingBatch batch) {
        requireOwn(batch);
        return outbox.add(Rows.withCleanTexts(batch), wakeDispatcher);
    }

    /**
     * A new handle for a key, whose parts are given in the key's order, as for {@link Rows#add}.
     *
     * @throws IllegalArgumentException if that is no key of this stream, or the stream is a table
     */
    public KeyHandle handleOf(Object... key) {
        requireStream();
        return new KeyHandle(keyTypes, Rows.ofKey(schema, key));
    }

    /** Like {@link #send(ReadingBatch)}, but row i has the key of {@code keys[i]}, whatever is in its key columns. */
    @SuppressWarnings("ReferenceEquality") // Only a short cut.
    public CompletableFuture<Verdicts> send(ReadingBatch batch, KeyHandle[] keys) {
        requireOwn(batch);
        requireStream();
        for (int row = 0; row < batch.size(); row++) {
            KeyHandle handle = row < keys.length ? keys[row] : null;
            if (handle == null || (handle.types != keyTypes && !handle.types.equals(keyTypes))) {
                throw new IllegalArgumentException("row " + row + " has no handle for a key of this stream");
            }
        }
        return outbox.add(batch, keys, wakeDispatcher);
    }

    private void requireOwn(ReadingBatch batch) {
        if (!batch.schema().equals(schema)) {
            throw new IllegalArgumentException("the batch has another stream's schema");
        }
    }

    private void requireStream() {
        if (schema.ofTable()) {
            throw new IllegalArgumentException("a table's rows must be sent with their keys");
        }
    }

    /** Sends one reading, given as for {@link Rows#add}. */
    public CompletableFuture<Verdicts> sendRow(Object... values) {
        ReadingBatch batch = new ReadingBatch(schema, 1);
        Rows.add(batch, values);
        return send(batch);
    }

    /**
     * Waits until the future of every earlier send is complete. Do not call it from a callback of one.
     *
     * @throws SuretyException if any of those failed, unless an earlier flush has reported that
     */
    public void flush() {
        CompletableFuture<Void> answered = outbox.sealAll();
        wakeDispatcher.run();
        SuretyClient.await(answered);
    }

    /** Completes as a flush would return. */
    CompletableFuture<Void> answered() {
        return outbox.answers();
    }

    /** Refuses further sends, then flushes. */
    @Override
    public void close() {
        outbox.close();
        flush();
    }
}
