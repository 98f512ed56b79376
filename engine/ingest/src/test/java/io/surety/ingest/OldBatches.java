package io.surety.ingest;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import java.util.stream.LongStream;

/** Writes batches as leaders did up to format 7. */
final class OldBatches {
    private OldBatches() {}

    static byte[] ofStrangers(ReadingBatch batch) {
        int rows = batch.size();
        ByteWriter out = new ByteWriter().putSigned(0).putVarint(rows).putVarint(rows);
        PackedLongs.write(out, LongStream.range(0, rows).toArray(), 0, rows);
        PackedLongs.write(out, new long[rows], 0, rows);
        for (int column = 0; column < batch.schema().columns().size(); column++) {
            batch.writeColumn(out, column);
        }
        return out.toBytes();
    }
}
