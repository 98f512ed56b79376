package io.surety.kafka;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a tombstone and the rows beside it in their partition's order. A table goes by times, and a tombstone's is Kafka's,
 * while a row's may be rounded or from another clock.
 */
final class TableOrder {
    static final int MAX_KEYS = 100_000;

    private record Key(TopicPartition partition, List<Object> values) {}

    /** @param ownMs the time that it came with */
    private record Change(
            long ownMs,
            long timeMs,
            boolean tombstone,
            @Nullable Row lastRow) {}

    private record Row(long ownMs, long timeMs, List<Object> values) {}

    /** The latest change of each key that was changed of late. */
    private final SequencedMap<Key, Change> latest = new LinkedHashMap<>();

    /** Times that are further apart are taken as meant, such as that of a tariff which begins tomorrow. */
    static long reachMs(StreamSchema table) {
        return Math.min(table.aheadMs(), 60_000);
    }

    /** Dates a change just after the one that it follows, if it would otherwise lose by another clock. */
    void date(SinkRecord record, ReadingBatch rows, int row) {
        Key key = new Key(Delivery.partitionOf(record), rows.keyOf(row));
        long[] times = rows.longs(rows.schema().timeColumn());
        long ownMs = times[row];
        boolean tombstone = record.value() == null;
        Change before = latest.get(key);
        Row lastRow = before == null ? null : before.lastRow;
        List<Object> values =
                rows.valuesOf(row, IntStream.range(0, rows.schema().columns().size()));
        // A resend never overwrites a later change.
        if (!tombstone && lastRow != null && (ownMs < lastRow.ownMs || values.equals(lastRow.values))) {
            times[row] = ownMs < lastRow.ownMs ? ownMs : lastRow.timeMs;
            return;
        }
        if (before != null && ownMs <= before.timeMs && before.timeMs - ownMs <= reachMs(rows.schema())) {
            boolean sameClock = tombstone == before.tombstone;
            if (sameClock && ownMs < before.ownMs) {
                return;
            }
            // Rows of one time keep one time, and with it their identities.
            times[row] = sameClock && ownMs == before.ownMs ? before.timeMs : before.timeMs + 1;
        }
        latest.putLast(
                key,
                new Change(ownMs, times[row], tombstone, tombstone ? lastRow : new Row(ownMs, times[row], values)));
        if (latest.size() > MAX_KEYS) {
            latest.pollFirstEntry();
        }
    }

    void revoke(Collection<TopicPartition> partitions) {
        latest.keySet().removeIf(key -> partitions.contains(key.partition));
    }
}
