package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.replica.Partition;
import io.surety.protocol.Outage;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.storage.block.BlockSource;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each home has one plug, and the lateness is 5 s. */
class EarlyCloseTest {
    private static final int HOMES = 1_000;
    private static final Timing SILENT = Timing.of(PLUGS, new Outage(0.95, 900_000, Outage.Keys.SILENT));

    private final TestStream stream = new TestStream(1, PLUGS, 1);
    private final Partition partition = stream.partitions.getFirst();
    private final PartitionMachine machine = (PartitionMachine) stream.groups.getFirst().machine;

    EarlyCloseTest() {
        stream.wall = true;
        stream.limits.add(new Terms(Long.MIN_VALUE, 0, SILENT));
        stream.host.simulation().runFor(300);
        run(30, HOMES);
    }

    @Test
    void aHealthyStreamClosesNothingEarly() {
        assertThat(partition.earlyBlocks().any()).isFalse();
    }

    @Test
    void aViewOfSpilledSecondsStaysTheSameAsTheyFillAndClose() {
        stream.room = new Room(Integer.MAX_VALUE, 20_000);
        long first = run(300, 800);
        BlockSource view =
                Objects.requireNonNull(partition.earlyBlocks().newestSilence()).newView();
        long last = machine.early().through();
        assertThat(machine.spills().oldestSlide()).isLessThan(first + 100);
        List<String> before = shown(view, first, last);
        assertThat(view.read(first + 100).size()).isEqualTo(800);

        stream.room = Room.MOST;
        drain(first, slide(), 800, HOMES);
        assertThat(shown(view, first, last)).isEqualTo(before);
        run(20, HOMES);

        assertThat(partition.closedThrough()).isGreaterThan(last);
        assertThat(shown(view, first, last)).isEqualTo(before);
        assertThat(LongStream.rangeClosed(first, last).map(stream::readingsIn)).containsOnly((long) HOMES);
        Replay.check(stream, 0);
    }

    @Test
    void aResendOfAClosedHomeIsStillADuplicate() {
        long first = run(20, 800);

        assertThat(stream.send(readings(first, 0, 800)).count(Verdict.DUPLICATE))
                .isEqualTo(800);
        assertThat(straggler(first, 0)).isEqualTo(Verdict.LATE);
        assertThat(straggler(first, 900)).isEqualTo(Verdict.SAVED);
    }

    @Test
    void onlyHomesThatHaveSentAllOfTheirBacklogAreSettled() {
        long first = run(40, 700);
        long back = run(1, 900);
        drain(first, back, 700, 800);
        drain(first, back - 10, 800, 900);
        run(20, 900);

        assertThat(silentHomes()).isEqualTo(200);
        assertThat(straggler(first, 750)).isEqualTo(Verdict.LATE);
        drain(back - 10, back, 800, 900);
        Replay.check(stream, 0);
    }

    @Test
    void aGapTooShortForAnyKeyToOweKeepsItsBacklog() {
        long first = run(3, 700);
        long back = run(10, HOMES);

        drain(first, back, 700, HOMES);
    }

    /** Undeclared, a short gap looks like readings that were lost. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAFewHomesGapWithinAHoldForOthersIfItIsDeclared(boolean declared) {
        run(10, 800);
        stream.declaredThrough = declared ? slide() - 1 : null;
        long gap = run(4, 795);
        long back = run(15, 800);

        assertGets(declared ? Verdict.SAVED : Verdict.LATE, gap, back, 795, 800);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBacklogThatLeavesOutOneSecondMaySendItLaterIfItIsDeclared(boolean declared) {
        stream.declaredThrough = declared ? slide() + 9 : null;
        long leftOut = drainAllButOneSecond();

        assertThat(stream.declaredThrough).isIn(null, leftOut - 1);
        assertGets(declared ? Verdict.SAVED : Verdict.LATE, leftOut, leftOut + 1, 700, 800);
    }

    @Test
    void aHomeWhoseBacklogLostAReadingIsSettled() {
        drainAllButOneSecond();

        assertThat(silentHomes()).isEqualTo(200);
    }

    /** The part is of the second that closes next, or of one that closes when its homes have been called back. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aPartOfABacklogMayBeOvertakenByLiveReadings(int secondsOn) {
        long part = drainAllBut(secondsOn);
        run(4, 705);

        assertThat(machine.early().through()).isGreaterThanOrEqualTo(part);
        drain(part, part + 2, 700, 705);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void itsHomesAreSettledIfItNeverComes(int secondsOn) {
        drainAllBut(secondsOn);
        run(20, 705);

        assertThat(silentHomes()).isEqualTo(295);
    }

    @Test
    void aNewHomeKeepsItsBacklogWheneverItsFirstBatchComes() {
        long first = run(20, 800);
        for (int ms = 0; ms < 1_000; ms++) {
            var _ = stream.start(readings(first, HOMES + ms, HOMES + ms + 1));
            stream.host.simulation().runFor(1);
        }
        stream.host.simulation().runFor(100);

        drain(first + 1, slide(), HOMES, HOMES + 1_000);
        Replay.check(stream, 0);
    }

    @Test
    @ExpectedToFail(value = "nothing tells when its backlog is whole", withExceptions = AssertionError.class)
    void aNewHomesRowsReturnAfterItsBacklog() {
        long first = run(20, 800);
        drain(first, slide(), HOMES, HOMES + 1);
        for (int second = 0; second < 30; second++) {
            drain(slide(), slide() + 1, HOMES, HOMES + 1);
            run(1, 800);
        }

        assertThat(Objects.requireNonNull(partition.earlyBlocks().newestSilence())
                        .withholds(HOMES, first - 1, machine.early().through()))
                .isFalse();
    }

    @Test
    void aHealthyHomeThatLosesAReadingIsNeverWithheld() {
        run(10, 800);
        run(1, 795);

        for (int second = 0; second < 20; second++) {
            run(1, 800);
            assertThat(silentHomes()).isEqualTo(200);
        }
    }

    @Test
    void homesThatLeftBeforeOutageWasAddedAreNotWithheld() {
        holdOnceHalfHaveLeft();

        assertThat(silentHomes()).isEqualTo(100);
    }

    @Test
    void oneThatComesOnAgainInAHoldAndIsThenCutOffKeepsItsBacklog() {
        holdOnceHalfHaveLeft();
        for (int second = 0; second < 15; second++) {
            drain(slide(), slide() + 1, 500, 600);
            run(1, 400);
        }
        assertThat(silentHomes()).isEqualTo(100);
        long first = run(30, 400);

        drain(first, slide(), 500, 600);
    }

    private void holdOnceHalfHaveLeft() {
        stream.limits.add(new Terms(slide() + 3, 0, Timing.of(PLUGS, null)));
        stream.host.await(partition.sync());
        run(10, HOMES);
        run(20, 500);
        stream.limits.add(new Terms(slide() + 3, 0, SILENT));
        stream.host.await(partition.sync());
        run(35, 500);
        run(20, 400);
    }

    @Test
    @ExpectedToFail(value = "a departure looks like a silence", withExceptions = AssertionError.class)
    void aHomeThatLeavesInAHoldIsNotWithheld() {
        run(10, 800);
        run(60, 799);

        assertThat(silentHomes()).isEqualTo(200);
    }

    @Test
    void soDoesASecondThatIsOvertakenInAHold() {
        long first = run(20, 800);
        long overtaken = run(1, 1);
        run(10, 800);

        drain(overtaken, overtaken + 1, 1, 800);
        drain(first, slide(), 800, HOMES);
        run(15, HOMES);
        assertThat(partition.hold()).isNull();
    }

    @Test
    void noSecondIsHeldForReadingsThatItWouldRefuse() {
        skipInTurn();
        long first = run(20, 800);
        long gap = run(2, 1);
        run(10, 800);
        drain(gap, gap + 1, 1, 800);
        run(15, 800);
        assertThat(straggler(gap + 1, 5)).isEqualTo(Verdict.LATE);

        drain(first, slide(), 800, HOMES);
        run(15, HOMES);
        assertThat(partition.hold()).isNull();
    }

    /** Returns the first of those seconds. */
    private long run(int seconds, int homes) {
        long first = slide();
        for (long slide = first; slide < first + seconds; slide++) {
            assertThat(stream.send(readings(slide, 0, homes))).isEqualTo(Verdicts.allSaved(homes));
            stream.host.simulation().runFor(slide * 1000 + 300 - stream.clockMs());
        }
        return first;
    }

    private long drainAllButOneSecond() {
        long first = run(20, 700);
        long back = run(1, 800);
        drain(first, first + 10, 700, 800);
        drain(first + 11, back, 700, 800);
        run(20, 800);
        return first + 10;
    }

    /** Five of the silent homes return, and leave out two seconds that have yet to close early. Returns the first of the two. */
    private long drainAllBut(int secondsOn) {
        long first = run(20, 700);
        long back = run(1, 705);
        long part = machine.early().through() + 1 + secondsOn;
        drain(first, part, 700, 705);
        drain(part + 2, back, 700, 705);
        return part;
    }

    /** Each home leaves out a reading, so that a hole in its backlog is nothing new. */
    private void skipInTurn() {
        for (int home = 0; home < HOMES; home += 40) {
            drain(slide(), slide() + 1, home + 40, HOMES);
            run(1, home);
        }
        run(10, HOMES);
    }

    private void drain(long first, long end, int fromHome, int toHome) {
        assertGets(Verdict.SAVED, first, end, fromHome, toHome);
    }

    private void assertGets(Verdict verdict, long first, long end, int fromHome, int toHome) {
        ReadingBatch backlog = new ReadingBatch(PLUGS, 0);
        LongStream.range(first, end).forEach(slide -> backlog.addRows(readings(slide, fromHome, toHome)));
        assertThat(stream.send(backlog).count(verdict)).isEqualTo(backlog.size());
    }

    private Verdict straggler(long slide, long home) {
        return stream.send(TestStream.plugs(new long[] {slide * 1000 - 1, home, 0, 1}))
                .of(0);
    }

    private long silentHomes() {
        return Objects.requireNonNull(partition.hold()).silent();
    }

    private long slide() {
        return StreamSchema.slideOf(stream.clockMs());
    }

    private static ReadingBatch readings(long slide, int fromHome, int toHome) {
        return TestStream.plugs(LongStream.range(fromHome, toHome)
                .mapToObj(home -> new long[] {slide * 1000 - 1000, home, 0, (home * 7_919 + slide) % 100_000})
                .toArray(long[][]::new));
    }

    private static List<String> shown(BlockSource view, long first, long last) {
        return LongStream.rangeClosed(first, last)
                .mapToObj(view::read)
                .map(block -> Arrays.toString(block.keyIds()) + Arrays.toString(block.column(3)))
                .toList();
    }
}
