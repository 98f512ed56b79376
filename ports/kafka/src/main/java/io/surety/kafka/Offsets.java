package io.surety.kafka;

import io.surety.protocol.Rank;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * How far each partition is finished, and which of its later records were refused as `future`. That refusal lapses, so a
 * record that was judged again could count in spite of its dead letter. It is noted in the committed offset's metadata
 * before the letter is written. Connect's own offsets are not used: after a rebalance they can cover records that the task
 * was never given.
 */
final class Offsets {
    /** The most records to a note. */
    static final int MAX_NOTED = FutureNote.SPAN;

    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final @Nullable Consumer<?, ?> consumer;
    private final TopicIds topicIds;
    private final Map<TopicPartition, Long> finished = new HashMap<>();
    private final Map<TopicPartition, NavigableSet<Long>> noted = new HashMap<>();

    /** Whether the last commit failed, or had to leave out a deleted topic. */
    private boolean topicsInDoubt;

    /** Nothing is committed while one of these may yet be lost. */
    final ConnectsLetters connectsLetters = new ConnectsLetters();

    /** @param consumer the task's own; with none, nothing is noted */
    Offsets(@Nullable Consumer<?, ?> consumer) {
        if (consumer != null && !usesClassicProtocol(consumer)) {
            throw new ConnectException(
                    "set consumer.override.group.protocol=classic. Under the newer protocol, a worker"
                            + " that was paused can put offsets back, so that readings count in spite of their dead letters.");
        }
        this.consumer = consumer;
        topicIds = new TopicIds(consumer);
    }

    /**
     * Under the other, a consumer that has been put out of its group commits as an outsider, which a broker allows while
     * the group is empty. A task cannot see its worker's settings, but only the classic protocol counts joins.
     */
    private static boolean usesClassicProtocol(Consumer<?, ?> consumer) {
        return consumer.metrics().isEmpty()
                || consumer.metrics().keySet().stream()
                        .anyMatch(metric -> metric.name().equals("join-total"));
    }

    /** Reads the notes of new partitions. Until it has returned true, no record may be sent and no offset committed. */
    boolean load() {
        if (consumer == null || noted.keySet().containsAll(consumer.assignment())) {
            return true;
        }
        Set<TopicPartition> unread = new HashSet<>(consumer.assignment());
        unread.removeAll(noted.keySet());
        return attempt(consumer, () -> {
            Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(unread, PATIENCE);
            unread.forEach(partition -> adopt(partition, committed.get(partition)));
        });
    }

    private void adopt(TopicPartition partition, @Nullable OffsetAndMetadata committed) {
        NavigableSet<Long> offsets = committed == null ? new TreeSet<>() : FutureNote.read(committed);
        noted.put(partition, offsets);
        if (committed != null && !offsets.isEmpty()) {
            // Connect would otherwise commit this offset again, without its note.
            finished.put(partition, committed.offset());
        }
    }

    /** A record's place in its partition, by which a table orders a key's tombstones and rows. */
    Rank rankOf(SinkRecord record, boolean tombstone) {
        return Rank.ofRecord(topicIds.sourceOf(Delivery.partitionOf(record)), record.originalKafkaOffset(), tombstone);
    }

    boolean keepsNotes() {
        return consumer != null;
    }

    boolean wasRefusedAsFuture(SinkRecord record) {
        NavigableSet<Long> offsets = noted.get(Delivery.partitionOf(record));
        return offsets != null && offsets.contains(record.originalKafkaOffset());
    }

    /**
     * Commits a note of these records. Returns false if that has to be tried again.
     *
     * @param records in order. All others before them must be finished.
     */
    boolean noteAsFuture(Collection<SinkRecord> records) {
        if (consumer == null) {
            return true;
        }
        Set<TopicPartition> partitions = new HashSet<>();
        for (SinkRecord record : records) {
            TopicPartition partition = Delivery.partitionOf(record);
            if (partitions.add(partition)) {
                finish(partition, record.originalKafkaOffset());
            }
            notesOf(partition).add(record.originalKafkaOffset());
        }
        return commit(consumer, partitions);
    }

    /** Whether no other task has taken over a partition of which this one holds records. A broker would refuse its commit. */
    boolean proveOwnership() {
        if (consumer == null) {
            return true;
        }
        Set<TopicPartition> live = new HashSet<>(finished.keySet());
        var _ = topicsInDoubt && dropDeleted(consumer, live);
        boolean proven = !live.isEmpty() && commit(consumer, live);
        topicsInDoubt = !proven || live.size() < finished.size();
        return proven;
    }

    /**
     * What Connect is to commit of these partitions. Given any offset it commits them all, a deleted topic's too. So unless
     * all topics exist, the commit is made here.
     */
    Map<TopicPartition, OffsetAndMetadata> offer(Set<TopicPartition> partitions) {
        if (!connectsLetters.await(PATIENCE)) {
            return Map.of();
        } else if (consumer != null) {
            Set<TopicPartition> live = new HashSet<>(partitions);
            if (!dropDeleted(consumer, live) || live.size() < partitions.size() || isRebalancing()) {
                var _ = commit(consumer, live);
                return Map.of();
            }
        }
        return committable(partitions);
    }

    /** Connect would then try a topic that has only just been deleted for a minute, in which it reads nothing. */
    private static boolean isRebalancing() {
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(frames -> frames.map(StackWalker.StackFrame::getDeclaringClass)
                        .anyMatch(ConsumerRebalanceListener.class::isAssignableFrom));
    }

    /** Returns false if Kafka did not say. It lists every topic, since asking for one by name may create it. */
    private static boolean dropDeleted(Consumer<?, ?> member, Set<TopicPartition> partitions) {
        Runnable drop = () -> {
            Set<String> topics = member.listTopics(PATIENCE).keySet();
            partitions.removeIf(partition -> !topics.contains(partition.topic()));
        };
        return attempt(member, () -> {
            try {
                drop.run();
            } catch (WakeupException _) {
                // A task that is being stopped needs the answer for its last commit.
                try {
                    drop.run();
                } finally {
                    member.wakeup();
                }
            }
        });
    }

    private boolean commit(Consumer<?, ?> member, Collection<TopicPartition> partitions) {
        return connectsLetters.await(PATIENCE)
                && attempt(member, () -> member.commitSync(committable(partitions), PATIENCE));
    }

    /** A partition is read from its committed offset, and {@link Intake} keeps no record from before it was assigned. */
    void begin(TopicPartition partition, long offset) {
        finished.putIfAbsent(partition, offset);
    }

    void finish(TopicPartition partition, long end) {
        finished.put(partition, end);
        notesOf(partition).headSet(end).clear();
    }

    /** Those of these partitions' offsets that may be committed. */
    Map<TopicPartition, OffsetAndMetadata> committable(Collection<TopicPartition> partitions) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        for (TopicPartition partition : partitions) {
            Long end = finished.get(partition);
            if (end != null) {
                offsets.put(partition, FutureNote.write(end, notesOf(partition)));
            }
        }
        return offsets;
    }

    void revoke(Collection<TopicPartition> partitions) {
        finished.keySet().removeAll(partitions);
        noted.keySet().removeAll(partitions);
    }

    private NavigableSet<Long> notesOf(TopicPartition partition) {
        return noted.computeIfAbsent(partition, _ -> new TreeSet<>());
    }

    /** Returns false if the call has to be tried again. */
    static boolean attempt(Consumer<?, ?> consumer, Runnable call) {
        try {
            call.run();
            return true;
        } catch (WakeupException _) {
            // It was meant for Connect, which is being paused or stopped.
            consumer.wakeup();
            return false;
        } catch (RetriableException | RebalanceInProgressException | CommitFailedException _) {
            return false;
        }
    }
}
