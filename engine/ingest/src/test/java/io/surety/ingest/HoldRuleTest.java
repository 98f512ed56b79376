package io.surety.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.FleetTrace.Kind;
import io.surety.ingest.FleetTrace.Order;
import io.surety.ingest.hold.Debts;
import io.surety.ingest.hold.HoldRule;
import io.surety.ingest.hold.Rhythms;
import io.surety.ingest.hold.Roll;
import io.surety.ingest.leader.Rolls;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.protocol.Outage;
import io.surety.reference.ShortSeconds;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Made-up fleets of every kind, on one partition and on three. */
class HoldRuleTest {
    private static final Outage OUTAGE = new Outage(0.95, 300_000);
    private static final Outage SILENT = new Outage(0.95, 300_000, Outage.Keys.SILENT);

    @ParameterizedTest
    @EnumSource
    void theBruteForceAgreesAtEverySecond(Kind kind) {
        Set<Boolean> answers = new HashSet<>();
        for (int seed = 0; seed < 6; seed++) {
            FleetTrace trace = new FleetTrace(kind, List.of(4, 24, 40).get(seed % 3), 270, seed)
                    .withOutage(seed < 3 ? 1 : 0.3, 190, 197 + 3 * seed, Order.values()[seed % 5]);
            compareThroughout(trace, 1 + 2 * (seed % 2), answers);
        }
        assertThat(answers).containsOnly(false, true);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "BUSY_KEYS")
    void soItDoesWhileKeysAreReplaced(Kind kind) {
        Set<Boolean> answers = new HashSet<>();
        for (int seed = 0; seed < 4; seed++) {
            FleetTrace trace = new FleetTrace(kind, 40, 170, seed)
                    .withReplacements(5 + seed, 100, 3 * seed - 5)
                    .withOutage(0.3, 97 + 9 * seed, 140, Order.values()[seed]);
            compareThroughout(trace, 1 + 2 * (seed % 2), answers);
        }
        assertThat(answers).contains(false);
    }

    private static void compareThroughout(FleetTrace trace, int partitions, Set<Boolean> answers) {
        FleetRun run = new FleetRun(trace, partitions, new Outage(0.95, 25_000));
        ShortSeconds model = new ShortSeconds();
        var _ = run.play(_ -> compare(run.stream, model, answers), (row, saved) -> {
            if (saved) {
                model.add(List.of(trace.homes[row.key()], row.key()), run.firstSlide + row.second(), row.readings());
            }
        });
        Replay.check(run.stream, 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"STEADY", "REALISTIC", "ALL_SKIP", "MINUTE", "TEN_SECONDS"})
    void twentyKeysThatKeepARhythmLoseNoBacklogInAnyOrder(Kind kind) {
        for (Order order : Order.values()) {
            for (double share : List.of(0.3, 1.0)) {
                FleetTrace trace =
                        new FleetTrace(kind, 20, 700, order.name().length()).withOutage(share, 590, 620, order);
                FleetRun run = new FleetRun(trace, 3, OUTAGE);
                // Only half of those that stop miss the first second, which may leave it above its share.
                var _ = run.play(
                        _ -> {},
                        (row, saved) -> assertThat(saved || (row.second() == 590 && share < 1))
                                .as("%s of %s, %s", row, share, order)
                                .isTrue());
                assertThat(run.stream.partitions).allMatch(partition -> partition.hold() == null);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"STEADY", "REALISTIC", "ALL_SKIP", "MIXED", "MINUTE", "TEN_SECONDS"})
    void norAreTheyHeldWhileHealthy(Kind kind) {
        for (int seed = 0; seed < 4; seed++) {
            FleetRun run = new FleetRun(new FleetTrace(kind, seed < 3 ? 20 : 150, 400, seed), 3, OUTAGE);
            assertThat(run.play(_ -> {}, (_, _) -> {}).ticksHeld)
                    .as("seed %d", seed)
                    .isZero();
        }
    }

    @Test
    void aThirdOfAFleetThatReportsOnChangeLosesNoBacklogOnlyIfItDeclares() {
        assertLosesOnlyUndeclared(
                new FleetTrace(Kind.ON_CHANGE, 30, 200, 1).withOutage(0.3, 120, 150, Order.OLDEST_FIRST), OUTAGE);
    }

    @Test
    void aLargeHomeThatStopsOverSomeSecondsAmongSuchKeysLosesNoBacklogOnlyIfItDeclares() {
        FleetTrace trace = new FleetTrace(Kind.ON_CHANGE, 5_000, 200, 1);
        for (int key = 0; key < 60; key++) {
            trace.makeSteady(key, 0, 0, 200);
            trace.delay(key, 120 + key / 15, 150);
        }
        assertLosesOnlyUndeclared(trace, OUTAGE);
    }

    @Test
    void aYoungFleetOfThreeSlowKeysLosesNoBacklog() {
        assertThat(play(new FleetTrace(Kind.MINUTE, 3, 450, 1).withOutage(1, 250, 370, Order.OLDEST_FIRST))
                        .lostReadings)
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void aNewHomeThatStopsTooDoesNotHideSixOldOnes(int newKeys) {
        FleetTrace trace = new FleetTrace(Kind.ON_CHANGE, 200, 170, 1);
        for (int key = 0; key < 6 + newKeys; key++) {
            trace.makeSteady(key, Math.min(key, 6), key < 6 ? 0 : 138, 150);
        }
        FleetRun run = play(trace);
        assertThat(run.stream.closedEverywhere() - run.firstSlide).isEqualTo(149);
    }

    @ParameterizedTest
    @CsvSource({"0, 149", "2, 164"})
    void oneLargeHomeIsAwaitedAmongKeysWithNoRhythmUnlessOthersHaveLeft(int left, long closed) {
        FleetTrace trace = new FleetTrace(Kind.ON_CHANGE, 1_000, 170, 5);
        for (int key = 0; key < 26; key++) {
            trace.makeSteady(key, Math.min(key, 2), 0, key < left ? 60 : key < 2 ? 170 : 150);
        }
        FleetRun run = play(trace);
        assertThat(run.stream.closedEverywhere() - run.firstSlide).isEqualTo(closed);
    }

    @Test
    @ExpectedToFail(value = "a departure looks like an outage", withExceptions = AssertionError.class)
    void aTinyFleetThatChurnsIsNotHeld() {
        assertThat(play(new FleetTrace(Kind.CHURN, 8, 400, 2)).ticksHeld).isZero();
    }

    @Test
    void underSendersDeclaredItIsNot() {
        Outage declared = new Outage(0.95, 300_000, Outage.Keys.ALL, Outage.Senders.DECLARED);
        FleetRun run = new FleetRun(new FleetTrace(Kind.CHURN, 8, 400, 2), 1, declared).declaring();
        assertThat(run.play(_ -> {}, (_, _) -> {}).ticksHeld).isZero();
    }

    @Test
    void homesThatChurnLoseNoBacklogWhenSecondsCloseEarly() {
        assertThat(new FleetRun(cutOff(Kind.CHURN), 1, SILENT).play(_ -> {}, (_, _) -> {}).lostReadings)
                .isZero();
    }

    /** Its home reports, and nothing else shows that it is back. */
    @Test
    void onePlugThatResumesWhileItAloneIsCutOffLosesNoBacklogOnlyIfItDeclares() {
        assertLosesOnlyUndeclared(cutOff(Kind.HOME_CHURN), SILENT);
    }

    private static FleetTrace cutOff(Kind kind) {
        return new FleetTrace(kind, 500, 260, 1).withOutage(0.3, 150, 210, Order.OLDEST_FIRST);
    }

    private static void assertLosesOnlyUndeclared(FleetTrace trace, Outage outage) {
        assertThat(new FleetRun(trace, 1, outage).play(_ -> {}, (_, _) -> {}).lostReadings)
                .isPositive();
        FleetRun declared = new FleetRun(trace, 1, outage)
                .declaring()
                .play(_ -> {}, (_, saved) -> assertThat(saved).isTrue());
        assertThat(declared.lostReadings).isZero();
        assertThat(declared.stream.partitions).allMatch(partition -> partition.hold() == null);
    }

    private static FleetRun play(FleetTrace trace) {
        return new FleetRun(trace, 1, OUTAGE).play(_ -> {}, (_, _) -> {});
    }

    /** Asks about the oldest open second, unless some partition has closed it and so is owed nothing. */
    private static void compare(TestStream stream, ShortSeconds model, Set<Boolean> answers) {
        long slide = stream.closedEverywhere() + 1;
        if (stream.partitions.stream().anyMatch(partition -> partition.closedThrough() >= slide)) {
            return;
        }
        PartitionMachine machine = (PartitionMachine) stream.groups.getFirst().machine;
        Debts.Second second = new Rolls(stream, machine)
                .debts(slide, slide, machine.holds().habits().rhythms(), stream.clockMs())
                .second();
        Roll roll = stream.groups.stream()
                .map(group -> (PartitionMachine) group.machine)
                .map(each -> {
                    Rhythms rhythms = each.holds().habits().rhythms();
                    Debts debts = new Debts(each.store(), each.early().sightings(), rhythms, second);
                    Rolls rolls = new Rolls(stream, each);
                    rolls.findReplacements(debts, rhythms);
                    return rolls.of(debts);
                })
                .reduce(Roll::plus)
                .orElseThrow();
        long writtenOff = machine.holds().habits().rhythms().writtenOffThrough();
        boolean longHold = slide % 2 == 0;
        boolean expected = model.isShort(
                new ShortSeconds.Question(slide, second.since(), writtenOff, second.horizon(), 0.95, longHold));
        assertThat(HoldRule.isShort(roll, second, 0.95, longHold))
                .as("%s with %s", second, roll)
                .isEqualTo(expected);
        answers.add(expected);
    }
}
