package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.ingest.leader.Borrower;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateLimitTest {
    private int nextPlug;

    @Test
    void aSlideNeverExceedsItsLimitAndRefusesOnlyPastFourFifths() {
        for (int seed = 0; seed < 400; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            int limit = 1 + random.nextInt(random.nextBoolean() ? 8 : 400);
            TestStream stream = limited(seed, 1 + random.nextInt(10), limit);
            stream.loanFaults = seed % 2 == 0 ? 0 : 0.2;
            int homes = 1 << random.nextInt(5);
            int[] offered = new int[2];
            List<CompletableFuture<Void>> senders = new ArrayList<>();
            for (int batches = 1 + random.nextInt(10); batches > 0; batches--) {
                int second = random.nextInt(2);
                ReadingBatch batch = readings(stream.clockMs() + second * 1000L, 1 + random.nextInt(limit + 1), homes);
                offered[second] += batch.size();
                senders.add(sendUntilJudged(stream, batch, limit));
                stream.host.runFor(random.nextInt(10));
            }
            senders.forEach(stream.host::await);
            for (int second = 0; second < 2; second++) {
                assertThat(stream.readingsIn(StreamSchema.slideOf(stream.clockMs()) + second))
                        .as("seed %d", seed)
                        .isBetween(Math.min(offered[second], Math.ceilDiv(limit * 4L, 5)), (long)
                                Math.min(offered[second], limit));
            }
            Replay.check(stream, 0);
        }
    }

    @Test
    void onePartitionCanTakeTheWholeLimitAndDuplicatesAreFree() {
        TestStream stream = limited(1, 50, 1000);
        ReadingBatch batch = readings(stream.clockMs(), 1200, 1);
        assertThat(stream.send(batch).runs())
                .containsExactly(new Verdicts.Run(
                        1000,
                        1199,
                        Verdict.OVER_RATE,
                        "its second would hold more than the stream's max_rate of 1000 readings"));
        stream.loanRequests = 0;
        assertThat(stream.send(batch).count(Verdict.DUPLICATE)).isEqualTo(1000);
        assertThat(stream.loanRequests).isZero();
    }

    @Test
    void rowsThatWaitForALoanMayGainAColumnMeanwhile() {
        TestStream stream = limited(1, 3, 300);
        ReadingBatch batch = readings(stream.clockMs(), 200, 1);
        List<Column> volts = List.of(new Column("volts", ColumnType.BIGINT));
        ReadingBatch wider = ReadingBatch.decode(PLUGS.withNullable(volts), batch.encode());
        assertThatThrownBy(() -> stream.host.await(
                        stream.partitions.getFirst().withColumnsOf(List.of(wider.encode()), () -> stream.start(wider))))
                .hasMessageContaining("has heard of only 4 columns");

        CompletableFuture<Verdicts> reply = stream.start(batch);
        stream.nullable = volts;
        assertThat(stream.host.await(reply).count(Verdict.SAVED)).isEqualTo(200);
        assertThat(stream.send(wider).count(Verdict.DUPLICATE)).isEqualTo(200);
        // As at a new leader that has yet to hear of it.
        stream.nullable = List.of();
        assertThat(stream.send(readings(stream.clockMs() - 1000, 200, 1)).count(Verdict.SAVED))
                .isEqualTo(200);
        Replay.check(stream, batch.partitionOf(0, 3));
    }

    @Test
    void unreachableLendersMeanSendAgain() {
        TestStream stream = limited(1, 3, 300);
        ReadingBatch batch = readings(stream.clockMs(), 200, 1);
        stream.loanFaults = 1;
        assertThatThrownBy(() -> stream.send(batch))
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        failure -> assertThat(failure.code().retryable()).isTrue());
        stream.loanFaults = 0;
        assertThat(stream.send(batch).runs()).containsExactly(new Verdicts.Run(0, 99, Verdict.DUPLICATE, ""));
    }

    @Test
    void evenTrafficBorrowsNothingAndSteadySkewBorrowsAhead() {
        TestStream stream = limited(1, 6, 6000);
        stream.send(readings(stream.clockMs(), 4000, 1000));
        assertThat(stream.loanRequests).isZero();
        for (int second = 1; second <= 10; second++) {
            stream.advance(1000);
            stream.host.runFor(1000);
            long startMs = stream.host.simulation().elapsedMs();
            assertThat(stream.send(readings(stream.clockMs(), 3000, 1))).isEqualTo(Verdicts.allSaved(3000));
            // At first the lenders keep what they used in the even second.
            if (second > 3) {
                assertThat(stream.host.simulation().elapsedMs() - startMs)
                        .as("one commit")
                        .isLessThan(2L * FakeGroup.COMMIT_MS);
            }
        }
    }

    @Test
    void oneHotPartitionDoesNotSetAllTheOthersBorrowingFromAll() {
        int partitions = 200;
        TestStream stream = limited(1, partitions, 24_000);
        for (int tenth = 0; tenth < 10; tenth++) {
            assertThat(stream.send(readings(stream.clockMs(), 1280, Integer.MAX_VALUE))
                            .runs())
                    .isEmpty();
            assertThat(stream.send(readings(stream.clockMs(), 320, 1)).runs()).isEmpty();
        }
        assertThat(stream.loanRequests).isLessThan(10 * partitions);
    }

    @Test
    void aChangedLimitHoldsFromItsSlide() {
        TestStream stream = limited(1, 2, 10);
        long slide = StreamSchema.slideOf(stream.clockMs());
        stream.limits.add(new Terms(slide + 1, 0));
        stream.limits.add(new Terms(slide + 2, 3));
        int[] saved = new int[3];
        for (int second = 0; second < 3; second++) {
            saved[second] = stream.send(readings(stream.clockMs() + second * 1000L, 50, 1))
                    .count(Verdict.SAVED);
        }
        assertThat(saved).containsExactly(10, 50, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFenceLiesPastEveryLoanThatIsOnItsWay(boolean askedAhead) {
        TestStream stream = limited(1, 3, 2);
        long slide = StreamSchema.slideOf(stream.clockMs());
        int home = IntStream.range(0, 100)
                .filter(each -> stream.specs.getFirst().keys().contains(Routing.hashOf(each)))
                .findFirst()
                .orElseThrow();
        assertThat(stream.specs.getFirst().keys().shareOf(2)).isZero();
        stream.loanDelayMs = 100;

        var saved = stream.start(TestStream.plugs(new long[] {stream.clockMs(), home, 0, 0}));
        if (askedAhead) {
            stream.host.await(saved);
        }
        stream.host.simulation().runFor(10);

        assertThat(stream.host.await(stream.partitions.getFirst().fence(Long.MIN_VALUE)))
                .isGreaterThanOrEqualTo(askedAhead ? slide + 2 : slide);
    }

    /** The larger room would hold both backfills but for their accounts. */
    @ParameterizedTest
    @ValueSource(ints = {60_000, 90_000})
    void aBackfillBorrowsInPartsAndItsAccountsTakeRoom(int room) {
        TestStream stream = limited(1, 3, 3);
        stream.limits.add(new Terms(0, 3, new Timing(5_000, 86_400_000, 60_000, null)));
        stream.room = new Room(Integer.MAX_VALUE, room);
        int seconds = 4_000;

        assertThat(stream.send(backfill(stream.clockMs(), seconds))).isEqualTo(Verdicts.allSaved(3 * seconds));
        assertThat(stream.largestLoanRequestBytes).isLessThan(20 * Borrower.SLIDES_A_ROUND);

        ReadingBatch more = backfill(stream.clockMs() + seconds * 1000L, seconds);
        assertThatThrownBy(() -> stream.send(more)).hasMessageContaining("as the heap allows");
        stream.advance(seconds * 1000L);
        assertThat(stream.send(more).refused()).isZero();
        IntStream.range(0, 3).forEach(partition -> Replay.check(stream, partition));
    }

    /** Three plugs of one home. */
    private static ReadingBatch backfill(long fromMs, int seconds) {
        return TestStream.plugs(IntStream.range(0, 3 * seconds)
                .mapToObj(row -> new long[] {fromMs + row / 3 * 1000L, 7, row % 3, 0})
                .toArray(long[][]::new));
    }

    /** Checks the slide at the moment of each refusal. Without faults, nothing may need sending twice. */
    private static CompletableFuture<Void> sendUntilJudged(TestStream stream, ReadingBatch batch, int limit) {
        String seed = "seed " + stream.host.simulation().seed();
        long slide = StreamSchema.slideOf(batch.longs(0)[0]);
        return stream.start(batch)
                .thenAccept(verdicts -> {
                    if (verdicts.count(Verdict.OVER_RATE) > 0) {
                        assertThat(stream.readingsIn(slide) * 5).as(seed).isGreaterThanOrEqualTo(limit * 4L);
                    }
                })
                .exceptionallyCompose(failure -> {
                    assertThat(failure).as(seed).hasCauseInstanceOf(SuretyException.class);
                    assertThat(stream.loanFaults).as(seed + ": " + failure).isPositive();
                    return sendUntilJudged(stream, batch, limit);
                });
    }

    private static TestStream limited(long seed, int partitions, int limit) {
        TestStream stream = new TestStream(seed, PLUGS, partitions);
        stream.limits.add(new Terms(Long.MIN_VALUE, limit));
        return stream;
    }

    private ReadingBatch readings(long timeMs, int count, int homes) {
        long[][] rows = new long[count][];
        for (int row = 0; row < count; row++, nextPlug++) {
            rows[row] = new long[] {timeMs, nextPlug % homes, nextPlug, 0};
        }
        return TestStream.plugs(rows);
    }
}
