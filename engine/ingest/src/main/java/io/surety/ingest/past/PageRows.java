package io.surety.ingest.past;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.util.function.BooleanSupplier;

/** The rows of one page, which ends when it is large or its time is up. */
public final class PageRows {
    /** About the most heap that a page takes, once decoded. */
    public static final int MOST_BYTES = 512 << 10;

    private static final int BYTES_OF_A_TEXT = 48;

    private final ReadingBatch batch;
    private final int[] textColumns;
    private final BooleanSupplier timeIsUp;
    private long bytes;

    public PageRows(StreamSchema schema, BooleanSupplier timeIsUp) {
        this.batch = new ReadingBatch(schema, 0);
        this.textColumns = schema.textColumns();
        this.timeIsUp = timeIsUp;
    }

    public ReadingBatch batch() {
        return batch;
    }

    /** Counts the row that was added last. */
    void noteRow() {
        bytes += (long) Long.BYTES * batch.schema().columns().size();
        for (int column : textColumns) {
            bytes += BYTES_OF_A_TEXT + 2L * batch.strings(column)[batch.size() - 1].length();
        }
    }

    boolean isFull() {
        return bytes >= MOST_BYTES;
    }

    /** Ask only after some progress, so that every page makes some. */
    boolean isOver() {
        return isFull() || timeIsUp.getAsBoolean();
    }
}
