package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.replica.Partition;
import io.surety.protocol.Outage;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The lateness is 5 s, and a second is held for 2 minutes at most. */
class OutageTest {
    private static final int PLUGS_A_SECOND = 1_000;
    private static final Timing HOLDING = Timing.of(PLUGS, new Outage(0.95, 120_000));

    private TestStream stream = live(1, 0);

    @Test
    void aHoldDoesNotPackSecondsThatAreInTiles() {
        run(30, _ -> PLUGS_A_SECOND);
        run(15, _ -> 700);

        assertThat(partition().hold()).isNotNull();
        assertThat(((PartitionMachine) stream.groups.getFirst().machine).store().packedBytes())
                .isZero();
    }

    @Test
    void aBacklogInAnyOrderIsSavedOnceAndItsSecondsCloseAfterTheLateness() {
        run(30, _ -> PLUGS_A_SECOND);
        long first = slide();
        run(40, _ -> 700);
        long end = slide();
        assertThat(partition().hold())
                .isEqualTo(new Hold(
                        first, end - 6, 700, 1_000, 300, 300, first * 1000 + 120_000, null, Hold.Outlook.LACKING));

        List<ReadingBatch> backlog = new ArrayList<>();
        for (long slide = first; slide < end; slide++) {
            backlog.add(readings(slide, 700, 900));
            backlog.add(readings(slide, 900, PLUGS_A_SECOND));
        }
        Collections.shuffle(backlog, new Random(1));
        backlog.forEach(batch -> assertThat(stream.send(batch)).isEqualTo(Verdicts.allSaved(batch.size())));
        ReadingBatch again = readings(first + 1, 0, PLUGS_A_SECOND);
        again.longs(3)[0]++;
        Verdicts verdicts = stream.send(again);
        assertThat(verdicts.of(0)).isEqualTo(Verdict.CONFLICT);
        assertThat(verdicts.count(Verdict.DUPLICATE)).isEqualTo(PLUGS_A_SECOND - 1);

        run(4, _ -> PLUGS_A_SECOND);
        assertThat(partition().closedThrough()).isEqualTo(first - 1);
        run(3, _ -> PLUGS_A_SECOND);
        assertClosesOnTime();
        assertThat(LongStream.range(first, end).map(stream::readingsIn)).containsOnly((long) PLUGS_A_SECOND);
        assertThat(stream.send(readings(first, 0, 5)).count(Verdict.DUPLICATE)).isEqualTo(5);
        Replay.check(stream, 0);
    }

    @Test
    void aFleetThatHasShrunkIsHeldNoLongerThanDeclaredAndThenBecomesUsual() {
        run(70, _ -> PLUGS_A_SECOND);
        long first = slide();
        run(125, _ -> 0);
        assertThat(partition().closedThrough()).isEqualTo(first + 4);
        assertThat(stream.send(readings(first + 4, 0, 1)).of(0)).isEqualTo(Verdict.LATE);
        assertThat(stream.send(readings(first + 5, 0, 1)).of(0)).isEqualTo(Verdict.SAVED);
        run(114, _ -> 0);
        assertThat(partition().closedThrough()).isEqualTo(first + 118);
        run(1, _ -> 0);
        assertClosesOnTime();
        Replay.check(stream, 0);
    }

    @Test
    void stragglersDoNotKeepAHoldGoing() {
        run(30, _ -> PLUGS_A_SECOND);
        long silent = slide();
        run(1, _ -> 0);
        run(6, _ -> PLUGS_A_SECOND);
        stream.send(readings(silent, 0, PLUGS_A_SECOND));
        for (int second = 0; second < 12; second++) {
            stream.send(readings(slide() - 4, PLUGS_A_SECOND, PLUGS_A_SECOND + 1));
            stream.send(readings(slide() - 7, PLUGS_A_SECOND + 1, PLUGS_A_SECOND + 2));
            run(1, _ -> PLUGS_A_SECOND);
        }
        assertClosesOnTime();
    }

    @ParameterizedTest
    @ValueSource(strings = {"steady", "noisy", "homes", "tiny", "once", "rare", "fading", "sparse", "bursts"})
    void aHealthyFleetIsNeverHeld(String fleet) {
        Random random = new Random(7);
        IntUnaryOperator count = switch (fleet) {
            case "steady" -> _ -> 300;
            case "noisy" -> _ -> 200 + random.nextInt(200);
            case "homes" -> _ -> 7 * random.ints(40, 0, 2).sum();
            case "tiny" -> second -> second % 50 == 49 ? 0 : 5;
            case "once" -> second -> second == 0 ? 300 : 0;
            case "rare" -> second -> second % 15 == 0 ? 300 : 0;
            case "sparse" -> _ -> random.nextInt(8) / 2;
            case "bursts" -> second -> second == 0 || second % 100 > 90 ? 300 : 0;
            default -> second -> 600 - second / 2;
        };
        for (int second = 0; second < 400; second++) {
            int readings = count.applyAsInt(second);
            run(1, _ -> readings);
            assertClosesOnTime();
        }
    }

    @Test
    void twoThinSecondsOfAFleetThatVariesALittleSaveTheirBacklog() {
        assertSavesTwoThinSecondsAfter(100);
    }

    @Test
    void soDoThoseInItsFirstMinute() {
        assertSavesTwoThinSecondsAfter(38);
    }

    private void assertSavesTwoThinSecondsAfter(int seconds) {
        run(seconds, second -> second % 10 == 3 ? 38 : 42);
        long thin = slide();
        run(2, _ -> 12);
        run(8, _ -> 42);
        for (long slide : List.of(thin, thin + 1)) {
            assertThat(stream.send(readings(slide, 12, 42))).isEqualTo(Verdicts.allSaved(30));
        }
    }

    @Test
    void aHoldOfManySecondsEndsOverSeveralEntries() {
        change(Timing.of(PLUGS, new Outage(0.95, 86_400_000)));
        run(30, _ -> 20);
        long first = slide();
        stream.host.simulation().runFor(5_000_000);
        for (long slide = slide(); slide >= first; slide--) {
            var _ = stream.start(readings(slide, 0, 20));
        }
        stream.closeTimesMs.clear();

        stream.host.simulation().runFor(6_000);

        assertThat(partition().closedThrough()).isGreaterThanOrEqualTo(first + 5_000);
        assertThat(stream.closeTimesMs).hasSizeGreaterThanOrEqualTo(5);
        assertThat(stream.readingsIn(first + 2_500)).isEqualTo(20);
    }

    @Test
    void aYoungStreamSavesItsBacklog() {
        run(4, _ -> PLUGS_A_SECOND);
        assertSavesBacklogOf(PLUGS_A_SECOND);
    }

    @Test
    void aSmallPartitionSavesItsBacklog() {
        run(70, _ -> 8);
        assertSavesBacklogOf(8);
    }

    @Test
    void aFleetThatBeginsLongAfterItsStreamSavesItsBacklog() {
        run(70, _ -> 0);
        run(3, _ -> PLUGS_A_SECOND);
        assertSavesBacklogOf(PLUGS_A_SECOND);
    }

    @Test
    void aYoungStreamSavesTheBacklogOfPartOfItsFleet() {
        run(4, _ -> PLUGS_A_SECOND);
        long first = slide();
        run(20, _ -> 700);
        assertThat(stream.send(readings(first, 700, PLUGS_A_SECOND))).isEqualTo(Verdicts.allSaved(300));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 8})
    void aSmallPartitionSavesSilencesThatBeginAndEndWithinASecondNewestFirst(int plugs) {
        run(70, _ -> plugs);
        List<ReadingBatch> backlog = new ArrayList<>();
        for (int silence = 0; silence < 2; silence++) {
            for (int second = 0; second < 9; second++) {
                int sent = second % 8 == 0 ? plugs - 1 : 0;
                backlog.add(readings(slide(), sent, plugs));
                run(1, _ -> sent);
            }
            run(10, _ -> plugs);
        }
        for (ReadingBatch batch : backlog.reversed()) {
            assertThat(stream.send(batch)).isEqualTo(Verdicts.allSaved(batch.size()));
            run(1, _ -> plugs);
        }
        run(6, _ -> plugs);
        assertClosesOnTime();
        Replay.check(stream, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 10, 30, 500})
    void aNoisyFleetCatchesUpOnceItsBacklogIsIn(int plugs) {
        Random random = new Random(plugs);
        IntUnaryOperator count = _ -> random.ints(plugs, 0, 2).sum();
        for (int silence = 0; silence < 10; silence++) {
            run(65, count);
            long first = slide();
            run(25, _ -> 0);
            for (long slide = slide() - 1; slide >= first; slide--) {
                ReadingBatch batch = readings(slide, 0, count.applyAsInt(0));
                assertThat(stream.send(batch)).isEqualTo(Verdicts.allSaved(batch.size()));
            }
            run(7, count);
            assertClosesOnTime();
        }
        Replay.check(stream, 0);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "4, 0", "1, 4", "4, 4"})
    void aSilenceAfterALullSavesItsWholeBacklog(int lullSeconds, int sentOfFirst) {
        run(70, _ -> 8);
        run(lullSeconds, _ -> 0);
        run(30, _ -> 8);
        long first = slide();
        run(1, _ -> sentOfFirst);
        run(60, _ -> 0);

        assertThat(stream.send(readings(first, sentOfFirst, 8))).isEqualTo(Verdicts.allSaved(8 - sentOfFirst));
        assertSaves(first + 1, slide() - 1, 8);
        run(7, _ -> 8);
        assertClosesOnTime();
        Replay.check(stream, 0);
    }

    /** When a lull's first second is due, nothing tells it from a silence. */
    @ParameterizedTest
    @CsvSource({"4, 20", "8, 30", "8, 60", "20, 60"})
    void aRegularLullIsHeldOnlyIfItOutlastsTheLatenessAndThenForOneMore(int lullSeconds, int period) {
        for (int second = 0; second < 250; second++) {
            int phase = Math.floorMod(second - 1, period);
            stream.send(readings(slide(), 0, phase < lullSeconds ? 0 : 8));
            if (lullSeconds <= 5 || phase <= 5 || phase > lullSeconds + 5) {
                assertClosesOnTime();
            }
            run(1, _ -> 0);
            if (lullSeconds <= 5 || phase < 5 || phase >= lullSeconds + 5) {
                assertClosesOnTime();
            }
        }
    }

    @Test
    void aSilenceIsHeldOnceItOutlastsTheUsualLulls() {
        assertSavesSilenceAfterLullsOfEightFrom(3);
    }

    @Test
    void aSilenceSavesItsFirstSecondsThoughLullsOutlastTheLateness() {
        assertSavesSilenceAfterLullsOfEightFrom(0);
    }

    private void assertSavesSilenceAfterLullsOfEightFrom(int secondOfSilence) {
        run(80, second -> Math.floorMod(second - 1, 30) < 8 ? 0 : 8);
        long first = slide();
        run(60, _ -> 0);

        assertSaves(first + secondOfSilence, slide() - 1, 8);
        run(7, _ -> 8);
        assertClosesOnTime();
        Replay.check(stream, 0);
    }

    @Test
    void aSilenceSoonAfterALongLullIsHeldOnceItOutlastsIt() {
        run(80, second -> Math.floorMod(second - 1, 60) < 19 ? 0 : 8);
        run(13, _ -> 8);

        assertSavesSilenceBehindALiveSecond(115, 14);
    }

    @Test
    void theSecondsThatHaveClosedCountTowardsASilencesLength() {
        run(80, second -> Math.floorMod(second - 1, 30) < 8 ? 0 : 8);

        assertSavesSilenceBehindALiveSecond(46, 3);
    }

    @Test
    void aSilenceAfterALullInAStreamsFirstMinuteSavesItsBacklog() {
        run(5, _ -> 8);
        run(4, _ -> 0);
        run(5, _ -> 8);

        assertSavesSilenceBehindALiveSecond(60, 0);
    }

    private void assertSavesSilenceBehindALiveSecond(int seconds, int fromSecond) {
        long first = slide();
        run(seconds, _ -> 0);
        assertSaves(slide(), slide(), 8);
        assertSaves(first + fromSecond, slide() - 1, 8);
    }

    /** The first batch leaves four empty seconds, and has the readings that show them to be part of a silence. */
    @Test
    void aShortSilenceSavesABacklogWhoseNewestSecondsComeInOneBatch() {
        run(70, _ -> 8);
        long first = slide();
        run(9, _ -> 0);

        assertSaves(first + 4, slide(), 8);
        assertSaves(first, first + 3, 8);
        Replay.check(stream, 0);
    }

    /** What shows that the backlog is still coming is a second that is not yet due. */
    @ParameterizedTest
    @ValueSource(ints = {6, 7, 8, 9})
    void aNoisyFleetSavesTheBacklogOfAShortSilenceNewestFirst(int seconds) {
        Random random = new Random(seconds);
        IntUnaryOperator count = _ -> random.nextInt(30, 51);
        run(70, count);
        long first = slide();
        run(seconds, _ -> 0);

        for (long slide = slide(); slide >= first; slide--) {
            assertSaves(slide, slide, 40);
        }
        run(1, _ -> 0);
        run(7, count);
        assertClosesOnTime();
        Replay.check(stream, 0);
    }

    @Test
    void aSilenceSavesTheRestOfABacklogThatBeganToComeBeforeItWasDue() {
        run(70, _ -> 8);
        long first = slide();
        run(5, _ -> 0);
        for (long slide = slide(); slide >= first + 3; slide--) {
            assertSaves(slide, slide, 8);
        }
        stream.host.simulation().runFor(1_000);

        assertSaves(first, first + 2, 8);
    }

    @Test
    void oneThinSecondIsNotHeldThoughTheNextSixComeInOneBatch() {
        run(70, _ -> 8);
        long thin = slide();
        run(1, _ -> 7);
        run(5, _ -> 0);

        assertSaves(thin + 1, slide(), 8);
        run(1, _ -> 0);
        run(7, _ -> 8);

        assertClosesOnTime();
    }

    @ParameterizedTest
    @CsvSource({"7, 1", "9, 1", "9, 3"})
    void aShortSilenceSavesABacklogOfWhichADueSecondOvertakesTheFirst(int seconds, int overtaking) {
        assertSavesBacklogOvertakenBy(overtaking, seconds);
    }

    @Test
    void aShortSilenceSavesABacklogOfWhichASecondThatIsNotDueOvertakesTheFirst() {
        assertSavesBacklogOvertakenBy(3, 7);
    }

    private void assertSavesBacklogOvertakenBy(int overtaking, int seconds) {
        run(70, _ -> 8);
        long first = slide();
        run(seconds, _ -> 0);

        assertSaves(first + overtaking, first + overtaking, 8);
        LongStream.rangeClosed(first, slide())
                .filter(slide -> slide != first + overtaking)
                .forEach(slide -> assertSaves(slide, slide, 8));
        run(1, _ -> 0);
        run(7, _ -> 8);
        assertClosesOnTime();
        Replay.check(stream, 0);
    }

    /** Each gateway sends its plugs' readings twice a minute. The first few seconds all have some, by luck or as a burst. */
    @ParameterizedTest
    @CsvSource({"1, 3", "10, 4", "500, 5", "500, 12"})
    void aFleetThatReportsSeldomIsNotHeldAsItBegins(int plugs, int gateways) {
        run(40, _ -> 0);
        for (int second = 0; second < 120; second++) {
            int gateway = second % 30;
            if (gateway < gateways) {
                stream.send(readings(slide(), gateway * plugs, (gateway + 1) * plugs));
            }
            run(1, _ -> 0);
            assertClosesOnTime();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 30_000})
    void aBackfillThatIsCoarserThanTheLiveFleetDoesNotHideItsSilence(int backfilledPlugs) {
        var _ = backfill(second -> second % 20 == 0 ? backfilledPlugs : 0);
        stream.host.simulation().runFor(70_300);
        stream.wall = true;
        run(20, _ -> 300);
        assertSavesBacklogOf(300);
        Replay.check(stream, 0);
    }

    @Test
    void aMissedSecondOfASlowSenderWaitsOnlyForTheNextAndTheLateness() {
        for (int second = 0; second < 90; second++) {
            stream.send(readings(slide() - 5, 0, second == 70 ? 0 : 5));
            run(1, _ -> 0);
            assertThat(partition().closedThrough())
                    .isEqualTo(slide() - (second >= 70 && second <= 75 ? second - 63 : 6));
        }
        Replay.check(stream, 0);
    }

    @Test
    void aStreamThatGoesLiveSavesTheBacklogThatFollowsItsBackfill() {
        long first = backfill(_ -> PLUGS_A_SECOND);
        stream.host.simulation().runFor(100_000);
        stream.wall = true;
        run(10, _ -> 0);
        assertThat(stream.send(readings(first, 0, PLUGS_A_SECOND))).isEqualTo(Verdicts.allSaved(PLUGS_A_SECOND));
        Replay.check(stream, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, PLUGS_A_SECOND})
    void aStreamThatGainsOutageAsItGoesLiveSavesTheBacklogThatFollowsItsBackfill(int plugs) {
        long first = backfill(Timing.of(PLUGS, null), _ -> plugs);
        stream.host.simulation().runFor(100_300);
        stream.wall = true;
        change(HOLDING);
        run(10, _ -> 0);
        for (long slide = first; slide < slide(); slide++) {
            assertThat(stream.send(readings(slide, 0, plugs))).isEqualTo(Verdicts.allSaved(plugs));
        }
        run(7, _ -> plugs);
        assertClosesOnTime();
        Replay.check(stream, 0);
    }

    @Test
    void aStreamThatGoesLiveWithoutOutageForgetsItsBackfill() {
        var _ = backfill(Timing.of(PLUGS, null), _ -> PLUGS_A_SECOND);
        stream.host.simulation().runFor(70_300);
        stream.wall = true;
        run(12, _ -> 300);
        change(HOLDING);
        run(10, _ -> 300);
        assertClosesOnTime();
        Replay.check(stream, 0);
    }

    @Test
    void aStreamThatGoesLiveLongAfterItsBackfillBeginsAfresh() {
        var _ = backfill(_ -> PLUGS_A_SECOND);
        stream.host.simulation().runFor(1_000_000);
        stream.wall = true;
        run(10, _ -> 0);
        assertClosesOnTime();
        run(4, _ -> PLUGS_A_SECOND);
        assertSavesBacklogOf(PLUGS_A_SECOND);
        Replay.check(stream, 0);
    }

    private long backfill(IntUnaryOperator count) {
        return backfill(HOLDING, count);
    }

    /** Returns the slide after the last. */
    private long backfill(Timing timing, IntUnaryOperator count) {
        stream = new TestStream(1, PLUGS, 1);
        stream.limits.add(new Terms(Long.MIN_VALUE, 0, timing));
        for (int second = 0; second < 70; second++) {
            stream.send(readings(slide(), 0, count.applyAsInt(second)));
            stream.advance(1_000);
        }
        return slide();
    }

    @Test
    void aBacklogThatOutgrowsTheHeapIsSavedNewestFirst() {
        stream.room = new Room(Integer.MAX_VALUE, 12_000);
        run(30, _ -> PLUGS_A_SECOND);
        long first = slide();
        run(100, _ -> 0);
        for (long slide = slide() - 1; slide >= first; slide--) {
            assertThat(stream.send(readings(slide, 0, PLUGS_A_SECOND))).isEqualTo(Verdicts.allSaved(PLUGS_A_SECOND));
        }
        run(7, _ -> PLUGS_A_SECOND);
        assertClosesOnTime();
        assertThat(LongStream.range(first, first + 100).map(stream::readingsIn)).containsOnly((long) PLUGS_A_SECOND);
        for (int snapshots = 0; snapshots < 2; snapshots++) {
            assertThat(stream.spills.getFirst().log().diskBytes()).isPositive();
            var _ = stream.host.await(stream.groups.getFirst().machine.snapshot());
            run(2, _ -> PLUGS_A_SECOND);
        }
        assertThat(stream.spills.getFirst().log().diskBytes()).isZero();
        Replay.check(stream, 0);
    }

    @Test
    void aBurstThatHasSpilledLeavesRoomForTheBacklogBeforeIt() {
        change(Timing.of(PLUGS, new Outage(0.95, 900_000)));
        stream.room = new Room(Integer.MAX_VALUE, 12_000);
        run(30, _ -> 200);
        long first = slide();
        run(70, _ -> 0);
        Random noise = new Random(1);
        for (long slide = first + 40; slide < first + 60; slide++) {
            ReadingBatch burst = readings(slide, 0, 2_900);
            Arrays.setAll(burst.longs(3), _ -> noise.nextLong(1_000_000_000));
            assertThat(stream.send(burst)).isEqualTo(Verdicts.allSaved(2_900));
        }
        // As when other partitions take their share of the heap.
        stream.room = new Room(Integer.MAX_VALUE, 4_000);
        for (long slide = first; slide < first + 40; slide++) {
            assertThat(stream.send(readings(slide, 0, 200))).isEqualTo(Verdicts.allSaved(200));
            run(7, _ -> 0);
        }
        assertThat(partition().closedThrough()).isEqualTo(first + 59);
        assertThat(LongStream.range(first + 40, first + 60).map(stream::readingsIn))
                .containsOnly(2_900L);
        Replay.check(stream, 0);
    }

    @Test
    void readingsThatHaveSpilledAreFoundByTheirResendsAndEndInTheSameBlocks() {
        List<byte[]> blocks = blocksOfABacklogByPlug();
        assertThat(stream.spills.getFirst().log().heldThrough(0)).isZero();
        stream = live(1, 0);
        stream.room = new Room(Integer.MAX_VALUE, 20_000);

        assertThat(blocksOfABacklogByPlug()).containsExactlyElementsOf(blocks);
        Replay.check(stream, 0);
    }

    /** A tenth of the plugs sends all its seconds, then the next tenth. Some then send a second reading, and all send again. */
    private List<byte[]> blocksOfABacklogByPlug() {
        run(30, _ -> PLUGS_A_SECOND);
        long first = slide();
        run(100, _ -> 0);
        for (int plug = 0; plug < PLUGS_A_SECOND; plug += 100) {
            for (long slide = first + 99; slide >= first; slide--) {
                assertThat(stream.send(readings(slide, plug, plug + 100))).isEqualTo(Verdicts.allSaved(100));
            }
        }
        for (long slide = first; slide < first + 100; slide++) {
            ReadingBatch again = readings(slide, 0, PLUGS_A_SECOND);
            again.longs(3)[1]++;
            again.longs(0)[2] -= 500;
            again.longs(3)[3] = Long.MAX_VALUE;
            Verdicts verdicts = stream.send(again);
            assertThat(IntStream.range(0, 4).mapToObj(verdicts::of))
                    .containsExactly(Verdict.DUPLICATE, Verdict.CONFLICT, Verdict.SAVED, Verdict.INVALID);
            assertThat(verdicts.count(Verdict.DUPLICATE)).isEqualTo(PLUGS_A_SECOND - 3);
            assertThat(stream.readingsIn(slide)).isEqualTo(PLUGS_A_SECOND + 1);
        }
        run(7, _ -> PLUGS_A_SECOND);
        return LongStream.range(first, first + 100)
                .mapToObj(stream.logs.getFirst()::get)
                .toList();
    }

    @Test
    void aRowThatSpillsWhileItsCopyIsOnItsWayIsNotSavedTwice() {
        stream.room = new Room(Integer.MAX_VALUE, 12_000);
        run(30, _ -> PLUGS_A_SECOND);
        long first = slide();
        run(100, _ -> 0);
        int handedBack = 0;
        for (long slide = first + 90; slide > first + 20; slide--) {
            byte[] batch = readings(slide, 0, PLUGS_A_SECOND).encode();
            var _ = partition().ingest(batch);
            var _ = partition().sync();
            // The first is then proposed, and not yet applied.
            var copy = new CompletableFuture<CompletableFuture<Receipt>>();
            stream.host.loop().execute(() -> copy.complete(partition().ingest(batch)));
            handedBack += stream.host.await(stream.host.await(copy)).elsewhere().size();
            assertThat(stream.readingsIn(slide)).isEqualTo(PLUGS_A_SECOND);
        }
        assertThat(handedBack).isPositive();
    }

    private void assertSavesBacklogOf(int plugs) {
        long first = slide();
        run(20, _ -> 0);
        assertThat(stream.send(readings(first, 0, plugs))).isEqualTo(Verdicts.allSaved(plugs));
    }

    @Test
    void aManualClockNeverHolds() {
        stream = new TestStream(1, PLUGS, 1);
        stream.limits.add(new Terms(Long.MIN_VALUE, 0, HOLDING));
        for (int second = 0; second < 60; second++) {
            stream.send(readings(slide(), 0, second < 40 ? 300 : 1));
            stream.advance(1_000);
            assertClosesOnTime();
        }
    }

    @Test
    void aHeldSecondBorrowsFromPartitionsThatHaveClosedIt() {
        stream = live(3, 1_200);
        run(30, _ -> PLUGS_A_SECOND, 1);
        long silent = slide();
        run(20, _ -> 0);
        assertThat(stream.partitions)
                .filteredOn(partition -> partition.hold() != null)
                .hasSize(1);

        Verdicts verdicts = stream.send(readings(silent, 0, 1_500, 1));
        assertThat(verdicts.count(Verdict.SAVED)).isBetween(1_000, 1_200);
        assertThat(verdicts.count(Verdict.OVER_RATE)).isEqualTo(1_500 - verdicts.count(Verdict.SAVED));
        IntStream.range(0, 3).forEach(partition -> Replay.check(stream, partition));
    }

    @Test
    void aFullHeapPushesBackAndStillLetsTheOldestSecondsFill() {
        change(Timing.of(PLUGS, new Outage(0.95, 86_400_000)));
        stream.room = new Room(Integer.MAX_VALUE, 12_000);
        run(30, _ -> PLUGS_A_SECOND);
        long first = slide();
        run(1, _ -> 0);
        assertThatThrownBy(() -> run(1_000, _ -> PLUGS_A_SECOND)).hasMessageContaining("as the heap allows");
        long refused = slide();
        assertThat(refused - first).as("on disk, they take far less").isGreaterThan(150);

        assertThat(stream.send(readings(first, 0, PLUGS_A_SECOND))).isEqualTo(Verdicts.allSaved(PLUGS_A_SECOND));
        stream.host.simulation().runFor(6_000);
        stream.send(readings(refused, 0, PLUGS_A_SECOND));
        assertThat(LongStream.rangeClosed(first, refused).map(stream::readingsIn))
                .containsOnly((long) PLUGS_A_SECOND);
        Replay.check(stream, 0);
    }

    @Test
    void soDoesOneWhoseRoomThenShrinks() {
        change(Timing.of(PLUGS, new Outage(0.95, 86_400_000)));
        stream.room = new Room(Integer.MAX_VALUE, 12_000);
        run(30, _ -> PLUGS_A_SECOND);
        long first = slide();
        run(1, _ -> 0);
        assertThatThrownBy(() -> run(1_000, _ -> PLUGS_A_SECOND)).hasMessageContaining("as the heap allows");
        stream.room = new Room(Integer.MAX_VALUE, 8_000);

        assertThat(stream.send(readings(first, 0, PLUGS_A_SECOND))).isEqualTo(Verdicts.allSaved(PLUGS_A_SECOND));
    }

    @Test
    void aHoldCanBeExtendedAndEndedButNothingReopens() {
        run(70, _ -> PLUGS_A_SECOND);
        long first = slide();
        run(122, _ -> 500);
        change(Timing.of(PLUGS, new Outage(0.95, 600_000)));
        run(60, _ -> 500);
        assertThat(partition().closedThrough()).isEqualTo(first + 1);
        assertThat(stream.send(readings(first + 1, 500, 501)).of(0)).isEqualTo(Verdict.LATE);
        assertThat(stream.send(readings(first + 2, 500, 501)).of(0)).isEqualTo(Verdict.SAVED);

        change(Timing.of(PLUGS, null));
        run(1, _ -> 500);
        assertClosesOnTime();
        Replay.check(stream, 0);
    }

    /** Each plug reports every 10 s, so a few seconds do not show a fleet. */
    @ParameterizedTest
    @CsvSource({"8, false", "8, true", "150, false", "150, true"})
    void aSilenceJustAfterOutageIsAddedSavesItsBacklog(int plugs, boolean putBack) {
        if (!putBack) {
            change(Timing.of(PLUGS, null));
        }
        runInTurns(70, plugs);
        change(Timing.of(PLUGS, null));
        runInTurns(2, plugs);
        change(HOLDING);

        assertSavesBacklogOf(plugs);
        Replay.check(stream, 0);
    }

    @Test
    void outageThatIsAddedGoesByAFleetThatHasJustBegun() {
        assertGoesByWhatTheFleetHasBecome(0);
    }

    @Test
    void outageThatIsAddedGoesByAFleetThatHasJustShrunk() {
        assertGoesByWhatTheFleetHasBecome(PLUGS_A_SECOND);
    }

    private void assertGoesByWhatTheFleetHasBecome(int plugsBefore) {
        change(Timing.of(PLUGS, null));
        run(70, _ -> plugsBefore);
        runInTurns(13, 150);
        change(HOLDING);

        assertSavesBacklogOf(150);
        assertThat(partition().closedThrough()).isEqualTo(slide() - 21);
        Replay.check(stream, 0);
    }

    @ParameterizedTest
    @CsvSource({"1000, 500, 8", "1000, 500, 25", "1000, 0, 8", "1000, 0, 25", "8, 3, 12", "8, 0, 7", "8, 0, 25"})
    void takingOutageOutAndPuttingItBackEndsTheHoldOfAFleetThatHasShrunk(int before, int after, int seconds) {
        run(70, _ -> before);
        run(seconds, _ -> after);
        assertThat(partition().hold()).isNotNull();

        change(Timing.of(PLUGS, null));
        change(HOLDING);

        for (int second = 0; second < 70; second++) {
            run(1, _ -> after);
            assertClosesOnTime();
        }
        Replay.check(stream, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {14, 24})
    void takingOutageOutAndPuttingItBackEndsTheHoldOfAFleetThatHasShrunkUnevenly(int seconds) {
        IntUnaryOperator shrunk = second -> second % 10 < 7 ? 100 : 300;
        runInTurns(70, 300);
        IntStream.range(0, seconds).forEach(second -> runInTurns(1, shrunk.applyAsInt(second)));
        assertThat(partition().hold()).isNotNull();

        change(Timing.of(PLUGS, null));
        change(HOLDING);

        for (int second = seconds; second < seconds + 70; second++) {
            runInTurns(1, shrunk.applyAsInt(second));
            assertClosesOnTime();
        }
        Replay.check(stream, 0);
    }

    @ParameterizedTest
    @CsvSource({"60, 12, 10", "1, 59, 40", "10, 12, 70"})
    void aGapFromBeforeOutageWasAddedCostsNoBacklog(int before, int gap, int after) {
        change(Timing.of(PLUGS, null));
        run(before, _ -> 8);
        run(gap, _ -> 0);
        run(after, _ -> 8);
        change(HOLDING);
        run(5, _ -> 8);

        assertSavesSilenceBehindALiveSecond(30, 0);
        Replay.check(stream, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {77, 79})
    void outageThatIsAddedJustAfterABurstDoesNotHoldTheUsualPause(int addedAt) {
        change(Timing.of(PLUGS, null));
        for (int second = 0; second < 150; second++) {
            if (second == addedAt) {
                change(HOLDING);
            }
            runInTurns(1, second % 60 < 15 ? 200 : 0);
            assertClosesOnTime();
        }
    }

    @Test
    void outageThatIsAddedDoesNotHoldAFleetWhoseClosedSecondsShowThatItHasShrunk() {
        assertIsNotHeldOnceShrunkFor(15);
    }

    @Test
    @ExpectedToFail(value = "its open seconds look like the start of an outage", withExceptions = AssertionError.class)
    void norOneWhoseOpenSecondsShowIt() {
        assertIsNotHeldOnceShrunkFor(4);
    }

    private void assertIsNotHeldOnceShrunkFor(int seconds) {
        change(Timing.of(PLUGS, null));
        runInTurns(70, 300);
        runInTurns(seconds, 100);
        change(HOLDING);

        for (int second = 0; second < 70; second++) {
            runInTurns(1, 100);
            assertClosesOnTime();
        }
    }

    @Test
    void aSilenceJustAfterOutageIsAddedSavesItsBacklogThoughOneSecondWasThin() {
        change(Timing.of(PLUGS, null));
        runInTurns(70, 300);
        runInTurns(1, 200);
        runInTurns(5, 300);
        change(HOLDING);

        assertSavesBacklogOf(300);
    }

    private void runInTurns(int seconds, int plugs) {
        for (int second = 0; second < seconds; second++) {
            int from = (int) (slide() % 10) * plugs;
            assertThat(stream.send(readings(slide(), from, from + plugs))).isEqualTo(Verdicts.allSaved(plugs));
            run(1, _ -> 0);
        }
    }

    @Test
    void eachSlideKeepsTheLatenessThatItBeganWith() {
        long longer = change(new Timing(20_000, 10_000, 60_000, null));
        run(20, _ -> 1);
        assertThat(partition().closedThrough()).isEqualTo(longer - 1);
        long shorter = change(new Timing(1_000, 10_000, 60_000, null));
        run(22, _ -> 1);
        assertThat(partition().closedThrough()).isEqualTo(slide() - 21).isEqualTo(shorter - 2);
        run(1, _ -> 1);
        assertThat(partition().closedThrough()).isEqualTo(slide() - 2);
        assertThat(stream.send(readings(slide() - 2, 1, 2)).runs().getFirst().detail())
                .endsWith("lateness is 1s");
        Replay.check(stream, 0);
    }

    @Test
    void aLongerAheadSavesNoCopyOfARefusedReading() {
        Stamp stamp = Stamp.of(stream.clockMs(), 0);
        byte[] early = readings(slide() + 30, 0, 1).encode();
        assertThat(stream.host.await(partition().ingest(early)).verdicts().of(0))
                .isEqualTo(Verdict.FUTURE);
        change(new Timing(5_000, 60_000, 60_000, null));
        assertThat(stream.host.await(partition().ingest(early, stamp)).elsewhere())
                .containsExactly(0);
        assertThat(stream.host.await(partition().ingest(early)).verdicts().of(0))
                .isEqualTo(Verdict.SAVED);
    }

    private static TestStream live(int partitions, long maxRate) {
        TestStream live = new TestStream(1, PLUGS, partitions);
        live.wall = true;
        live.limits.add(new Terms(Long.MIN_VALUE, maxRate, HOLDING));
        live.host.simulation().runFor(300);
        return live;
    }

    private long change(Timing timing) {
        stream.limits.add(new Terms(slide() + 3, 0, timing));
        stream.host.await(partition().sync());
        return slide() + 3;
    }

    private void run(int seconds, IntUnaryOperator count) {
        run(seconds, count, Integer.MAX_VALUE);
    }

    /** Ends 300 ms into a second. */
    private void run(int seconds, IntUnaryOperator count, int homes) {
        for (int second = 0; second < seconds; second++) {
            ReadingBatch batch = readings(slide(), 0, count.applyAsInt(second), homes);
            assertThat(stream.send(batch)).isEqualTo(Verdicts.allSaved(batch.size()));
            stream.host.simulation().runFor(1_300 - stream.clockMs() % 1000);
        }
    }

    private void assertSaves(long first, long last, int plugs) {
        ReadingBatch batch = TestStream.plugs(LongStream.rangeClosed(first, last)
                .boxed()
                .flatMap(slide ->
                        IntStream.range(0, plugs).mapToObj(plug -> new long[] {slide * 1000 - 1, plug, plug, 1}))
                .toArray(long[][]::new));
        assertThat(stream.send(batch)).isEqualTo(Verdicts.allSaved(batch.size()));
    }

    private void assertClosesOnTime() {
        assertThat(partition().hold()).isNull();
        assertThat(partition().closedThrough()).isEqualTo(PLUGS.closedThrough(stream.clockMs()));
    }

    private Partition partition() {
        return stream.partitions.getFirst();
    }

    private long slide() {
        return StreamSchema.slideOf(stream.clockMs());
    }

    private static ReadingBatch readings(long slide, int fromPlug, int toPlug) {
        return readings(slide, fromPlug, toPlug, Integer.MAX_VALUE);
    }

    private static ReadingBatch readings(long slide, int fromPlug, int toPlug, int homes) {
        return TestStream.plugs(IntStream.range(fromPlug, toPlug)
                .mapToObj(plug -> new long[] {slide * 1000 - 1 - plug % 3, plug % homes, plug, slide * plug % 99_991})
                .toArray(long[][]::new));
    }
}
