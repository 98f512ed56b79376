package io.surety.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Has each new partition read from a little before its committed offset, so that a {@link TableOrder} knows what the last
 * task's did. Connect's own way to go back would commit the earlier offset.
 */
final class RunUp {
    /** @param finished those from before the committed offset */
    record Sorted(List<SinkRecord> finished, List<SinkRecord> fresh) {}

    private final @Nullable Consumer<?, ?> consumer;
    private final Map<TopicPartition, Long> firstFresh = new HashMap<>();

    /** @param consumer the task's own; with none, nothing is read again */
    RunUp(@Nullable Consumer<?, ?> consumer) {
        this.consumer = consumer;
    }

    /** Leaves out the records of a partition that has just gone back, since they will come again. */
    Sorted sort(List<SinkRecord> records, long reachMs) {
        Sorted sorted = new Sorted(new ArrayList<>(), new ArrayList<>());
        Set<TopicPartition> goneBack = new HashSet<>();
        for (SinkRecord record : records) {
            TopicPartition partition = Delivery.partitionOf(record);
            if (goneBack.contains(partition) || (!firstFresh.containsKey(partition) && goesBack(record, reachMs))) {
                goneBack.add(partition);
            } else if (record.originalKafkaOffset() < firstFresh.getOrDefault(partition, 0L)) {
                sorted.finished.add(record);
            } else {
                // Lower offsets after this are those of a topic that was made again.
                firstFresh.put(partition, 0L);
                sorted.fresh.add(record);
            }
        }
        return sorted;
    }

    void revoke(Collection<TopicPartition> partitions) {
        firstFresh.keySet().removeAll(partitions);
    }

    private boolean goesBack(SinkRecord first, long reachMs) {
        TopicPartition partition = Delivery.partitionOf(first);
        long offset = first.originalKafkaOffset();
        if (consumer == null || offset == 0 || first.timestamp() == null) {
            firstFresh.put(partition, offset);
            return false;
        }
        Map<TopicPartition, Long> since = Map.of(partition, Math.max(0, first.timestamp() - reachMs));
        // If Kafka does not answer, it is asked again when this record comes again.
        consumer.seek(partition, offset);
        var _ = Offsets.attempt(consumer, () -> {
            OffsetAndTimestamp found =
                    consumer.offsetsForTimes(since, Offsets.PATIENCE).get(partition);
            if (found != null) {
                consumer.seek(partition, Math.clamp(found.offset(), offset - TableOrder.MAX_KEYS, offset));
            }
            firstFresh.put(partition, offset);
        });
        return true;
    }
}
