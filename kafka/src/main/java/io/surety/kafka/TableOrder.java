package io.surety.kafka;

import io.surety.protocol.ReadingBatch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Keeps a tombstone and the rows beside it in their partition's order. A table goes by times, and a tombstone's is Kafka's,
 * while a row's may be rounded or from another clock. Times that are further apart than {@code ahead} are taken as meant.
 */
final class TableOrder {
    private static final int MAX_KEYS = 50_000;

    private record Key(TopicPartition partition, List<Object> values) {}

    private record Change(long offset, long timeMs, boolean tombstone) {}

    /** The latest change of each key that was changed of late. */
    private final SequencedMap<Key, Change> latest = new LinkedHashMap<>();

    /** Dates a tombstone after the row that it follows. Returns false for a row that the tombstone before it would undo. */
    boolean admit(SinkRecord record, ReadingBatch rows, int row) {
        Key key = new Key(Delivery.partitionOf(record), rows.keyOf(row));
        long[] times = rows.longs(rows.schema().timeColumn());
        boolean tombstone = record.value() == null;
        Change before = latest.get(key);
        if (before != null
                && before.offset < record.originalKafkaOffset()
                && before.timeMs >= times[row]
                && before.timeMs - times[row] <= rows.schema().aheadMs()) {
            if (!tombstone) {
                return !before.tombstone;
            }
            times[row] = before.tombstone ? before.timeMs : before.timeMs + 1;
        }
        latest.putLast(key, new Change(record.originalKafkaOffset(), times[row], tombstone));
        if (latest.size() > MAX_KEYS) {
            latest.pollFirstEntry();
        }
        return true;
    }
}
