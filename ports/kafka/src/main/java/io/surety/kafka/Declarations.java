package io.surety.kafka;

import io.surety.client.Progress;
import io.surety.protocol.StreamSchema;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Declares each Kafka partition's progress as a sender's, so that it outlasts a move to another task. About once a second
 * it asks the brokers where the partitions end, and declares that moment once all records before those ends have verdicts.
 * The consumer's own lag would not do: it stays at 0 while the brokers cannot be reached.
 */
final class Declarations implements AutoCloseable {
    /** Longer than a broker keeps an idle fetch waiting, since the question queues behind one. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** So that a broker that is down leaves the task most of its time for the others. */
    private static final Duration PAUSE_AFTER_FAILURE = PATIENCE.multipliedBy(3);

    /** What is needed of a {@link Progress}. */
    record Declarer(java.util.function.Consumer<Instant> judgedBefore, Runnable close) {}

    /** @param deliveries how many it takes to hold the records before the ends; unknown until those have been read */
    private record Mark(
            Instant through,
            Map<TopicPartition, Long> ends,
            @Nullable Long deliveries) {}

    private final Consumer<?, ?> consumer;
    private final InstantSource clock;
    private final Function<TopicPartition, Declarer> enrol;
    private final Map<TopicPartition, Declarer> senders = new HashMap<>();
    private @Nullable Mark mark;
    private Instant nextThrough = Instant.EPOCH;

    Declarations(Consumer<?, ?> consumer, InstantSource clock, Function<TopicPartition, Declarer> enrol) {
        this.consumer = consumer;
        this.clock = clock;
        this.enrol = enrol;
    }

    void open(Collection<TopicPartition> partitions) {
        partitions.forEach(partition -> senders.computeIfAbsent(partition, enrol));
    }

    /** Their enrolments stay, for whoever gets them next. */
    void revoke(Collection<TopicPartition> partitions) {
        for (TopicPartition partition : partitions) {
            Declarer sender = senders.remove(partition);
            if (sender != null) {
                sender.close.run();
            }
            if (mark != null) {
                mark.ends.remove(partition);
            }
        }
    }

    /** Only for when the backlog has been given every record that the consumer has read. */
    void advance(Backlog backlog, StreamSchema stream) {
        if (mark == null) {
            mark = nextMark(stream);
        }
        if (mark != null && mark.deliveries == null && hasRead(mark.ends)) {
            mark = new Mark(mark.through, mark.ends, backlog.added());
        }
        if (mark != null && mark.deliveries != null && backlog.judged() >= mark.deliveries) {
            Mark reached = mark;
            senders.forEach((partition, sender) -> {
                if (reached.ends.containsKey(partition)) {
                    sender.judgedBefore.accept(reached.through);
                }
            });
            mark = null;
        }
    }

    private @Nullable Mark nextMark(StreamSchema stream) {
        Instant through = Progress.ofRelay(clock.instant(), stream);
        if (senders.isEmpty() || through.isBefore(nextThrough)) {
            return null;
        }
        Map<TopicPartition, Long> ends = new HashMap<>();
        boolean answered =
                Offsets.attempt(consumer, () -> ends.putAll(consumer.endOffsets(senders.keySet(), PATIENCE)));
        nextThrough = answered
                ? Instant.ofEpochSecond(through.getEpochSecond() + 1)
                : through.plus(PATIENCE).plus(PAUSE_AFTER_FAILURE);
        return answered ? new Mark(through, ends, null) : null;
    }

    /** The position also passes records that the task is never given, such as aborted ones. */
    private boolean hasRead(Map<TopicPartition, Long> ends) {
        Map<TopicPartition, Long> unread = new HashMap<>(ends);
        return Offsets.attempt(
                        consumer,
                        () -> unread.entrySet()
                                .removeIf(end -> consumer.position(end.getKey(), Duration.ZERO) >= end.getValue()))
                && unread.isEmpty();
    }

    @Override
    public void close() {
        revoke(Set.copyOf(senders.keySet()));
    }
}
