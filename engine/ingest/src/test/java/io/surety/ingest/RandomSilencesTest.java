package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Outage;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Silences begin and end at any millisecond, in fleets of several periods. A backlog must be saved from the first second
 * on that plainly lacks more than the twentieth which {@code below} allows. -Dsilences=N tries more seeds.
 */
class RandomSilencesTest {
    private static final int[] PERIODS_MS = {250, 1_000, 3_000, 10_000};

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("silences", 16));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void silencesThatOverlap(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        MeteredHomes homes = fleet(seed, 900_000);
        long firstMs = homes.nowMs() + random.nextInt(1_000);
        long secondMs = firstMs + random.nextInt(2_000, 20_000);
        // The first backlog comes last, so that the seconds are held however few the others are.
        homes.silence(0, 15, firstMs, firstMs + random.nextInt(25_000, 40_000), 35_000);
        homes.silence(15, random.nextInt(16, 40), secondMs, secondMs + random.nextInt(2_000, 30_000), 8_000);
        homes.run(100);

        assertSavesFrom(firstMs + 1_000, homes);
        assertThat(homes.everWithheld()).allMatch(home -> home % 100 < 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSilenceThatSpreads(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        MeteredHomes homes = fleet(seed, 900_000);
        int step = random.nextInt(2, 5);
        int steps = Math.ceilDiv(10, step);
        int apartMs = random.nextInt(8_000, 40_000);
        long lastMs = homes.nowMs() + (long) steps * apartMs;
        for (int each = 0; each < steps; each++) {
            homes.silence(each * step, (each + 1) * step, lastMs - (long) each * apartMs, lastMs + 30_000, 0);
        }
        homes.run(steps * apartMs / 1_000 + 55);

        assertSavesFrom(lastMs + 1_000 + homes.periodMs, homes);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSilenceAfterOthersThatBroughtNoBacklog(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        MeteredHomes homes = fleet(seed, 25_000);
        long atMs = homes.nowMs() + random.nextInt(1_000);
        homes.powerCut(0, random.nextInt(20), atMs, Long.MAX_VALUE);
        for (int cuts = random.nextInt(1, 4); cuts > 0; cuts--) {
            long endMs = atMs + random.nextInt(8_000, 20_000);
            homes.powerCut(20, 55, atMs, endMs);
            atMs = endMs + random.nextInt(8_000, 30_000);
        }
        homes.silence(70, 100, atMs, atMs + random.nextInt(8_000, 16_000), 0);
        homes.run((int) (atMs - homes.nowMs()) / 1_000 + 70);

        assertSavesFrom(atMs + 1_000, homes);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSilenceThatOutlastsItsHoldLosesOnlyWhatIsPastTheDeadline(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Outage outage = new Outage(0.95, 60_000, Outage.Keys.values()[seed / 4 % 2]);
        MeteredHomes homes = new MeteredHomes(seed, 1 + seed % 3, PERIODS_MS[seed % 4], outage, 100);
        homes.run(100);
        long backAtMs = homes.nowMs() + random.nextInt(95_000, 118_000);
        homes.silence(0, seed % 3 == 0 ? 100 : 20, homes.nowMs(), backAtMs, 0);
        homes.run(145);

        assertSavesFrom(backAtMs - 58_000, homes);
    }

    /** The homes come on over 20 s, either at first or after a power cut. */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 3", "false, 12"})
    void aSilenceThatSpreadsAfterAGradualArrival(boolean afterACut, int partitions) {
        MeteredHomes homes = new MeteredHomes(1, partitions, 1_000, new Outage(0.95, 40_000), 150);
        long startMs = homes.nowMs() + (afterACut ? 30_000 : 0);
        for (int group = 0; group < 20; group++) {
            homes.powerCut(5 * group, 5 * group + 5, startMs, startMs + 8_000 + 1_000L * group);
        }
        homes.run(130);
        long secondMs = homes.nowMs() + 35_000;
        homes.silence(0, 4, homes.nowMs(), secondMs + 30_000, 0);
        homes.silence(4, 8, secondMs, secondMs + 30_000, 0);

        homes.run(90);

        assertSavesFrom(secondMs + 1_000, homes);
    }

    @ParameterizedTest
    @EnumSource
    void aSmallSilenceAfterCutsThatBrokeOthersRhythms(Outage.Keys keys) {
        MeteredHomes homes = new MeteredHomes(1, 3, 1_000, new Outage(0.95, 25_000, keys), 200);
        homes.run(70);
        long atMs = homes.nowMs();
        homes.powerCut(20, 55, atMs, atMs + 10_000);
        homes.powerCut(20, 55, atMs + 25_000, atMs + 35_000);
        homes.silence(70, 77, atMs + 60_000, atMs + 75_000, 0);

        homes.run(100);

        assertSavesFrom(atMs + 61_000, homes);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aSmallSilenceInAYoungFleetThatHasLostAFewSeconds(int seconds) {
        MeteredHomes homes = youngFleet();
        assertSavesFrom(silenceAfterLosing(seconds, homes), homes);
    }

    /** For a minute, its keys look like ones that report on change. */
    @Test
    void aSmallSilenceInAYoungFleetThatHasLostMoreMustBeDeclared() {
        assertSavesOnlyIfDeclared(RandomSilencesTest::youngFleet, homes -> silenceAfterLosing(4, homes));
    }

    private static MeteredHomes youngFleet() {
        return new MeteredHomes(1, 3, 1_000, new Outage(0.95, 25_000), 48);
    }

    /** Returns the time from which its backlog must be saved. */
    private static long silenceAfterLosing(int seconds, MeteredHomes homes) {
        homes.run(12);
        long atMs = homes.nowMs();
        homes.powerCut(20, 36, atMs, atMs + 1_000L * seconds);
        homes.silence(0, 4, atMs + 35_000, atMs + 50_000, 0);
        homes.run(70);
        return atMs + 36_000;
    }

    @Test
    void aFleetWhoseHomesAreReplacedAtOtherPartitionsIsNotHeld() {
        assertIsNotHeldWhileReplaced(0);
    }

    @Test
    @ExpectedToFail(
            value = "it looks like a fleet that grows and is then cut off",
            withExceptions = AssertionError.class)
    void norIsOneWhoseReplacementsComeOnFirst() {
        assertIsNotHeldWhileReplaced(60_000);
    }

    /** It looks like a fleet that fades. */
    @Test
    void aSilenceThatSpreadsByOneHomeAtATimeMustBeDeclared() {
        assertSavesOnlyIfDeclared(() -> new MeteredHomes(1, 3, 3_000, new Outage(0.95, 900_000), 100), homes -> {
            homes.run(70);
            long firstMs = homes.nowMs();
            IntStream.range(0, 7)
                    .forEach(each -> homes.silence(each, each + 1, firstMs + 3_000L * each, firstMs + 50_000, 0));
            homes.run(70);
            return firstMs + 25_000;
        });
    }

    /** It looks like a few homes that have left. */
    @Test
    void aSmallSenderThatIsFurtherBehindThanTheRestOfAHoldMustDeclare() {
        assertSavesOnlyIfDeclared(() -> fleet(5, 900_000), homes -> {
            long firstMs = homes.nowMs();
            homes.silence(0, 30, firstMs, firstMs + 10_000, 0);
            homes.silence(30, 33, firstMs, firstMs + 29_000, 0);
            homes.run(50);
            return firstMs + 1_000;
        });
    }

    /** @param history returns a time past which the undeclared fleet has readings refused */
    private static void assertSavesOnlyIfDeclared(Supplier<MeteredHomes> fleet, ToLongFunction<MeteredHomes> history) {
        MeteredHomes undeclared = fleet.get();
        long fromMs = history.applyAsLong(undeclared);
        assertThat(undeclared.refusedTimesMs.tailSet(fromMs / 1_000 * 1_000)).isNotEmpty();

        MeteredHomes declared = fleet.get();
        declared.declaring = true;
        var _ = history.applyAsLong(declared);
        assertSavesFrom(0, declared);
    }

    /** Half of 400 homes report at a time. */
    private static void assertIsNotHeldWhileReplaced(long overlapMs) {
        MeteredHomes homes = new MeteredHomes(1, 24, 1_000, new Outage(0.95, 900_000), 400);
        for (int home = 0; home < 50; home++) {
            long atMs = homes.nowMs() + 80_000 + 4_000L * home;
            homes.powerCut(home, home + 1, atMs, Long.MAX_VALUE);
            homes.powerCut(50 + home, 51 + home, 0, atMs - overlapMs);
        }

        homes.run(300);

        assertSavesFrom(0, homes);
    }

    private static MeteredHomes fleet(int seed, long holdMs) {
        Outage outage = new Outage(0.95, holdMs, seed / 4 % 2 == 0 ? Outage.Keys.SILENT : Outage.Keys.ALL);
        MeteredHomes homes = new MeteredHomes(seed, 1 + seed % 3, PERIODS_MS[seed % 4], outage);
        homes.run(20 + 6 * homes.periodMs / 1_000 + (homes.periodMs > 1_000 ? 20 : 0));
        return homes;
    }

    private static void assertSavesFrom(long fromMs, MeteredHomes homes) {
        assertThat(homes.refusedTimesMs.tailSet(fromMs / 1_000 * 1_000)).isEmpty();
        assertThat(homes.stream.closedEverywhere()).isEqualTo(PLUGS.closedThrough(homes.nowMs()));
        Replay.check(homes.stream, 0);
    }
}
