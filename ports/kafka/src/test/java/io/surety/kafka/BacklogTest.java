package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.NullCodes;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.text.TextReader;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BacklogTest {
    private static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("home", ColumnType.BIGINT),
                    new Column("load", ColumnType.decimal(9, 3))),
            0,
            List.of(1),
            -1,
            1_000_000_000,
            null,
            5000,
            10_000,
            600_000);
    private static final TopicPartition PARTITION = new TopicPartition("readings", 0);
    private static final RecordText.Form JSON = new RecordText.Form(TextReader.Format.NDJSON, Stages.of(Map.of()));
    private static final String GOOD = "{\"ts\":1,\"home\":7,\"load\":2.5}";

    private final List<ReadingBatch> batches = new CopyOnWriteArrayList<>();
    private final List<CompletableFuture<Verdicts>> sends = new CopyOnWriteArrayList<>();
    private final Map<Long, String> refused = new TreeMap<>();
    private final List<SinkRecord> letters = new ArrayList<>();
    private CompletableFuture<Void> deadLettersWritten = new CompletableFuture<>();
    /** How many of the next reports are done on return, as Connect's are if the producer turns them down. */
    private int dropped;

    private int commitsRequested;

    private final Map<TopicPartition, OffsetAndMetadata> inKafka = new HashMap<>();
    private RuntimeException commitFailure;
    private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("earliest") {
        @Override
        public synchronized void commitSync(Map<TopicPartition, OffsetAndMetadata> given, Duration patience) {
            if (commitFailure != null) {
                throw commitFailure;
            }
            if (!given.keySet().stream().map(TopicPartition::topic).allMatch(listTopics()::containsKey)) {
                throw new TimeoutException("a consumer goes on trying a deleted topic");
            }
            inKafka.putAll(given);
        }

        @Override
        public synchronized Map<TopicPartition, OffsetAndMetadata> committed(
                Set<TopicPartition> partitions, Duration patience) {
            return Map.copyOf(inKafka);
        }
    };

    private boolean renewalDue;
    private final Sender sender = new Sender() {
        @Override
        public CompletableFuture<Verdicts> send(ReadingBatch batch) {
            batches.add(batch);
            sends.add(new CompletableFuture<>());
            return sends.getLast();
        }

        @Override
        public void renewIf(BooleanSupplier stillMine) {
            renewalDue = renewalDue && !stillMine.getAsBoolean();
        }
    };

    private Offsets offsets;
    private Backlog backlog;
    private StreamSchema schema = SCHEMA;
    private long read;

    /** Starts a task, which reads on from what has been committed. */
    @BeforeEach
    void restart() {
        consumer.assign(List.of(PARTITION));
        consumer.updatePartitions(PARTITION.topic(), List.of());
        offsets = new Offsets(consumer);
        assertThat(offsets.load()).isTrue();
        backlog = new Backlog(new DeadLetters(this::report, true), offsets, () -> commitsRequested++);
        read = inKafka.getOrDefault(PARTITION, new OffsetAndMetadata(0)).offset();
        refused.clear();
    }

    private Future<Void> report(SinkRecord record, Throwable reason) {
        if (dropped-- > 0) {
            return CompletableFuture.completedFuture(null);
        }
        assertThat(refused.put(record.kafkaOffset(), reason.getMessage())).isNull();
        letters.add(record);
        return deadLettersWritten;
    }

    private void put(TextReader.Format format, Object... values) {
        List<SinkRecord> records = new ArrayList<>();
        for (Object value : values) {
            records.add(new SinkRecord("readings", 0, null, null, null, value, read++)
                    .newRecord("renamed by a transform", 5, null, null, null, value, null));
        }
        backlog.add(new Delivery(records, schema, new RecordText.Form(format, JSON.stages()), offsets, sender));
    }

    private void revoke(TopicPartition partition) {
        backlog.revoke(
                List.of(partition),
                () -> sends.forEach(send -> send.completeExceptionally(SuretyException.unavailable("abandoned"))));
    }

    private void put(Object... values) {
        put(TextReader.Format.NDJSON, values);
    }

    private long committed() {
        backlog.shrinkTo(0, Duration.ZERO);
        return offsets.committable(List.of(PARTITION))
                .getOrDefault(PARTITION, new OffsetAndMetadata(0))
                .offset();
    }

    @Test
    void anOffsetWaitsForEveryEarlierVerdictAndDeadLetter() {
        put(GOOD, GOOD);
        put(GOOD, GOOD);
        put(GOOD);
        sends.get(2).complete(Verdicts.allSaved(1));
        assertThat(committed()).isZero();
        sends.get(0)
                .complete(new Verdicts.Builder().add(1, Verdict.DUPLICATE, "").build(2));
        assertThat(committed()).isEqualTo(2);
        sends.get(1)
                .complete(new Verdicts.Builder().add(1, Verdict.LATE, "closed").build(2));
        assertThat(committed()).isEqualTo(2);
        deadLettersWritten.complete(null);
        assertThat(committed()).isEqualTo(5);
        assertThat(refused).isEqualTo(Map.of(3L, "late (row 1): closed"));
    }

    @Test
    void aDeletedTopicIsLeftOutOfCommits() {
        TopicPartition deleted = new TopicPartition("deleted", 0);
        offsets.finish(PARTITION, 3);
        offsets.finish(deleted, 5);
        assertThat(offsets.offer(Set.of(PARTITION))).containsOnlyKeys(PARTITION);
        assertThat(offsets.offer(Set.of(PARTITION, deleted))).isEmpty();
        assertThat(inKafka).isEqualTo(Map.of(PARTITION, new OffsetAndMetadata(3)));
        assertThat(List.of(offsets.proveOwnership(), offsets.proveOwnership(), offsets.proveOwnership()))
                .containsExactly(false, true, true);
        // An empty commit would prove nothing.
        offsets.revoke(List.of(PARTITION));
        assertThat(offsets.proveOwnership()).isFalse();
    }

    @Test
    void connectIsGivenNoCommitToWaitForAtARebalance() {
        offsets.finish(PARTITION, 3);
        new ConsumerRebalanceListener() {
            @Override
            public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
                assertThat(offsets.offer(Set.copyOf(partitions))).isEmpty();
            }

            @Override
            public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}
        }.onPartitionsRevoked(List.of(PARTITION));
        assertThat(inKafka).isEqualTo(Map.of(PARTITION, new OffsetAndMetadata(3)));
    }

    @Test
    void thousandsOfFutureRecordsAmongGoodOnesTakeOneRoundOfLetters() {
        put(Collections.nCopies(6000, GOOD).toArray());
        judgeLast(IntStream.range(0, 6000)
                .mapToObj(index -> index % 2 == 0 ? Verdict.FUTURE : Verdict.DUPLICATE)
                .toArray(Verdict[]::new));
        assertThat(committed()).isZero();
        assertThat(refused).hasSize(3000);

        restart();
        put(Collections.nCopies(6000, GOOD).toArray());
        assertThat(batches.getLast().size()).isEqualTo(3000);
    }

    @Test
    void anUnknownOutcomeIsSentAgainAndAnyOtherFailureEndsTheTask() {
        put(GOOD);
        sends.getLast().completeExceptionally(SuretyException.unavailable("no quorum"));
        assertThat(committed()).isZero();
        backlog.throwAnyFailure();
        assertThat(sends).hasSize(2);
        sends.getLast().completeExceptionally(new SuretyException(ErrorCode.NOT_FOUND, "deleted"));
        assertThat(committed()).isZero();
        assertThatThrownBy(backlog::throwAnyFailure).hasMessageContaining("deleted");
    }

    @Test
    void aDeadLetterThatCannotBeWrittenIsNotPassed() {
        put("nonsense");
        assertThat(committed()).isZero();
        deadLettersWritten.completeExceptionally(new IllegalStateException("too large"));
        assertThat(committed()).isZero();
        assertThatThrownBy(backlog::throwAnyFailure).hasMessageContaining("dead-letter");
    }

    @Test
    void aDeadLetterThatTheProducerTurnsDownIsNotPassed() {
        dropped = Integer.MAX_VALUE;
        put(GOOD);
        sends.getLast().complete(Verdicts.allSaved(1));
        put("nonsense");
        assertThat(committed()).isEqualTo(1);
        assertThatThrownBy(backlog::throwAnyFailure)
                .hasMessageContainingAll("offset 1 of readings-0", "max.request.size");
    }

    @Test
    void aDeadLetterThatMayNotHaveBeenWrittenIsWrittenAgain() {
        dropped = 2;
        put("nonsense");
        assertThat(committed()).isZero();
        deadLettersWritten.complete(null);
        assertThat(committed()).isEqualTo(1);
        assertThat(refused).containsOnlyKeys(0L);
    }

    /** After a rebalance, Connect counts as read a batch that the task put off and it then threw away. */
    @Test
    void recordsThatWereNeverTakenAreNotPassed() {
        read = 300;
        assertThat(committed()).isZero();
        read = 0;
        put(GOOD, GOOD);
        sends.getLast().complete(Verdicts.allSaved(2));
        read = 300;
        assertThat(committed()).isEqualTo(2);
    }

    /** Another task may have committed more of it since. */
    @Test
    void aPartitionThatWasRevokedHasNoOffsetUntilMoreIsFinished() {
        put(GOOD);
        sends.getLast().complete(Verdicts.allSaved(1));
        assertThat(committed()).isEqualTo(1);
        put(GOOD);
        revoke(PARTITION);
        sends.getLast().complete(Verdicts.allSaved(1));
        assertThat(committed()).isZero();
        put(GOOD);
        sends.getLast().complete(Verdicts.allSaved(1));
        assertThat(committed()).isEqualTo(3);
    }

    @Test
    void aRefusalThatIsOnlyLoggedIsDoneAtOnce() {
        backlog = new Backlog(new DeadLetters(this::report, false), offsets, () -> {});
        deadLettersWritten.complete(null);
        put("nonsense");
        assertThat(committed()).isEqualTo(1);
    }

    @Test
    void aRecordThatBreaksTheReaderCostsNoOther() {
        put(
                GOOD,
                new AbstractList<String>() {
                    @Override
                    public String get(int index) {
                        throw new IllegalStateException("a defect");
                    }

                    @Override
                    public int size() {
                        return 1;
                    }
                },
                GOOD);
        sends.getLast().complete(Verdicts.allSaved(2));
        assertThat(committed()).isZero();
        deadLettersWritten.complete(null);
        assertThat(committed()).isEqualTo(3);
        assertThat(refused).containsOnlyKeys(1L);
        assertThat(refused.get(1L)).startsWith("invalid");
    }

    @Test
    void recordsWaitInOrderForAManualClockToBeSet() {
        put(GOOD);
        sends.getLast().completeExceptionally(new SuretyException(ErrorCode.CONFLICT, "the clock has not started"));
        assertThat(backlog.makeRoom(Duration.ZERO)).isFalse();
        backlog.throwAnyFailure();
        while (sends.size() < 2) {
            backlog.makeRoom(Duration.ofMillis(10));
        }
        sends.getLast().complete(Verdicts.allSaved(1));
        assertThat(backlog.makeRoom(Duration.ofMinutes(1))).isTrue();
        assertThat(committed()).isEqualTo(1);
        put(GOOD);
        assertThat(backlog.makeRoom(Duration.ZERO)).isTrue();
    }

    private void refuseAsFuture(int readings) {
        sends.getLast()
                .complete(new Verdicts.Builder()
                        .add(0, readings - 1, Verdict.FUTURE, "ahead")
                        .build(readings));
        assertThat(committed()).isZero();
    }

    @Test
    void aFutureLetterWithNoNoteIsCommittedAtOnce() {
        offsets = new Offsets(null);
        backlog = new Backlog(new DeadLetters(this::report, true), offsets, () -> commitsRequested++);
        put(GOOD);
        refuseAsFuture(1);
        deadLettersWritten.complete(null);
        assertThat(committed()).isEqualTo(1);
        assertThat(commitsRequested).isEqualTo(1);
    }

    /** Connect reads no records while it waits for the backlog to be finished. */
    @Test
    void aFutureLetterWithANoteAsksForNoCommit() {
        put(GOOD);
        refuseAsFuture(1);
        assertThat(inKafka).containsValue(new OffsetAndMetadata(0, "future 0"));
        deadLettersWritten.complete(null);
        assertThat(committed()).isEqualTo(1);
        assertThat(commitsRequested).isZero();
    }

    private void judgeLast(Verdict... verdicts) {
        Verdicts.Builder builder = new Verdicts.Builder();
        for (int row = 0; row < verdicts.length; row++) {
            if (verdicts[row] != Verdict.SAVED) {
                builder.add(row, verdicts[row], "refused");
            }
        }
        sends.getLast().complete(builder.build(verdicts.length));
    }

    /** Those that are started later are not written yet. */
    private void writeLettersSoFar() {
        CompletableFuture<Void> started = deadLettersWritten;
        deadLettersWritten = new CompletableFuture<>();
        started.complete(null);
    }

    @Test
    void manyDeliveriesShareANote() {
        int count = FutureNote.SPAN / 2 + 1;
        for (int each = 0; each < count; each++) {
            put(GOOD, GOOD);
            judgeLast(Verdict.SAVED, Verdict.FUTURE);
        }
        assertThat(committed()).isOne();
        assertThat(refused).hasSize(count - 1);
        assertThat(FutureNote.read(inKafka.get(PARTITION))).isEqualTo(refused.keySet());
        writeLettersSoFar();
        assertThat(committed()).isEqualTo(2L * count - 1);
        assertThat(inKafka).containsValue(new OffsetAndMetadata(2L * count - 1, "future 0"));
        writeLettersSoFar();
        assertThat(committed()).isEqualTo(2L * count);
    }

    @Test
    void aNoteHoldsFewRecordsIfTheyAreFarApart() {
        for (int each = 0; each <= FutureNote.FEW; each++) {
            put(GOOD);
            judgeLast(Verdict.FUTURE);
            read += 999;
        }
        assertThat(committed()).isZero();
        assertThat(refused).hasSize(FutureNote.FEW);
        assertThat(inKafka.get(PARTITION).metadata())
                .startsWith("future 0 1000 2000 ")
                .endsWith(" 99000");
    }

    @Test
    void aSharedNotePassesNoUnwrittenLetter() {
        put(GOOD);
        judgeLast(Verdict.FUTURE);
        put(GOOD);
        judgeLast(Verdict.LATE);
        SinkRecord other = new SinkRecord("readings", 1, null, null, null, GOOD, 0);
        backlog.add(new Delivery(List.of(other), schema, JSON, offsets, sender));
        judgeLast(Verdict.FUTURE);
        assertThat(committed()).isZero();
        assertThat(inKafka).isEqualTo(Map.of(PARTITION, new OffsetAndMetadata(0, "future 0")));
        assertThat(letters).hasSize(2).doesNotContain(other);
    }

    @Test
    void aSharedNoteLeavesOutRecordsFromBeforeAPartitionCameBack() {
        SinkRecord other = new SinkRecord("readings", 1, null, null, null, GOOD, 7);
        SinkRecord own = new SinkRecord("readings", 0, null, null, null, GOOD, read++);
        backlog.add(new Delivery(List.of(other, own), schema, JSON, offsets, sender));
        judgeLast(Verdict.FUTURE, Verdict.FUTURE);
        commitFailure = new CommitFailedException();
        committed();
        revoke(PARTITION);
        commitFailure = null;
        read = 0;
        put(GOOD);
        judgeLast(Verdict.SAVED);
        assertThat(committed()).isZero();
        assertThat(letters).containsExactly(other);
        writeLettersSoFar();
        assertThat(committed()).isOne();
    }

    @Test
    void aRecordThatAnotherTaskWillJudgeAgainIsNoFutureLetter() {
        put(GOOD);
        sends.getLast()
                .complete(new Verdicts.Builder().add(0, Verdict.FUTURE, "ahead").build(1));
        revoke(PARTITION);
        assertThat(committed()).isZero();
        assertThat(refused).isEmpty();
    }

    @Test
    void aFutureLetterStaysTrueIfTheWorkerDiesBeforeItsCommit() {
        put(GOOD, GOOD, GOOD, GOOD);
        sends.getLast()
                .complete(new Verdicts.Builder()
                        .add(1, Verdict.FUTURE, "ahead")
                        .add(3, Verdict.FUTURE, "ahead")
                        .build(4));
        assertThat(committed()).isOne();
        assertThat(refused).containsOnlyKeys(1L, 3L);

        restart();
        // Connect may commit at any point, and the worker die again.
        inKafka.putAll(offsets.committable(List.of(PARTITION)));
        restart();
        put(GOOD, GOOD, GOOD);
        assertThat(batches.getLast().size())
                .as("readings that are judged again")
                .isOne();
    }

    @Test
    void aTaskThatHasLostItsPartitionSendsItsRecordsNoMore() {
        put(GOOD);
        revoke(PARTITION);
        sends.getLast().completeExceptionally(SuretyException.unavailable("no majority"));
        committed();
        assertThat(batches).hasSize(1);
    }

    @Test
    void itsOtherPartitionsRecordsAreSentAgainInOrder() {
        SinkRecord other = new SinkRecord("readings", 1, null, null, null, GOOD.replace("7", "8"), 0);
        SinkRecord own = new SinkRecord("readings", 0, null, null, null, GOOD, read++);
        backlog.add(new Delivery(List.of(other, own), schema, JSON, offsets, sender));
        put(GOOD, GOOD);

        revoke(new TopicPartition("readings", 1));

        assertThat(batches).extracting(ReadingBatch::size).containsExactly(2, 2, 1, 2);
        assertThat(batches.get(2).longs(1)[0]).isEqualTo(7);
        sends.get(2)
                .complete(new Verdicts.Builder().add(0, Verdict.LATE, "closed").build(1));
        sends.get(3).complete(Verdicts.allSaved(2));
        assertThat(committed()).isZero();
        assertThat(letters).containsExactly(own);
        deadLettersWritten.complete(null);
        assertThat(committed()).isEqualTo(3);
    }

    @Test
    void aLeaseIsRenewedOnlyOnceTheBrokerHasTakenACommit() {
        read = 40;
        put(GOOD);
        renewalDue = true;
        commitFailure = new CommitFailedException();
        committed();
        assertThat(renewalDue).isTrue();

        commitFailure = null;
        committed();
        assertThat(renewalDue).isFalse();
        assertThat(inKafka).containsValue(new OffsetAndMetadata(40));
    }

    @Test
    void aLeaseIsRenewedWhileAnEarlierDeliveryWaitsForItsLetters() {
        read = 40;
        put(GOOD);
        judgeLast(Verdict.LATE);
        put(GOOD);
        renewalDue = true;
        backlog.makeRoom(Duration.ZERO);
        assertThat(renewalDue).isFalse();
        assertThat(inKafka).containsValue(new OffsetAndMetadata(40));
    }

    @Test
    void noOffsetPassesALetterOfConnectsOwnThatMayBeLost() {
        CompletableFuture<Void> letter = new CompletableFuture<>();
        offsets.connectsLetters.add(CompletableFuture.completedFuture(null));
        offsets.connectsLetters.add(letter);
        put(GOOD);
        judgeLast(Verdict.SAVED);
        backlog.shrinkTo(0, Duration.ZERO);
        assertThat(offsets.offer(Set.of(PARTITION))).isEmpty();
        offsets.connectsLetters.throwAnyFailure();

        letter.completeExceptionally(new TimeoutException());
        assertThat(offsets.offer(Set.of(PARTITION))).isEmpty();
        assertThat(offsets.proveOwnership()).isFalse();
        assertThat(inKafka).isEmpty();
        assertThatThrownBy(offsets.connectsLetters::throwAnyFailure).hasMessageContaining("dead-letter topic");
    }

    @Test
    void lettersDoNotWaitForEarlierLetters() {
        for (int count = 0; count < 3; count++) {
            put(GOOD);
            judgeLast(Verdict.LATE);
        }
        assertThat(committed()).isZero();
        assertThat(letters).extracting(SinkRecord::kafkaOffset).containsExactly(0L, 1L, 2L);
        deadLettersWritten.complete(null);
        assertThat(committed()).isEqualTo(3);
    }

    /** Its note would commit an offset past them. */
    @Test
    void aFutureLetterWaitsForEarlierLetters() {
        put(GOOD);
        judgeLast(Verdict.LATE);
        put(GOOD);
        refuseAsFuture(1);
        assertThat(refused).containsOnlyKeys(0L);
        assertThat(inKafka).isEmpty();
        writeLettersSoFar();
        assertThat(committed()).isOne();
        assertThat(refused).containsOnlyKeys(0L, 1L);
        assertThat(inKafka).containsValue(new OffsetAndMetadata(1, "future 0"));
    }

    @Test
    void aNoteOutlastsCommitsUntilItsRecordHasItsLetter() {
        inKafka.put(PARTITION, new OffsetAndMetadata(5, "future 0 2"));
        restart();
        put(GOOD, GOOD);
        sends.getLast().complete(Verdicts.allSaved(1));
        assertThat(committed()).isEqualTo(5);
        assertThat(refused.get(5L)).startsWith("future: ");
        deadLettersWritten.complete(null);
        committed();
        assertThat(offsets.committable(List.of(PARTITION))).containsValue(new OffsetAndMetadata(7, "future 0"));
    }

    @Test
    void noFutureLetterIsWrittenBeforeItsNote() {
        int count = 2 * Offsets.MAX_NOTED;
        put(Collections.nCopies(count, GOOD).toArray());
        commitFailure = new TimeoutException("the broker is down");
        refuseAsFuture(count);
        commitFailure = new WakeupException();
        committed();
        assertThatThrownBy(() -> consumer.poll(Duration.ZERO)).isInstanceOf(WakeupException.class);
        backlog.throwAnyFailure();
        assertThat(refused).isEmpty();

        commitFailure = null;
        assertThat(committed()).isZero();
        assertThat(refused).hasSize(Offsets.MAX_NOTED);
    }

    @Test
    void aRefusalNamesItsRecordAndRow() {
        put(TextReader.Format.CSV, "ts,home,load\n1,1,1", null, "ts,home,load\n1,2,x\n1,3,1\n1,4,1", "", "1,5,1");
        sends.getLast()
                .complete(
                        new Verdicts.Builder().add(2, Verdict.CONFLICT, "seen").build(3));
        assertThat(committed()).isZero();
        deadLettersWritten.complete(null);
        assertThat(committed()).isEqualTo(5);
        assertThat(refused).containsOnlyKeys(2L, 3L, 4L);
        assertThat(refused.get(2L)).startsWith("invalid (row 1): column load").endsWith("\nconflict (row 3): seen");
    }

    @Test
    void aKeyThatAConverterMayHaveFailedToDecodeIsRefused() {
        String text = "{\"ts\":1,\"site\":\"a" + Character.toString(0xFFFD) + "\"}";
        schema = new StreamSchema(
                List.of(new Column("ts", ColumnType.TIMESTAMP), new Column("site", ColumnType.VARCHAR)),
                0,
                List.of(1),
                -1,
                1_000_000_000,
                null,
                5000,
                10_000,
                600_000);
        put(text, text.getBytes(UTF_8));
        assertThat(batches.getLast().size()).isEqualTo(1);
        sends.getLast().complete(Verdicts.allSaved(1));
        assertThat(committed()).isZero();
        assertThat(refused).containsOnlyKeys(0L);
        assertThat(refused.get(0L)).startsWith("invalid (row 1): column site").contains("ByteArrayConverter");
    }

    @Test
    void aTombstoneDeletesItsKeyFromATableOrGetsALetter() {
        schema = new StreamSchema(
                List.of(
                        new Column("since", ColumnType.TIMESTAMP),
                        new Column("home", ColumnType.BIGINT),
                        new Column("feeder", ColumnType.VARCHAR),
                        new Column("change", ColumnType.BIGINT)),
                0,
                List.of(1),
                3,
                1_000_000_000,
                null,
                5000,
                10_000,
                600_000,
                StreamSchema.Kind.TABLE);
        Struct struct = new Struct(SchemaBuilder.struct()
                        .field("home", Schema.INT64_SCHEMA)
                        .build())
                .put("home", 17L);
        List<SinkRecord> records = new ArrayList<>();
        for (Object key : Arrays.asList(
                "17",
                "\"17\"".getBytes(UTF_8),
                17L,
                struct,
                "{\"home\":17,\"feeder\":\"a\"}",
                null,
                "{\"id\":17}",
                "seventeen",
                new byte[] {0, 17})) {
            records.add(new SinkRecord("readings", 0, null, key, null, null, read++, 1500L, TimestampType.CREATE_TIME));
        }

        backlog.add(new Delivery(
                records, schema, new RecordText.Form(TextReader.Format.CSV, JSON.stages()), offsets, sender));

        ReadingBatch batch = batches.getLast();
        assertThat(batch.size()).isEqualTo(5);
        for (int row = 0; row < batch.size(); row++) {
            assertThat(List.of(batch.longs(0)[row], batch.longs(1)[row])).containsExactly(1500L, 17L);
            assertThat(batch.deletesKey(row)).isTrue();
        }
        sends.getLast().complete(Verdicts.allSaved(5));
        assertThat(committed()).isZero();
        assertThat(refused).containsOnlyKeys(5L, 6L, 7L, 8L);
    }

    @Test
    void aColumnThatMayBeNullCanBeLeftOut() {
        schema = schema.withNullable(List.of(new Column("volts", ColumnType.BIGINT)));
        put(Map.of("ts", 1, "home", 1, "load", 1, "rssi", 0), Map.of("ts", 2, "home", 1, "load", 1, "volts", 0));

        ReadingBatch batch = batches.getLast();
        assertThat(Arrays.copyOf(batch.longs(3), batch.size())).containsExactly(NullCodes.NULL, 0);
    }

    @Test
    void everyConvertersValueIsReadAlike() {
        Schema struct = SchemaBuilder.struct()
                .field("ts", Timestamp.SCHEMA)
                .field("home", Schema.INT64_SCHEMA)
                .field(
                        "load",
                        Decimal.builder(4)
                                .optional()
                                .defaultValue(new BigDecimal("0.0000"))
                                .build())
                .build();
        Date time = Date.from(Instant.ofEpochMilli(1500));
        String json = "{\"ts\":1.5,\"home\":9223372036854775807,\"load\":2.0005}";
        put(
                json,
                json.replace(",", ",\n  ").getBytes(UTF_8),
                Map.of("ts", "1970-01-01T00:00:01.5Z", "home", Long.MAX_VALUE, "load", 2.0005, "extra", List.of(1)),
                new Struct(struct).put("ts", time).put("home", Long.MAX_VALUE).put("load", new BigDecimal("2.0005")),
                new Struct(struct).put("ts", time).put("home", 1L));
        ReadingBatch batch = batches.getLast();
        assertThat(batch.size()).isEqualTo(4);
        for (int row = 0; row < batch.size(); row++) {
            assertThat(List.of(batch.longs(0)[row], batch.longs(1)[row], batch.longs(2)[row]))
                    .containsExactly(1500L, Long.MAX_VALUE, 2001L);
        }
        sends.getLast().complete(Verdicts.allSaved(4));
        assertThat(committed()).isZero();
        assertThat(refused).isEqualTo(Map.of(4L, "invalid (row 1): column load: is null"));
    }
}
