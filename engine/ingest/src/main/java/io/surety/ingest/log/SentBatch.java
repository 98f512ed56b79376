package io.surety.ingest.log;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.stream.IntStream;

/** A client's batch at the leader, both decoded and as it was sent. One object serves batch after batch. */
public final class SentBatch {
    private final ReadingBatch readings;
    private final int[] columnStarts;
    private byte[] bytes = {};

    public SentBatch(StreamSchema schema) {
        readings = new ReadingBatch(schema, 0);
        columnStarts = new int[schema.columns().size() + 1];
    }

    /** Replaces the last batch, or throws {@link MalformedBytesException} if the bytes are not one of this stream. */
    public SentBatch load(byte[] sent) {
        bytes = sent;
        readings.load(sent, columnStarts);
        if (readings.hasRanks() && IntStream.range(0, readings.size()).anyMatch(readings::isVoid)) {
            throw new MalformedBytesException("a rank is marked as void, which only the table decides");
        }
        return this;
    }

    public ReadingBatch readings() {
        return readings;
    }

    /** Those of the columns that are not keys. */
    int valueBytes() {
        int count = bytes.length;
        for (int column : readings.schema().keyColumns()) {
            count -= columnStarts[column + 1] - columnStarts[column];
        }
        return count;
    }

    /** Writes the sender's own bytes, which spares encoding them again. */
    void copyColumn(ByteWriter out, int column) {
        out.putRaw(bytes, columnStarts[column], columnStarts[column + 1] - columnStarts[column]);
    }
}
