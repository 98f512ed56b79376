package io.surety.kafka;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Finds the changes of a table whose times contradict their order in a partition, since a tombstone has Kafka's time and
 * a row its own. It sees only changes that are saved at those times, which make a resend harmless. See
 * journal/tombstone-order.md.
 */
final class TableOrder {
    /** Times that are further apart are taken as meant, as for a planned change or for history. */
    static final long REACH_MS = 10_000;

    static final int MOST_KEYS = 100_000;

    private record Key(TopicPartition partition, List<Object> values) {}

    private static final class Changes {
        /** When the one that holds takes effect. */
        long inForceMs = Long.MIN_VALUE;

        boolean deleted;
        long tombstoneMs = Long.MIN_VALUE;
        long newestRowMs = Long.MIN_VALUE;
        /** Those of the row that holds, as it was written. */
        long rowMs;

        long rowSequence;

        boolean overrides(boolean deletes, long timeMs, long sequence) {
            boolean laterRow = !deletes && (timeMs > rowMs || (timeMs == rowMs && sequence > rowSequence));
            return deletes != deleted || laterRow;
        }
    }

    private final SequencedMap<Key, Changes> keys = new LinkedHashMap<>(16, 0.75f, true);
    private final Set<TopicPartition> followed = new HashSet<>();

    /** A change of this time or before may repeat one that is not in {@link #keys}. */
    private long unseenThroughMs = Long.MIN_VALUE;

    /** Returns when the next saved change of a partition must take effect. If that is not its own time, it needs a copy. */
    long place(SinkRecord record, ReadingBatch batch, int row, Verdict verdict) {
        long timeMs = batch.longs(batch.schema().timeColumn())[row];
        // A row of nulls deletes too, but by the clock of the other rows.
        boolean deletes = record.value() == null;
        TopicPartition partition = Delivery.partitionOf(record);
        if (followed.add(partition)) {
            unseenThroughMs = Math.max(unseenThroughMs, timeMs + REACH_MS);
        }
        Changes changes = changesOf(new Key(partition, batch.keyOf(row)));
        // The client's own retry also makes a duplicate.
        boolean isNew = verdict == Verdict.SAVED
                || timeMs > Math.max(unseenThroughMs, deletes ? changes.tombstoneMs : changes.newestRowMs);
        if (deletes) {
            changes.tombstoneMs = Math.max(changes.tombstoneMs, timeMs);
        } else {
            changes.newestRowMs = Math.max(changes.newestRowMs, timeMs);
        }

        long placedMs = timeMs;
        if (timeMs <= changes.inForceMs) {
            if (!isNew || !changes.overrides(deletes, timeMs, batch.sequenceOf(row))) {
                return timeMs;
            }
            boolean wouldLose = deletes != changes.deleted || changes.rowMs < changes.inForceMs;
            placedMs = wouldLose && changes.inForceMs - timeMs <= REACH_MS ? changes.inForceMs + 1 : timeMs;
        }
        changes.inForceMs = placedMs;
        changes.deleted = deletes;
        changes.rowMs = timeMs;
        changes.rowSequence = batch.sequenceOf(row);
        return placedMs;
    }

    /** Another task may read some of their records. */
    void revoke(Collection<TopicPartition> partitions) {
        followed.removeAll(partitions);
    }

    private Changes changesOf(Key key) {
        Changes changes = keys.computeIfAbsent(key, _ -> new Changes());
        if (keys.size() > MOST_KEYS) {
            Changes oldest = keys.pollFirstEntry().getValue();
            unseenThroughMs = Math.max(unseenThroughMs, Math.max(oldest.tombstoneMs, oldest.newestRowMs));
        }
        return changes;
    }
}
