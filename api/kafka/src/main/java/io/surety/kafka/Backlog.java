package io.surety.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** The deliveries that are not finished, oldest first. No offset is committed past one of them. */
final class Backlog {
    private final ErrantRecordReporter reporter;
    private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>();
    private long bytes;
    private @Nullable RuntimeException failure;

    Backlog(ErrantRecordReporter reporter) {
        this.reporter = reporter;
    }

    void add(Delivery delivery) {
        deliveries.add(delivery);
        bytes += delivery.bytes();
    }

    boolean isEmpty() {
        return deliveries.isEmpty();
    }

    /** Drops what is finished, and waits a while until at most so many bytes are left. Returns whether they are. */
    boolean shrinkTo(long maxBytes, Duration patience) {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        try {
            while (failure == null
                    && !deliveries.isEmpty()
                    && deliveries.element().finish(reporter, bytes > maxBytes ? deadlineNs : System.nanoTime())) {
                bytes -= deliveries.remove().bytes();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            failure = new ConnectException(e);
        } catch (RuntimeException e) {
            failure = e;
        }
        return bytes <= maxBytes;
    }

    /** Not thrown where it arises, since Connect takes a failure at a commit as a request to read again. */
    void throwAnyFailure() {
        if (failure != null) {
            throw failure;
        }
    }

    /** The offsets that have been read, each held back to its partition's first unfinished record. */
    Map<TopicPartition, OffsetAndMetadata> committable(Map<TopicPartition, OffsetAndMetadata> read) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(read);
        for (Delivery delivery : deliveries) {
            for (SinkRecord record : delivery.records()) {
                offsets.computeIfPresent(
                        new TopicPartition(record.originalTopic(), record.originalKafkaPartition()),
                        (_, offset) -> record.originalKafkaOffset() < offset.offset()
                                ? new OffsetAndMetadata(record.originalKafkaOffset())
                                : offset);
            }
        }
        return offsets;
    }
}
