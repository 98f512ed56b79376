package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.replica.Partition;
import io.surety.protocol.Outage;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Holds in streams of several partitions. Each home has one plug, but for a busy one. The lateness is 5 s. */
class OwedSecondsTest {
    private static final int BUSY_HOME = 1_000_000;
    private static final long HOLD_MS = 300_000;

    private TestStream stream = new TestStream(1, PLUGS, 1);
    private int homes;

    @ParameterizedTest
    @CsvSource({"3000, 600, 30", "3000, 151, 30", "20, 2, 30", "20, 2, 1", "100, 6, 3"})
    void aShareThatNoPartitionCouldTellFromChanceSavesItsBacklog(int fleet, int silent, int seconds) {
        start(6, fleet, 0, HOLD_MS);
        long first = slide();
        run(seconds, home -> home >= silent);
        run(20, _ -> true);

        LongStream.range(first, first + seconds).forEach(slide -> assertSaves(slide, home -> home < silent));
        run(7, _ -> true);
        assertClosesOnTime();
    }

    @Test
    void aSmallPowerCutIsNotHeldThoughItAllFallsInOnePartition() {
        start(8, 800, 0, HOLD_MS);
        for (int second = 0; second < 20; second++) {
            run(1, home -> home >= 200 || partitionOf(home) != 0);
            assertClosesOnTime();
        }
    }

    @Test
    void aPartitionThatWasOutOfReachIsHeldHoweverSmallAShareItHas() {
        start(25, 1_000, 0, HOLD_MS);
        long first = slide();
        run(20, home -> partitionOf(home) != 0);

        assertSaves(first, home -> partitionOf(home) == 0);
    }

    @ParameterizedTest
    @CsvSource({"true, ALL", "false, ALL", "true, SILENT", "false, SILENT"})
    void soIsOneThatHasLentItsAllowance(boolean keepsRhythm, Outage.Keys keys) {
        startBesideABusyHome(keys);
        runBesideABusyHome(20, keepsRhythm);

        assertALenderSavesItsBacklog(keepsRhythm);
    }

    @ParameterizedTest
    @EnumSource(Outage.Keys.class)
    void evenIfNoKeyOwesAndItHasHadAsFewBefore(Outage.Keys keys) {
        startBesideABusyHome(keys);
        homes = 8_000;
        List<Iterator<Integer>> unseen = IntStream.range(0, 4)
                .filter(lender -> lender != partitionOf(BUSY_HOME))
                .mapToObj(lender -> IntStream.range(12, homes)
                        .filter(home -> partitionOf(home) == lender)
                        .boxed()
                        .iterator())
                .toList();
        long thin = slide() + 20;
        while (slide() < thin + 15) {
            assertSaves(slide(), nextOfEach(unseen, slide() == thin ? 10 : 40));
            assertThat(sendOfBusyHome(slide(), slide() == thin ? 4_115 : 4_000).runs())
                    .isEmpty();
            run(1, _ -> false);
        }

        assertSaves(thin, nextOfEach(unseen.subList(0, 1), 30));
    }

    private static IntPredicate nextOfEach(List<Iterator<Integer>> homes, int count) {
        return homes.stream()
                .flatMap(each -> Stream.generate(each::next).limit(count))
                .collect(Collectors.toSet())::contains;
    }

    @Test
    void norDoesThatCloseASecondOfAHoldForHomesThatMayOweIt() {
        startBesideABusyHome(Outage.Keys.SILENT);
        runBesideABusyHome(70, false);
        assertThat(sendOfBusyHome(slide(), 4_000).runs()).isEmpty();
        run(1, _ -> false);
        runBesideABusyHome(20, false);

        assertALenderSavesItsBacklog(false);
    }

    private void startBesideABusyHome(Outage.Keys keys) {
        start(4, 0, 4_200, HOLD_MS);
        stream.limits.add(new Terms(slide() + 3, 4_200, Timing.of(PLUGS, new Outage(0.95, HOLD_MS, keys))));
        homes = 2_000;
        // With such seconds behind it, no count is far under the least.
        run(3, home -> home < 12);
    }

    private void runBesideABusyHome(int seconds, boolean keepsRhythm) {
        for (int second = 0; second < seconds; second++) {
            assertThat(sendOfBusyHome(slide(), 4_000).runs()).isEmpty();
            run(1, fortyAtEachLender(slide(), keepsRhythm));
        }
    }

    /** A burst asks each partition for all that it lacks, and so is left with more than it needs. */
    private void assertALenderSavesItsBacklog(boolean keepsRhythm) {
        long silent = slide();
        assertThat(sendOfBusyHome(silent, 4_115).runs()).isEmpty();
        run(1, _ -> false);
        runBesideABusyHome(15, keepsRhythm);

        int lender = (partitionOf(BUSY_HOME) + 1) % 4;
        assertSaves(silent, fortyAtEachLender(silent, keepsRhythm).and(home -> partitionOf(home) == lender));
    }

    private IntPredicate fortyAtEachLender(long slide, boolean keepsRhythm) {
        List<Integer> order = IntStream.range(0, homes).boxed().collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(order, new Random(keepsRhythm ? 0 : slide));
        Set<Integer> reporting = IntStream.range(0, 4)
                .filter(partition -> partition != partitionOf(BUSY_HOME))
                .boxed()
                .flatMap(partition -> order.stream()
                        .filter(home -> partitionOf(home) == partition)
                        .limit(40))
                .collect(Collectors.toSet());
        return reporting::contains;
    }

    @Test
    void keysThatAnotherPartitionStillWaitsForCountTowardsALaterOutage() {
        start(3, 300, 0, HOLD_MS);
        run(15, home -> partitionOf(home) != 0);
        long first = slide();
        run(15, home -> partitionOf(home) != 0 && home >= 10);

        assertSaves(first, home -> partitionOf(home) != 0 && home < 10);
    }

    @Test
    void aFleetThatFailsBitByBitIsHeldOnceItIsUnderItsShare() {
        start(3, 1_000, 0, HOLD_MS);
        long first = slide();
        run(20, home -> home >= 20 * (slide() - first + 1));

        assertSaves(first + 2, home -> home < 60);
    }

    @Test
    void aFleetThatSkipsIsNotHeldForAlwaysComingAtTheLastMoment() {
        start(3, 0, 0, HOLD_MS);
        homes = 300;
        Random random = new Random(1);
        for (int second = 0; second < 200; second++) {
            assertSaves(slide() - 5, _ -> random.nextInt(10) > 0);
            run(1, _ -> false);
            assertClosesOnTime();
        }
    }

    @Test
    void aBacklogThatComesOldestFirstClosesItsSecondsAsTheyFill() {
        start(3, 300, 0, HOLD_MS);
        long first = slide();
        run(60, _ -> false);
        for (long slide = first; slide < first + 60; slide += 2) {
            assertSaves(slide, _ -> true);
            assertSaves(slide + 1, _ -> true);
            run(1, _ -> true);
            assertThat(stream.closedEverywhere()).isGreaterThanOrEqualTo(slide - 12);
        }
    }

    @Test
    void oneBatchThatLiveReadingsOvertookIsSaved() {
        long slide = leaveOutOneBatch();

        assertSaves(slide, home -> home < 30);
    }

    @Test
    @ExpectedToFail(value = "it looks like one that is held up", withExceptions = AssertionError.class)
    void oneThatIsLostStopsNoResults() {
        leaveOutOneBatch();

        assertClosesOnTime();
    }

    private long leaveOutOneBatch() {
        start(3, 300, 0, HOLD_MS);
        long slide = slide();
        run(1, home -> home >= 30);
        run(30, _ -> true);
        return slide;
    }

    @Test
    void partitionsThatLackNothingAskNobody() {
        start(4, 100, 0, HOLD_MS);
        assertThat(stream.rollCalls).isZero();
    }

    @Test
    void aNewLeaderGivesABacklogTheLatenessToGoOnButDelaysNoOtherSecond() {
        start(1, 100, 0, HOLD_MS);
        loseLeaderFor(0);
        run(1, _ -> true);
        assertClosesOnTime();

        long first = slide();
        run(1, _ -> false);
        run(10, _ -> true);
        assertSaves(first, home -> home >= 3);
        loseLeaderFor(6_000);
        run(4, _ -> true);
        assertSaves(first, home -> home < 3);
    }

    @Test
    void aFleetIsNotWaitedForOnceARestoreHasGivenUpItsSeconds() {
        start(3, 300, 0, HOLD_MS);
        run(8, _ -> false);
        stream.givenUpThrough = slide();
        for (int second = 0; second < 20; second++) {
            run(1, _ -> false);
            assertClosesOnTime();
        }
    }

    /** A limit: the old cluster may have acknowledged those readings, and then nobody will send them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsBacklogForThoseSecondsIsLate(boolean declared) {
        start(3, 300, 0, HOLD_MS);
        long first = slide();
        stream.declaredThrough = declared ? first - 1 : null;
        run(8, _ -> false);
        stream.givenUpThrough = slide();
        run(3, _ -> false);
        assertThat(send(first, _ -> true).count(Verdict.LATE)).isEqualTo(300);
    }

    /** The fleet skips, so that some of its keys are next heard of in a second that refuses them. */
    @ParameterizedTest
    @CsvSource({"1, true", "10, true", "1, false"})
    void secondsThatAreOverTheRateAreNotHeld(int seconds, boolean fleetTries) {
        start(4, 0, 450, HOLD_MS);
        homes = 300;
        Random random = new Random(1);
        IntPredicate reports = _ -> random.nextInt(8) > 0;
        run(90, reports);
        for (int second = 0; second < seconds; second++) {
            assertThat(sendOfBusyHome(slide(), 450).count(Verdict.SAVED)).isEqualTo(450);
            assertThat(send(slide(), _ -> fleetTries).count(Verdict.SAVED)).isZero();
            run(1, _ -> false);
        }
        for (int second = 0; second < 20; second++) {
            run(1, reports);
            assertClosesOnTime();
        }
    }

    @Test
    void norAreThoseNearbyInWhichASlowKeyThatWasRefusedMightHaveReported() {
        start(1, 0, 100, HOLD_MS);
        homes = 30;
        IntPredicate reports = home -> (slide() + home) % 20 == 0 || (slide() + home) % 20 == 9;
        run(100, reports);
        var _ = sendOfBusyHome(slide(), 100);
        assertThat(send(slide(), reports).count(Verdict.OVER_RATE)).isPositive();
        run(1, _ -> false);
        for (int second = 0; second < 30; second++) {
            run(1, reports);
            assertClosesOnTime();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 20_000})
    void aPartitionThatWasDownWhileOutageWasAddedOrLengthenedGetsItsLoans(long earlierHoldMs) {
        start(3, 30, 300, earlierHoldMs);
        int down = partitionOf(BUSY_HOME);
        long first = slide();
        stream.groups.get(down).setLeads(false);
        run(200, home -> partitionOf(home) != down);
        stream.limits.add(new Terms(slide() + 3, 300, timing(HOLD_MS)));
        stream.groups.get(down).setLeads(true);
        run(2, _ -> true);

        assertThat(sendOfBusyHome(first, 250)).isEqualTo(Verdicts.allSaved(250));
        IntStream.range(0, 3).forEach(partition -> Replay.check(stream, partition));
    }

    private void start(int partitions, int fleet, long maxRate, long holdMs) {
        stream = new TestStream(1, PLUGS, partitions);
        stream.wall = true;
        stream.limits.add(new Terms(Long.MIN_VALUE, maxRate, timing(holdMs)));
        stream.host.simulation().runFor(300);
        homes = fleet;
        run(20, _ -> true);
    }

    private static Timing timing(long holdMs) {
        return Timing.of(PLUGS, holdMs == 0 ? null : new Outage(0.95, holdMs));
    }

    private void loseLeaderFor(long ms) {
        stream.groups.getFirst().setLeads(false);
        stream.host.simulation().runFor(ms);
        stream.groups.getFirst().setLeads(true);
    }

    /** Ends 300 ms into a second. */
    private void run(int seconds, IntPredicate reports) {
        for (int second = 0; second < seconds; second++) {
            assertSaves(slide(), reports);
            stream.host.simulation().runFor(1_300 - stream.clockMs() % 1000);
        }
    }

    private void assertSaves(long slide, IntPredicate reports) {
        assertThat(send(slide, reports).runs()).isEmpty();
    }

    private Verdicts send(long slide, IntPredicate reports) {
        return stream.send(TestStream.plugs(IntStream.range(0, homes)
                .filter(reports)
                .mapToObj(home -> new long[] {slide * 1000 - 1, home, 0, 1})
                .toArray(long[][]::new)));
    }

    private Verdicts sendOfBusyHome(long slide, int plugs) {
        return stream.send(TestStream.plugs(IntStream.range(0, plugs)
                .mapToObj(plug -> new long[] {slide * 1000 - 1, BUSY_HOME, plug, 1})
                .toArray(long[][]::new)));
    }

    private void assertClosesOnTime() {
        assertThat(stream.partitions).extracting(Partition::hold).containsOnlyNulls();
        assertThat(stream.closedEverywhere()).isEqualTo(PLUGS.closedThrough(stream.clockMs()));
    }

    private int partitionOf(int home) {
        return Routing.equalRangeOf(Routing.hashOf(home), stream.partitions.size());
    }

    private long slide() {
        return StreamSchema.slideOf(stream.clockMs());
    }
}
