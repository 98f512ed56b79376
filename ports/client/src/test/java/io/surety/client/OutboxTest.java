package io.surety.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.merge.MergedBatch;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OutboxTest {
    static final StreamSchema SCHEMA = new StreamSchema(
            List.of(new Column("ts", ColumnType.TIMESTAMP), new Column("plug", ColumnType.BIGINT)),
            0,
            List.of(1),
            -1,
            1000,
            null,
            5000,
            10_000,
            600_000);

    private Outbox outbox = open(ClientOptions.DEFAULTS, Runnable::run);

    @Test
    void aBacklogOfSmallSendsLeavesInBatchesThatAreCheapToSendAgain() {
        for (int sends = 0; sends < 50; sends++) {
            send(1_000);
        }

        assertThat(batchSizes()).containsExactly(17_000, 17_000, 16_000);
    }

    @Test
    void batchesAreLargeOnlyWhileTheLaneAllowsIt() {
        outbox.mergeUpTo(0, 1_000_000);
        for (int sends = 0; sends < 100; sends++) {
            send(1_000);
        }
        outbox.mergeUpTo(0, 0);
        for (int sends = 0; sends < 20; sends++) {
            send(1_000);
        }

        assertThat(batchSizes()).containsExactly(66_000, 34_000, 17_000, 3_000);
    }

    @Test
    void aMiddlingBatchWaitsForTheTickOnlyBehindAnother() {
        outbox.mergeUpTo(0, 1_000_000);
        send(20_000);

        assertThat(outbox.take(0, false, false)).isNull();
        assertThat(outbox.take(0, false, true)).isNotNull();
    }

    @Test
    void smallSendsThatAddUpToOneWaitForTheTick() {
        outbox.mergeUpTo(0, 1_000_000);
        for (int sends = 0; sends < 20; sends++) {
            send(1_000);
        }
        assertThat(outbox.take(0, false, true)).isNull();
    }

    @Test
    void aFlushStirsALaneThatAwaitsItsTick() {
        send(1);
        assertThat(outbox.takeStirred()).containsExactly(0);
        var _ = outbox.sealAll();
        assertThat(outbox.takeStirred()).containsExactly(0);
    }

    @Test
    void aLargeSendStaysWhole() {
        send(100_000);
        send(1);

        assertThat(batchSizes()).containsExactly(100_000, 1);
    }

    /** Its caller would send it again, and might be told `future` of a row that the other batch then saves. */
    @Test
    void aSendFailsOnlyOnceNoneOfItsBatchesCanBeSentAgain() {
        ReadingBatch batch = new ReadingBatch(SCHEMA, ReadingBatch.MAX_ROWS + 1);
        batch.resize(ReadingBatch.MAX_ROWS + 1);
        CompletableFuture<Verdicts> verdicts = outbox.add(batch, () -> {});

        outbox.fail(Objects.requireNonNull(outbox.take(0, true, true)), SuretyException.unavailable("gave up"));
        assertThat(verdicts).isNotDone();

        outbox.complete(Objects.requireNonNull(outbox.take(0, true, true)), Verdicts.allSaved(1), List.of());
        assertThat(verdicts.exceptionNow()).hasMessageContaining("gave up");
    }

    @Test
    void aFlushReportsAPendingSendOfWhichAnEarlierBatchHasFailed() {
        send(ReadingBatch.MAX_ROWS + 1);
        outbox.fail(Objects.requireNonNull(outbox.take(0, true, true)), SuretyException.unavailable("gave up"));

        CompletableFuture<Void> flushed = outbox.sealAll();
        outbox.complete(Objects.requireNonNull(outbox.take(0, true, true)), Verdicts.allSaved(1), List.of());

        assertThat(flushed).isCompletedExceptionally();
        assertThat(flushed.exceptionNow()).hasMessageContaining("gave up");
    }

    @Test
    void theNextFlushReportsASendThatHadAlreadyFailed() {
        send(1);
        outbox.fail(Objects.requireNonNull(outbox.take(0, true, true)), SuretyException.unavailable("gave up"));
        send(1);
        CompletableFuture<Void> flushed = outbox.sealAll();
        assertThat(flushed).isNotDone();
        outbox.complete(Objects.requireNonNull(outbox.take(0, true, true)), Verdicts.allSaved(1), List.of());

        assertThat(flushed).isCompletedExceptionally();
        assertThat(flushed.exceptionNow()).hasMessageContaining("gave up");
        assertThat(outbox.sealAll()).isCompleted();
    }

    @Test
    void aFailureThatAFlushWaitedForIsNotReportedAgain() {
        send(1);
        CompletableFuture<Void> flushed = outbox.sealAll();
        outbox.fail(Objects.requireNonNull(outbox.take(0, true, true)), SuretyException.unavailable("gave up"));

        assertThat(flushed).isCompletedExceptionally();
        assertThat(outbox.sealAll()).isCompleted();
    }

    /** On a shared writer there may never be a moment with nothing pending. */
    @Test
    @Timeout(30)
    void aSendLargerThanTheBoundDoesNotWaitForAFewReadings() {
        outbox = open(ClientOptions.DEFAULTS.withMaxPendingBytes(100_000), Runnable::run);
        send(1);
        send(100_000);

        assertThat(batchSizes()).containsExactly(100_001);
    }

    @Test
    @Timeout(30)
    void aSendThatDoesNotFitLeavesTheRoomToSmallOnesForASecond() {
        outbox = open(ClientOptions.DEFAULTS.withMaxPendingBytes(10_000), Runnable::run);
        send(1);
        long startedNs = System.nanoTime();
        send(1_000);

        assertThat(Duration.ofNanos(System.nanoTime() - startedNs)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    @Timeout(60)
    void aSendOfUnderHalfTheBoundNeverGoesPastIt() throws InterruptedException {
        outbox =
                open(ClientOptions.DEFAULTS.withMaxPendingBytes(MergedBatch.leastBytes(SCHEMA, 10_000)), Runnable::run);
        send(6_000);
        Thread sender = Thread.ofPlatform().daemon().start(() -> send(4_900));

        assertThat(sender.join(Duration.ofSeconds(3))).isFalse();
        outbox.complete(Objects.requireNonNull(outbox.take(0, true, true)), Verdicts.allSaved(6_000), List.of());
        sender.join();
    }

    @Test
    @Timeout(60)
    void smallSendsOvertakeALargeOneByNoMoreThanItsOwnSize() throws InterruptedException {
        assertThat(smallSendsThatPassAWaitingOne(_ -> {})).isEqualTo(44);
    }

    @Test
    @Timeout(60)
    void aLargeSendBehindAPartitionThatIsDownStopsNoOtherThread() throws InterruptedException {
        assertThat(smallSendsThatPassAWaitingOne(first -> outbox.noteStalled(0, List.of(first))))
                .isEqualTo(100);
    }

    @Test
    @Timeout(60)
    void itHasItsTurnAgainOnceThatPartitionAnswers() throws InterruptedException {
        assertThat(smallSendsThatPassAWaitingOne(first -> {
                    outbox.noteStalled(0, List.of(first));
                    outbox.noteStalled(0, List.of());
                }))
                .isEqualTo(44);
    }

    /** Of a hundred, while an unanswered batch holds over half of the room. */
    private int smallSendsThatPassAWaitingOne(Consumer<MergedBatch> fate) throws InterruptedException {
        outbox = open(
                ClientOptions.DEFAULTS.withMaxPendingBytes(MergedBatch.leastBytes(SCHEMA, 100_000)), Runnable::run);
        send(60_000);
        MergedBatch first = Objects.requireNonNull(outbox.take(0, true, true));
        fate.accept(first);
        Thread large = blockedOrDone(() -> send(45_000));
        AtomicInteger overtaken = new AtomicInteger();
        Thread small = blockedOrDone(() -> {
            for (int sends = 0; sends < 100; sends++) {
                send(1_000);
                MergedBatch batch = Objects.requireNonNull(outbox.take(0, true, true));
                outbox.complete(batch, Verdicts.allSaved(batch.size()), List.of());
                overtaken.incrementAndGet();
            }
        });

        int passed = overtaken.get();
        outbox.complete(first, Verdicts.allSaved(60_000), List.of());
        large.join();
        small.join();
        assertThat(overtaken).hasValue(100);
        return passed;
    }

    /** They take longer together than one may that is not to count as stuck. */
    @Test
    @Timeout(60)
    void aSendWaitsForCallbacksThatAreFarBehind() {
        AtomicInteger called = new AtomicInteger();
        try (ExecutorService callbacks = Executors.newSingleThreadExecutor()) {
            answerManySends(callbacks, () -> {
                LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
                called.incrementAndGet();
            });
            send(2_000);

            assertThat(called).hasValue(300);
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void callbacksThatEachWaitForTheSenderDelayItOnlyOnce() {
        Semaphore sent = new Semaphore(0);
        Semaphore called = new Semaphore(0);
        try (ExecutorService callbacks = Executors.newSingleThreadExecutor()) {
            answerManySends(callbacks, () -> {
                sent.acquireUninterruptibly();
                called.release();
            });
            for (int sends = 0; sends < 300; sends++) {
                send(1);
                sent.release();
                called.acquireUninterruptibly();
            }
        }
        assertThat(batchSizes()).containsExactly(300);
    }

    /** Their one batch takes most of the bound. */
    private void answerManySends(Executor callbacks, Runnable callback) {
        outbox = open(ClientOptions.DEFAULTS.withMaxPendingBytes(100_000), callbacks);
        ReadingBatch batch = new ReadingBatch(SCHEMA, 1);
        batch.resize(1);
        for (int sends = 0; sends < 300; sends++) {
            var _ = outbox.add(batch, () -> {}).thenRun(callback);
        }
        outbox.complete(Objects.requireNonNull(outbox.take(0, true, true)), Verdicts.allSaved(300), List.of());
    }

    private static Thread blockedOrDone(Runnable sends) {
        Thread sender = Thread.ofPlatform().daemon().start(sends);
        while (Set.of(Thread.State.RUNNABLE, Thread.State.BLOCKED).contains(sender.getState())) {
            LockSupport.parkNanos(1_000_000);
        }
        return sender;
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSendDoesNotWaitForACallbackThatWaitsForItsThread() {
        CompletableFuture<Void> sent = new CompletableFuture<>();
        try (ExecutorService callbacks = Executors.newSingleThreadExecutor()) {
            fallBehind(callbacks, sent::join);
            send(1);
            sent.complete(null);
        }
        assertThat(batchSizes()).containsExactly(1);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aCallbackThatSendsDoesNotWaitForItself() {
        fallBehind(Runnable::run, () -> send(1));

        assertThat(batchSizes()).containsExactly(1);
    }

    /** Returns once the callback of a send that is larger than the bound has begun. */
    private void fallBehind(Executor callbacks, Runnable callback) {
        outbox = open(ClientOptions.DEFAULTS.withMaxPendingBytes(1), callbacks);
        ReadingBatch batch = new ReadingBatch(SCHEMA, 1);
        batch.resize(1);
        CompletableFuture<Void> begun = new CompletableFuture<>();
        var _ = outbox.add(batch, () -> {}).thenRun(() -> {
            begun.complete(null);
            callback.run();
        });
        outbox.complete(Objects.requireNonNull(outbox.take(0, true, true)), Verdicts.allSaved(1), List.of());
        begun.join();
    }

    private void send(int rows) {
        ReadingBatch batch = new ReadingBatch(SCHEMA, rows);
        batch.resize(rows);
        var _ = outbox.add(batch, () -> {});
    }

    private static Outbox open(ClientOptions options, Executor callbacks) {
        return new Outbox(
                StreamRoute.even(7, SCHEMA, List.of("a:1"), List.of("a:1")), options, new Callbacks(callbacks));
    }

    private List<Integer> batchSizes() {
        return Stream.generate(() -> outbox.take(0, true, true))
                .takeWhile(Objects::nonNull)
                .map(MergedBatch::size)
                .toList();
    }
}
