package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Outage;
import io.surety.protocol.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Of 1,000 plugs in homes of ten, some get new ids. That must delay nothing, and hide no outage that it does not explain. */
class ReplacedKeysTest {
    private static final int FLEET = 1_000;
    private static final int NEVER = Integer.MAX_VALUE;
    private static final int AT = 70;

    private static final class Plug {
        final long home;
        final long id;
        final int from;
        int until = NEVER;
        /** It keeps its readings of these seconds until it is back. */
        int awayFrom = NEVER;

        int backAt = NEVER;

        Plug(long home, long id, int from) {
            this.home = home;
            this.id = id;
            this.from = from;
        }
    }

    private final List<Plug> plugs = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private int periodMs = 1_000;
    private boolean skipping;
    private boolean declaring;
    private Outage.Keys keys = Outage.Keys.ALL;
    private int refused;
    private int secondsHeld;

    ReplacedKeysTest() {
        add(FLEET, _ -> 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {-5, -2, 0, 1, 2, 4})
    void newHomesThatTakeTheOldOnesPlacesDelayNothing(int laterBy) {
        replace(0, 100, AT, laterBy, false);
        for (int partitions : List.of(1, 3, 12)) {
            assertIsNotHeld(partitions, 110);
        }
    }

    @ParameterizedTest
    @CsvSource({"-2, 100", "0, 100", "2, 100", "-2, 500", "2, 500", "0, 1000"})
    void norDoNewPlugsInTheSameHomes(int laterBy, int count) {
        keys = Outage.Keys.SILENT;
        replace(0, count, AT, laterBy, true);
        assertIsNotHeld(3, 110);
    }

    @ParameterizedTest
    @CsvSource({"1000, true, -2", "1000, true, 0", "1000, true, 2", "250, false, -2", "250, false, 2", "10000, false, 0"
    })
    void norThoseOfFleetsWithOtherRhythms(int periodMs, boolean skipping, int laterBy) {
        this.periodMs = periodMs;
        this.skipping = skipping;
        replace(0, 150, 100, laterBy, false);
        assertIsNotHeld(3, 140);
    }

    @ParameterizedTest
    @ValueSource(ints = {-2, 2})
    void norThoseThatComeInStepsThenOrWhenTheyAreForgotten(int laterBy) {
        for (int step = 0; step < 3; step++) {
            replace(100 * step, 100, AT + 7 * step, laterBy, false);
        }
        assertIsNotHeld(2, 1_040);
    }

    @Test
    void aFewThatAreNotReplacedCountByThemselves() {
        replace(0, 90, AT, 0, false);
        plugs.subList(90, 110).forEach(plug -> plug.until = AT);
        assertIsNotHeld(3, 110);
    }

    @ParameterizedTest
    @ValueSource(ints = {-20, -3, 0, 3, 7, 20})
    void anOutageBesideAReplacementKeepsItsBacklog(int laterBy) {
        replace(0, 100, AT, 2, false);
        cutOff(500, 100, AT + laterBy);
        assertSavesTheBacklog();
    }

    @ParameterizedTest
    @CsvSource({"50, 0", "55, 0", "70, -2", "79, 2", "200, 0", "500, -2", "100, -6", "100, 5", "100, 20"})
    void soDoesOneBesideNewKeysThatAreTooFewTooManyOrTooFarOff(int count, int laterBy) {
        add(count, _ -> AT + laterBy);
        cutOff(0, 100, AT);
        assertSavesTheBacklog();
    }

    @Test
    void andOneInAFleetThatGrowsByAsMuchEveryTenSeconds() {
        add(800, plug -> 20 + plug / 10);
        cutOff(0, 100, AT);
        assertSavesTheBacklog();
    }

    @ParameterizedTest
    @CsvSource({"12, 0", "15, 0", "8, -4"})
    void andOneAsTheFleetBeginsToGrow(int eachSecond, int laterBy) {
        add(30 * eachSecond, plug -> AT + laterBy + plug / eachSecond);
        cutOff(0, 100, AT);
        assertSavesTheBacklog();
    }

    @Test
    void andOneThatBeginsAsAnotherEnds() {
        cutOff(0, 100, AT - 30);
        cutOff(100, 100, AT);
        assertSavesTheBacklog();
    }

    /** A limit: until the second is due, this is the log of a replacement. */
    @Test
    void oneThatAsManyNewKeysMakeUpForAtOnceIsLate() {
        add(100, _ -> AT);
        cutOff(0, 100, AT);
        play(3, 130);
        assertThat(refused).isPositive();
    }

    @Test
    void unlessItsSenderDeclaresItsProgress() {
        declaring = true;
        add(100, _ -> AT);
        cutOff(0, 100, AT);
        assertSavesTheBacklog();
    }

    /** A partition with so many keys asks no other, and looks for replaced ones only when it lacks readings. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLargePartitionTellsReplacedKeysFromAnOutage(boolean replaced) {
        add(21_000, _ -> 0);
        if (replaced) {
            replace(0, 2_200, 20, 1, false);
        } else {
            cutOff(0, 2_200, 20);
        }

        play(1, replaced ? 35 : 65);

        assertThat(refused).isZero();
        assertThat(secondsHeld > 0).isEqualTo(!replaced);
        assertThat(secondsHeld).isLessThan(35);
    }

    private void add(int count, IntUnaryOperator firstSecond) {
        for (int plug = 0; plug < count; plug++) {
            plugs.add(new Plug(plugs.size() / 10, plugs.size(), firstSecond.applyAsInt(plug)));
        }
    }

    private void replace(int first, int count, int second, int laterBy, boolean sameHomes) {
        for (Plug old : List.copyOf(plugs.subList(first, first + count))) {
            old.until = second;
            plugs.add(new Plug(sameHomes ? old.home : 7_000 + old.home, 70_000 + old.id, second + laterBy));
        }
    }

    private void cutOff(int first, int count, int second) {
        for (Plug plug : plugs.subList(first, first + count)) {
            plug.awayFrom = second;
            plug.backAt = second + 30;
        }
    }

    private void assertIsNotHeld(int partitions, int seconds) {
        play(partitions, seconds);
        assertThat(secondsHeld).as("on %d partitions", partitions).isZero();
        assertThat(refused).isZero();
    }

    private void assertSavesTheBacklog() {
        for (int partitions : List.of(1, 4)) {
            play(partitions, 130);
            assertThat(refused).as("on %d partitions", partitions).isZero();
        }
    }

    private void play(int partitions, int seconds) {
        TestStream stream = new TestStream(1, PLUGS, partitions);
        stream.wall = true;
        stream.limits.add(new Terms(Long.MIN_VALUE, 0, Timing.of(PLUGS, new Outage(0.95, 900_000, keys))));
        stream.host.simulation().runFor(300);
        long startMs = stream.clockMs() - 300;
        for (int second = 0; second < seconds; second++) {
            secondsHeld += stream.closedEverywhere() < PLUGS.closedThrough(stream.clockMs()) ? 1 : 0;
            List<long[]> rows = new ArrayList<>();
            for (Plug plug : plugs) {
                boolean away = second >= plug.awayFrom && second < plug.backAt;
                for (int each = second == plug.backAt ? plug.awayFrom : second; each <= second && !away; each++) {
                    measure(plug, each, startMs, rows);
                }
            }
            refused +=
                    stream.send(TestStream.plugs(rows.toArray(long[][]::new))).count(Verdict.LATE);
            if (declaring) {
                int now = second;
                stream.declaredThrough = startMs / 1_000
                        + plugs.stream()
                                .filter(plug -> plug.backAt > now)
                                .mapToInt(plug -> plug.awayFrom)
                                .reduce(now, Math::min);
            }
            stream.host.simulation().runFor(1_300 - stream.clockMs() % 1000);
        }
        Replay.check(stream, 0);
    }

    /** Ids change 500 ms into a second. */
    private void measure(Plug plug, int second, long startMs, List<long[]> rows) {
        long phaseMs = periodMs > 1_000 ? 1_000 * (plug.id % 10) : 0;
        long changeMs = periodMs < 1_000 ? 500 : 0;
        for (long atMs = 1_000L * second; atMs < 1_000L * (second + 1); atMs += 250) {
            if (atMs % periodMs == phaseMs
                    && atMs >= 1_000L * plug.from + changeMs
                    && atMs < 1_000L * plug.until + changeMs
                    && (!skipping || random.nextInt(30) >= plug.id % 4)) {
                rows.add(new long[] {startMs + atMs, plug.home, plug.id, 1});
            }
        }
    }
}
