package io.surety.kafka;

import static io.surety.kafka.ConversionTest.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.text.TextReader;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The stream's lateness is 5 s. */
class DeclarationsTest implements Sender, Brokers {
    private static final TopicPartition FIRST = new TopicPartition("in", 0);
    private static final TopicPartition SECOND = new TopicPartition("in", 1);

    private final Map<TopicPartition, Long> declaredMs = new HashMap<>();
    private final List<TopicPartition> stopped = new ArrayList<>();
    private final List<CompletableFuture<Verdicts>> sends = new ArrayList<>();
    private boolean brokersAreDown;
    private long nowMs = 100_000;
    private Optional<Set<TopicPartition>> subscribed = Optional.of(Set.of(FIRST, SECOND));
    private final Set<TopicPartition> enrolling = new HashSet<>();
    private final Set<TopicPartition> enrolled = new HashSet<>(Set.of(FIRST, SECOND));
    private CompletableFuture<StreamSchema> stream = CompletableFuture.completedFuture(STREAM);
    private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("earliest");
    private final Offsets offsets = new Offsets(null);
    private final Backlog backlog =
            new Backlog(new DeadLetters((_, _) -> new CompletableFuture<>(), false), offsets, () -> {});
    private final Declarations declarations =
            new Declarations(consumer, this, () -> Instant.ofEpochMilli(nowMs), partition -> {
                enrolling.add(partition);
                return new Declarations.Declarer(
                        time -> declaredMs.put(partition, time.toEpochMilli()),
                        () -> enrolled.contains(partition),
                        () -> stopped.add(partition));
            });

    @BeforeEach
    void assign() {
        consumer.assign(List.of(FIRST, SECOND));
        consumer.updateBeginningOffsets(Map.of(FIRST, 0L, SECOND, 0L));
        consumer.updateEndOffsets(Map.of(FIRST, 0L, SECOND, 0L));
        declarations.open(List.of(FIRST, SECOND));
    }

    private Map<TopicPartition, Long> after(long elapsedMs) {
        nowMs += elapsedMs;
        backlog.shrinkTo(Long.MAX_VALUE, Duration.ZERO);
        declarations.advance(backlog, () -> stream);
        return declaredMs;
    }

    private void read(long offset) {
        consumer.seek(FIRST, offset + 1);
        backlog.add(new Delivery(
                List.of(new SinkRecord("in", 0, null, null, null, Sink.bytes(ConversionTest.ROW), offset)),
                STREAM,
                new RecordText.Form(TextReader.Format.NDJSON, Stages.of(Map.of())),
                offsets,
                this));
    }

    @Test
    void idlePartitionsFollowTheClockWhileTheBrokersAnswer() {
        assertThat(after(0)).isEqualTo(Map.of(FIRST, 97_500L, SECOND, 97_500L));
        assertThat(after(1000)).containsEntry(FIRST, 98_500L);
        brokersAreDown = true;
        assertThat(after(60_000)).containsEntry(FIRST, 98_500L);
        brokersAreDown = false;
        assertThat(after(10_000)).containsEntry(FIRST, 168_500L);
    }

    @Test
    void aMomentIsDeclaredOnceAllThatKafkaThenHadHasVerdicts() {
        consumer.updateEndOffsets(Map.of(FIRST, 2L));
        assertThat(after(0)).isEmpty();
        consumer.updateEndOffsets(Map.of(FIRST, 3L));
        read(0);
        sends.get(0).complete(Verdicts.allSaved(1));
        assertThat(after(1000)).as("a record is unread").isEmpty();
        read(1);
        assertThat(after(1000)).as("it has no verdict").isEmpty();
        read(2);
        sends.get(1).complete(Verdicts.allSaved(1));
        assertThat(after(1000)).containsEntry(FIRST, 97_500L);
        assertThat(after(1000)).containsEntry(FIRST, 97_500L);
    }

    @Test
    void recordsThatTheTaskIsNeverGivenHoldNothing() {
        consumer.updateEndOffsets(Map.of(FIRST, 5L));
        consumer.seek(FIRST, 5);
        assertThat(after(0)).containsKey(FIRST);
    }

    /** Its readings were left out of the sends that were under way. */
    @Test
    void aPartitionThatLeftAndCameBackStartsAnew() {
        consumer.updateEndOffsets(Map.of(FIRST, 1L));
        read(0);
        assertThat(after(0)).isEmpty();
        backlog.revoke(List.of(FIRST), () -> {});
        declarations.revoke(List.of(FIRST));
        consumer.seek(FIRST, 0);
        declarations.open(List.of(FIRST));
        assertThat(after(1000)).containsOnlyKeys(SECOND);
        assertThat(after(1000)).containsOnlyKeys(SECOND);
        assertThat(stopped).containsExactly(FIRST);
    }

    @Test
    void nothingIsDeclaredUntilEveryPresentPartitionHasASender() {
        TopicPartition added = new TopicPartition("in", 2);
        assertThat(after(0)).containsEntry(FIRST, 97_500L);
        subscribed = Optional.empty();
        assertThat(after(1000)).as("the partitions are unknown").containsEntry(FIRST, 97_500L);
        subscribed = Optional.of(Set.of(FIRST, SECOND, added));
        assertThat(after(1000)).as("nothing holds for the new one").containsEntry(FIRST, 97_500L);
        assertThat(enrolling).contains(added);

        enrolled.add(added);
        assertThat(after(1000)).isEqualTo(Map.of(FIRST, 98_500L, SECOND, 98_500L));
        assertThat(stopped).containsExactly(added);
    }

    @Test
    void eachMomentGoesByTheLatenessThatTheStreamThenHas() {
        assertThat(after(0)).containsEntry(FIRST, 97_500L);
        stream = CompletableFuture.failedFuture(new IllegalStateException("no node answered"));
        assertThat(after(30_000)).containsEntry(FIRST, 97_500L);
        stream = new CompletableFuture<>();
        assertThat(after(1000)).containsEntry(FIRST, 97_500L);
        stream.complete(
                new StreamSchema(STREAM.columns(), 0, List.of(1), -1, 1_000_000_000, null, 20_000, 10_000, 600_000));
        assertThat(after(1000)).containsEntry(FIRST, 121_000L);
    }

    @Override
    public Supplier<Optional<Set<TopicPartition>>> askForPartitions() {
        return () -> subscribed;
    }

    @Override
    public Map<TopicPartition, Long> endsOf(Set<TopicPartition> partitions, Duration patience) {
        if (brokersAreDown) {
            throw new TimeoutException();
        }
        return consumer.endOffsets(partitions);
    }

    @Override
    public CompletableFuture<Verdicts> send(ReadingBatch readings) {
        sends.add(new CompletableFuture<>());
        return sends.getLast();
    }

    @Override
    public void renewIf(BooleanSupplier stillMine) {}
}
