package io.surety.ingest.leader;

import io.surety.ingest.Receipt;
import io.surety.ingest.log.BatchBuffers;
import io.surety.ingest.log.SentBatch;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.platform.Buffers;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.numbered.NumberedFormat;
import io.surety.storage.block.HashKeyTable;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Makes the {@link Receipt.Lesson} for a batch that has its verdicts, and whose sender learns ids. */
final class Lessons {
    private Lessons() {}

    /** Throws if it must name a key that has lost its id meanwhile. */
    static Receipt.Lesson of(
            byte[] batch, Receipt receipt, PartitionMachine machine, StreamSchema schema, Buffers buffers) {
        SentBatch sent = BatchBuffers.of(buffers, schema).sent();
        HashKeyTable keys = machine.store().keys();
        byte[] strangers = NumberedFormat.strangersOf(batch);
        int[] ids = {};
        if (strangers.length > 0 && !schema.ofTable()) {
            ids = Arrays.copyOf(
                    sent.load(strangers).findIds(keys), sent.readings().size());
            machine.activeIds().keepThosePast(machine.activeAfter(machine.clockMs()), ids, 0, ids.length);
        }
        int[] rows = NumberedFormat.isNumbered(batch) ? receipt.rowsToRead() : new int[0];
        if (rows.length == 0) {
            return new Receipt.Lesson(ids, new byte[0]);
        }
        ReadingBatch keyed = sent.load(
                        batch, machine.activeIds(), machine.store().floor())
                .decoded()
                .select(rows, keys);
        // The router may not have heard of the newest columns, but it knows the sender's.
        int nullable = (int) ReadingBatch.columnCount(batch) - schema.requiredColumns();
        ReadingBatch asSent =
                new ReadingBatch(schema.withCoded(schema.nullable().subList(0, nullable)), rows.length);
        asSent.addRows(keyed, IntStream.range(0, rows.length).toArray(), 0, rows.length);
        return new Receipt.Lesson(ids, asSent.encode());
    }
}
