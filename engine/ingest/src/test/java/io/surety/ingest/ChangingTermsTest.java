package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.ingest.machine.FutureRefusals;
import io.surety.ingest.replica.Partition;
import io.surety.protocol.FutureDetails;
import io.surety.protocol.Outage;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.ByteWriter;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What partitions do while a stream's terms change, and with attempts that were held up meanwhile. */
class ChangingTermsTest {
    private TestStream stream = new TestStream(1, PLUGS, 1);
    private long nextHome;

    /** Shares are rounded, so some partitions have more of 4 than of 5. */
    @Test
    void partitionsThatHearOfALimitAtDifferentTimesNeverPassIt() {
        stream = new TestStream(1, PLUGS, 10);
        stream.limits.add(new Terms(Long.MIN_VALUE, 4));
        long slide = slide();
        stream.specs.forEach(spec -> fill(spec, spec.keys().shareOf(4)));

        stream.limits.add(new Terms(slide, 5, null, true));
        stream.specs.forEach(spec -> fill(spec, spec.keys().shareOf(5)));

        assertThat(stream.readingsIn(slide)).isEqualTo(4);
        assertThat(stream.host.await(partition().sync())).isGreaterThanOrEqualTo(slide);
    }

    /** The limit was 10. A second that has refused a reading must go on doing so. */
    @ParameterizedTest
    @CsvSource({"3, 3, false", "4, 3, true", "10, 20, false", "11, 20, true"})
    void aSecondAheadKeepsItsTermsOnlyIfTheNewWouldHaveJudgedItOtherwise(int sent, int newLimit, boolean keeps) {
        stream.limits.add(new Terms(Long.MIN_VALUE, 10));
        stream.send(readings(stream.clockMs() + 8_000, sent));

        stream.limits.add(new Terms(slide() + 1, newLimit, null, true));

        assertThat(stream.host.await(partition().sync())).isEqualTo(slide() + (keeps ? 8 : 0));
    }

    @Test
    void aTentativeLimitRefusesNothingThatTheEarlierAllows() {
        stream.limits.add(new Terms(Long.MIN_VALUE, 10));
        stream.limits.add(new Terms(slide(), 2, null, true));
        ReadingBatch batch = readings(stream.clockMs(), 5);

        assertThatThrownBy(() -> stream.send(batch)).hasMessageContaining("max_rate");
        assertThat(stream.readingsIn(slide())).isEqualTo(2);

        stream.limits.set(1, new Terms(slide() + 1, 2));
        assertThat(stream.send(batch).refused()).isZero();
        assertThat(stream.send(readings(stream.clockMs() + 1_000, 5)).count(Verdict.SAVED))
                .isEqualTo(2);
        Replay.check(stream, 0);
    }

    @Test
    void aTentativeLatenessNeitherSavesNorRefusesWhatTheTwoDisagreeOn() {
        long first = slide();
        ReadingBatch batch = readings(stream.clockMs(), 1);
        Timing longer = new Timing(60_000, 10_000, 60_000, null);
        stream.limits.add(new Terms(Long.MIN_VALUE, 0));
        stream.limits.add(new Terms(first, 0, longer, true));
        stream.advance(10_000);
        assertThat(ingest(batch, Stamp.NOW).elsewhere()).containsExactly(0);

        stream.limits.set(1, new Terms(first + 1, 0, longer));
        stream.host.simulation().runFor(300);
        assertThat(partition().closedThrough()).isEqualTo(first);
        assertThat(stream.send(batch).of(0)).isEqualTo(Verdict.LATE);
        Replay.check(stream, 0);
    }

    @Test
    void aShorterLatenessRefusesFromItsSlideWhileEarlierOnesAreOpen() {
        long earlierMs = stream.clockMs();
        change(new Timing(1_000, 10_000, 60_000, null));
        ReadingBatch saved = readings(earlierMs + 1_000, 1);
        stream.send(saved);

        stream.advance(4_000);

        assertThat(stream.send(readings(earlierMs + 1_000, 1)).of(0)).isEqualTo(Verdict.LATE);
        assertThat(stream.send(saved).of(0)).isEqualTo(Verdict.DUPLICATE);
        assertThat(stream.send(readings(earlierMs, 1)).of(0)).isEqualTo(Verdict.SAVED);
        Replay.check(stream, 0);
    }

    @Test
    void aRefusalQuotesTheLatenessOfItsOwnSecond() {
        long earlierMs = stream.clockMs();
        change(new Timing(20_000, 10_000, 60_000, null));
        stream.advance(30_000);
        ReadingBatch batch = readings(earlierMs, 2);
        batch.longs(0)[1] += 1_000;

        assertThat(stream.send(batch).runs())
                .extracting(Verdicts.Run::detail)
                .containsExactly(
                        "its second has closed; the stream's lateness is 5s for that second, and 20s only from a later one",
                        "its second has closed; the stream's lateness is 20s");
    }

    @Test
    void aSavedReadingIsADuplicateUnderAShorterAhead() {
        ReadingBatch batch = readings(stream.clockMs() + 9_000, 1);
        stream.send(batch);
        change(ahead(1_000));

        assertThat(stream.send(batch).of(0)).isEqualTo(Verdict.DUPLICATE);
        assertThat(stream.send(readings(stream.clockMs() + 9_000, 1)).of(0)).isEqualTo(Verdict.FUTURE);
    }

    @Test
    void aHeldUpAttemptKeepsToTheLeastAheadSinceItBeganThoughTheClockStandsStill() {
        ReadingBatch batch = readings(stream.clockMs() + 15_000, 1);
        Stamp stamp = Stamp.of(stream.clockMs(), 0);
        assertThat(stream.send(batch).of(0)).isEqualTo(Verdict.FUTURE);
        change(ahead(20_000));
        change(ahead(30_000));

        assertThat(ingest(batch, stamp).elsewhere()).containsExactly(0);
        assertThat(ingest(batch, Stamp.of(stream.clockMs(), 2)).elsewhere()).isEmpty();
    }

    @Test
    void aShorterListOfTermsCanBeNewerAndAnAttemptFromBeforeItSavesNothingAhead() {
        ReadingBatch batch = readings(stream.clockMs() + 15_000, 1);
        Stamp stamp = Stamp.of(stream.clockMs(), 2);
        change(ahead(1_000));
        change(ahead(2_000));
        change(ahead(20_000));

        stream.limits.subList(1, 3).clear();
        stream.limits.set(0, Terms.before(ahead(20_000), 2));
        change(ahead(30_000));

        assertThat(ingest(batch, stamp).elsewhere()).containsExactly(0);
        assertThat(ingest(batch, Stamp.of(stream.clockMs(), 3)).verdicts()).isEqualTo(Verdicts.allSaved(1));
        assertThat(stream.send(readings(stream.clockMs() + 25_000, 1))).isEqualTo(Verdicts.allSaved(1));
        Replay.check(stream, 0);
    }

    @Test
    void aRowThatWaitsForALoanIsNotSavedAfterItsResendWasRefusedAsFuture() {
        stream = new TestStream(1, PLUGS, 2);
        stream.limits.add(new Terms(Long.MIN_VALUE, 2));
        stream.loanDelayMs = 100;
        ReadingBatch batch = readingsFor(stream.specs.getFirst(), stream.clockMs() + 9_000, 2);
        CompletableFuture<Receipt> first = partition().ingest(batch.encode(), Stamp.of(stream.clockMs(), 0));
        stream.host.simulation().runFor(10);

        stream.limits.add(new Terms(slide() + 20, 2, ahead(1_000)));
        assertThat(stream.send(batch).of(1)).isEqualTo(Verdict.FUTURE);
        stream.advance(9_000);

        assertThat(stream.host.await(first).elsewhere()).containsExactly(1);
    }

    @Test
    void anAttemptThatMayHaveWaitedSavesNothingOfASlideThatWasRefused() {
        long arrivedMs = stream.clockMs();
        ReadingBatch refused = readings(arrivedMs + 12_000, 1);
        assertThat(stream.send(refused).of(0)).isEqualTo(Verdict.FUTURE);
        stream.advance(5_000);
        Stamp stamp =
                new Stamp(new Stamp.Known(stream.clockMs(), 0), new Stamp.Known(arrivedMs, 0), Long.MAX_VALUE, true);

        assertThat(ingest(refused, stamp).elsewhere()).containsExactly(0);
        assertThat(ingest(refused, new Stamp(stamp.sent(), stamp.arrived(), arrivedMs, true))
                        .verdicts()
                        .of(0))
                .isEqualTo(Verdict.FUTURE);
        assertThat(ingest(readings(arrivedMs + 14_000, 1), stamp))
                .isEqualTo(new Receipt(Verdicts.allSaved(1), List.of(), List.of()));
        Replay.check(stream, 0);
    }

    @Test
    void refusedSlidesAreAllRememberedInBoundedRoom() {
        FutureRefusals refusals = new FutureRefusals();
        long[] slides = stream.random.longs(1_000, 0, 100_000).toArray();
        Arrays.stream(slides).forEach(refusals::add);
        ByteWriter out = new ByteWriter();
        refusals.write(out);

        assertThat(Arrays.stream(slides)).allMatch(slide -> refusals.mayInclude(slide, 0));
        assertThat(out.toBytes().length).isLessThan(500);
    }

    @Test
    void secondsThatAChangeStopsHoldingAreRememberedFromThen() {
        stream.wall = true;
        stream.limits.add(new Terms(Long.MIN_VALUE, 0, new Timing(5_000, 10_000, 15_000, new Outage(0.9, 300_000))));
        for (int second = 0; second < 20; second++) {
            stream.send(readings(stream.clockMs(), 200));
            stream.host.simulation().runFor(1_000);
        }
        ReadingBatch backlog = readings(stream.clockMs(), 1);
        stream.host.simulation().runFor(60_000);
        assertThat(stream.send(backlog).of(0)).isEqualTo(Verdict.SAVED);

        change(new Timing(5_000, 10_000, 15_000, null));
        stream.host.simulation().runFor(14_000);

        assertThat(stream.send(backlog).of(0)).isEqualTo(Verdict.DUPLICATE);
        Replay.check(stream, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowThatComesOnTimeIsSavedThoughItsLoanComesAfterTheClose(boolean outage) {
        stream = new TestStream(1, PLUGS, 2);
        stream.wall = true;
        stream.limits.add(new Terms(Long.MIN_VALUE, 10, Timing.of(PLUGS, outage ? new Outage(0.9, 60_000) : null)));
        stream.loanDelayMs = 100;
        long slide = slide();
        ReadingBatch batch = readingsFor(stream.specs.getFirst(), stream.clockMs(), 8);
        ReadingBatch tooLate = readingsFor(stream.specs.getFirst(), stream.clockMs(), 1);
        stream.host.simulation().runFor(slide * 1000 + PLUGS.latenessMs() - 20 - stream.clockMs());

        CompletableFuture<Verdicts> verdicts = stream.start(batch);
        stream.host.simulation().runFor(50);
        assertThat(ingest(tooLate, Stamp.NOW).elsewhere()).containsExactly(0);

        assertThat(stream.host.await(verdicts)).isEqualTo(Verdicts.allSaved(8));
        stream.host.simulation().runFor(20);
        assertThat(partition().closedThrough()).isEqualTo(slide);
        assertThat(stream.send(tooLate).of(0)).isEqualTo(Verdict.LATE);
        assertThat(stream.readingsIn(slide)).isEqualTo(8);
        IntStream.range(0, 2).forEach(partition -> Replay.check(stream, partition));
    }

    @Test
    void aFutureRowShowsItsOwnDateOrNone() {
        int rows = FutureDetails.MOST_DATES + 5;
        ReadingBatch batch = readings(0, rows);
        Arrays.setAll(batch.longs(0), row -> 2_000_000_000_000L + row * 86_400_000L);

        List<Verdicts.Run> runs = stream.send(batch).runs();

        assertThat(runs).hasSize(FutureDetails.MOST_DATES + 1);
        assertThat(runs.subList(0, FutureDetails.MOST_DATES))
                .allSatisfy(run -> assertThat(run.detail())
                        .startsWith("ts: " + Instant.ofEpochMilli(batch.longs(0)[run.last()]) + " is"));
        assertThat(runs.getLast().detail()).startsWith("ts: the time is more than 10s past");
    }

    private static Timing ahead(long aheadMs) {
        return new Timing(PLUGS.latenessMs(), aheadMs, PLUGS.rememberMs(), null);
    }

    /** From the next slide on. */
    private void change(Timing timing) {
        if (stream.limits.isEmpty()) {
            stream.limits.add(new Terms(Long.MIN_VALUE, 0));
        }
        stream.limits.add(new Terms(Math.max(slide(), stream.limits.getLast().fromSlide()) + 1, 0, timing));
        stream.advance(0);
    }

    /** Tries to bring a partition's present slide up to a count. */
    private void fill(PartitionSpec spec, long count) {
        int more = (int) count - stream.partitions.get(spec.partition()).readingsIn(slide());
        if (more > 0) {
            stream.host.await(
                    stream.start(readingsFor(spec, stream.clockMs(), more)).handle((_, _) -> true));
        }
    }

    private Receipt ingest(ReadingBatch batch, Stamp stamp) {
        return stream.host.await(partition().ingest(batch.encode(), stamp));
    }

    private Partition partition() {
        return stream.partitions.getFirst();
    }

    private long slide() {
        return StreamSchema.slideOf(stream.clockMs());
    }

    private ReadingBatch readings(long timeMs, int count) {
        return readingsFor(stream.specs.getFirst(), timeMs, count);
    }

    private ReadingBatch readingsFor(PartitionSpec spec, long timeMs, int count) {
        return TestStream.plugs(LongStream.generate(() -> nextHome++)
                .filter(home -> spec.keys().contains(Routing.hashOf(home)))
                .limit(count)
                .mapToObj(home -> new long[] {timeMs, home, 0, 0})
                .toArray(long[][]::new));
    }
}
