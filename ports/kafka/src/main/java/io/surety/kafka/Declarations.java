package io.surety.kafka;

import io.surety.client.Progress;
import io.surety.protocol.StreamSchema;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Declares each Kafka partition's progress as a sender's, so that it outlasts a move to another task. About once a second
 * it asks the brokers which partitions there are and where its own end, and the cluster for the lateness. It declares that
 * moment once all records before those ends have verdicts, and every partition has a sender that holds seconds for it. The
 * consumer's own lag would not do: it stays at 0 while the brokers cannot be reached.
 */
final class Declarations implements AutoCloseable {
    /** Longer than a broker keeps an idle fetch waiting, since the question queues behind one. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** So that a broker that is down leaves the task most of its time for the others. */
    private static final Duration PAUSE_AFTER_FAILURE = PATIENCE.multipliedBy(3);

    /** Each has a connection. */
    private static final int MOST_ENROLLING = 64;

    /** What is needed of a {@link Progress}. */
    record Declarer(java.util.function.Consumer<Instant> judgedBefore, BooleanSupplier enrolled, Runnable close) {}

    /** A moment, and what was asked just after it. */
    private static final class Mark {
        final Instant moment;
        final CompletableFuture<StreamSchema> stream;
        final Supplier<Optional<Set<TopicPartition>>> partitions;
        final Map<TopicPartition, Long> ends = new HashMap<>();

        /** How many it takes to hold the records before the ends. Unknown until those have been read. */
        @Nullable
        Long deliveries;

        Mark(
                Instant moment,
                CompletableFuture<StreamSchema> stream,
                Supplier<Optional<Set<TopicPartition>>> partitions) {
            this.moment = moment;
            this.stream = stream;
            this.partitions = partitions;
        }
    }

    private final Consumer<?, ?> consumer;
    private final Brokers brokers;
    private final InstantSource clock;
    private final Function<TopicPartition, Declarer> enrol;
    private final Map<TopicPartition, Declarer> senders = new HashMap<>();
    private final Map<TopicPartition, Declarer> enrolling = new HashMap<>();
    private final Set<TopicPartition> enrolled = new HashSet<>();
    private @Nullable Mark mark;
    private Instant nextMoment = Instant.EPOCH;

    Declarations(
            Consumer<?, ?> consumer, Brokers brokers, InstantSource clock, Function<TopicPartition, Declarer> enrol) {
        this.consumer = consumer;
        this.brokers = brokers;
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
    void advance(Backlog backlog, Supplier<CompletableFuture<StreamSchema>> askForStream) {
        if (mark == null || mark.stream.isCompletedExceptionally()) {
            mark = nextMark(askForStream);
        }
        Mark next = mark;
        if (next == null) {
            return;
        }
        if (next.deliveries == null && hasRead(next.ends)) {
            next.deliveries = backlog.added();
        }
        if (next.deliveries != null
                && backlog.judged() >= next.deliveries
                && next.partitions.get().filter(this::enrolAll).isPresent()
                && next.stream.state() == Future.State.SUCCESS) {
            Instant through = Progress.ofRelay(next.moment, next.stream.resultNow());
            senders.forEach((partition, sender) -> {
                if (next.ends.containsKey(partition)) {
                    sender.judgedBefore.accept(through);
                }
            });
            // Only whole seconds count.
            nextMoment = next.moment.plusMillis(1000 - Math.floorMod(through.toEpochMilli(), 1000));
            mark = null;
        }
    }

    private @Nullable Mark nextMark(Supplier<CompletableFuture<StreamSchema>> askForStream) {
        Instant now = clock.instant();
        if (now.isBefore(nextMoment)) {
            return null;
        }
        Mark next = new Mark(now, askForStream.get(), brokers.askForPartitions());
        boolean answered = senders.isEmpty()
                || Offsets.attempt(consumer, () -> next.ends.putAll(brokers.endsOf(senders.keySet(), PATIENCE)));
        nextMoment = answered ? now.plusSeconds(1) : now.plus(PATIENCE).plus(PAUSE_AFTER_FAILURE);
        return answered ? next : null;
    }

    /** Returns whether all are enrolled. A task cannot see the others', and a new partition is no task's until a rebalance. */
    private boolean enrolAll(Set<TopicPartition> partitions) {
        enrolling.entrySet().removeIf(each -> {
            boolean done = each.getValue().enrolled.getAsBoolean() && enrolled.add(each.getKey());
            boolean over = done || !partitions.contains(each.getKey());
            if (over) {
                each.getValue().close.run();
            }
            return over;
        });
        enrolled.retainAll(partitions);
        for (TopicPartition partition : partitions) {
            if (enrolled.contains(partition) || enrolling.containsKey(partition)) {
                continue;
            }
            Declarer own = senders.get(partition);
            if (own == null && enrolling.size() < MOST_ENROLLING) {
                enrolling.put(partition, enrol.apply(partition));
            } else if (own != null && own.enrolled.getAsBoolean()) {
                enrolled.add(partition);
            }
        }
        return enrolled.size() == partitions.size();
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
        enrolling.values().forEach(sender -> sender.close.run());
    }
}
