package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus;
import io.surety.api.Declaration;
import io.surety.api.Gateway;
import io.surety.control.catalog.Roster;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Senders that declare their progress, on whole clusters. The lateness is 3 s. -Ddeclared=FIRST-LAST tries other seeds. */
class DeclaredProgressTest {
    private static final String DECLARED = "lateness: 40s, senders: declared";
    private static final String ANY = "below: 0.95, lateness: 40s";

    private LiveCluster live;
    private Simulation simulation;

    static LongStream seeds() {
        return Seeds.of("declared", "1-8");
    }

    /** Each sender is too small or too irregular for the ordinary rule to miss it. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noReadingPastItsSendersProgressIsLate(long seed) {
        start(
                seed,
                "below: 0.5, lateness: 90s" + (seed % 2 == 0 ? ", senders: declared" : "")
                        + (seed % 4 < 2 ? ", keys: silent" : ""));
        RandomGenerator random = simulation.random();
        List<DeclaringSender> senders = List.of(
                new DeclaringSender(live, "large", 0, 80, 1),
                new DeclaringSender(live, "small", 100, 2, 1),
                new DeclaringSender(live, "irregular", 200, 20, 0.2));
        for (int round = 0; round < 8; round++) {
            senders.get(random.nextInt(senders.size())).awayUntilMs = simulation.nowMs() + random.nextInt(20_000);
            simulation.runFor(random.nextInt(5_000));
            strike(random);
            simulation.runFor(random.nextInt(12_000));
        }
        live.cluster.awaitServing();
        live.runUntil(
                "nothing is held",
                120,
                () -> senders.stream().allMatch(sender -> sender.declared >= now() - 1)
                        && stream().held() == null);

        assertThat(senders)
                .allSatisfy(
                        sender -> assertThat(sender.lateAfterMs).as(sender.id).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(strings = {DECLARED, ANY})
    void sendersThatKeepUpHoldNothingThoughAnyNodeIsLost(String outage) {
        for (int node = 0; node < 3; node++) {
            start(node, outage);
            var _ = new DeclaringSender(live, "one", 0, 60, 1);
            var _ = new DeclaringSender(live, "idle", 0, 0, 1);
            live.run(10);
            assertThat(delaysMs(() -> live.run(10))).allMatch(delayMs -> delayMs < 300);

            live.contact = (node + 1) % 3;
            int lost = node;
            assertThat(delaysMs(() -> {
                        live.cluster.machine(lost).kill();
                        live.run(10);
                    }))
                    .allMatch(delayMs -> delayMs < 1_000);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {DECLARED, ANY})
    void aSenderThatIsBehindIsNamed(String outage) {
        start(1, outage);
        var _ = new DeclaringSender(live, "large", 0, 100, 1);
        DeclaringSender small = new DeclaringSender(live, "small", 100, 1, 1);
        live.run(35);
        small.awayUntilMs = simulation.nowMs() + 15_000;

        live.run(10);
        long first = small.declared + 1;

        assertThat(stream().held().first()).isEqualTo(first);
        assertThat(stream().held().cause()).endsWith("it waits for sender small");
        assertThat(stream().senders().getLast())
                .isEqualTo(new ClusterStatus.SenderStatus("small", first - 1, 10, false));
        live.run(12);
        assertThat(live.results("a", first, first + 5))
                .allSatisfy(result -> assertThat(result.at("/quality/cause").asString())
                        .startsWith("outage")
                        .endsWith("sender small"))
                .allMatch(result -> result.get("slide_readings").asInt() == 101);
    }

    @Test
    void onlyDeclarationsCountWhileAnyoneIsEnrolled() {
        start(1, DECLARED);
        live.start("a priority: 0");
        var _ = new DeclaringSender(live, "idle", 0, 0, 1);
        live.silent = true;
        live.run(8);
        assertThat(stream().held()).isNull();

        live.silent = false;
        live.run(2);
        assertThat(live.refused()).isPositive();
    }

    @Test
    void theOrdinaryRuleAppliesWhileNobodyIs() {
        start(1, DECLARED);
        live.start("a priority: 0");
        live.silent = true;
        live.run(10);
        live.silent = false;
        live.run(10);

        assertThat(live.refused()).isZero();
    }

    @Test
    void aHeldSecondClosesAsSoonAsAllHavePassedIt() {
        start(1, DECLARED);
        long from = now();
        declare("one", from);
        declare("other", from);
        live.run(20);
        declare("one", from + 10);
        declare("other", from + 4);
        assertThat(declare("other", from + 2)).isEqualTo(from + 4);
        simulation.runFor(600);

        assertThat(stream().held().first()).isEqualTo(from + 5);
        simulation.await(gateway().dismissSender("readings", "other"));
        simulation.runFor(600);
        assertThat(stream().held().first()).isEqualTo(from + 11);
        simulation.await(gateway().dismissSender("readings", "one"));
        live.run(2);
        assertThat(stream().held()).isNull();
        assertThat(stream().senders()).isEmpty();
    }

    @Test
    void aSilentSenderIsDroppedAndItsSecondsWaitForTheirDeadlines() {
        start(1, DECLARED);
        var _ = new DeclaringSender(live, "one", 0, 60, 1);
        DeclaringSender gone = new DeclaringSender(live, "gone", 100, 1, 1);
        gone.awayUntilMs = Long.MAX_VALUE;
        live.run(38);
        assertThat(stream().senders()).noneMatch(ClusterStatus.SenderStatus::dropped);

        live.run(5);
        assertThat(live.actions("dropped")).containsExactly("dropped sender gone of readings");
        live.run(25);
        assertThat(stream().held().first()).isBetween(now() - 41, now() - 39);
        live.run(13);
        assertThat(stream().held()).isNull();
        assertThat(stream().senders())
                .extracting(ClusterStatus.SenderStatus::id)
                .containsExactly("one");
    }

    @Test
    void oneThatReturnsAfterThatLosesOnlyWhatIsPastTheDeadline() {
        start(1, DECLARED);
        var _ = new DeclaringSender(live, "one", 0, 60, 1);
        DeclaringSender away = new DeclaringSender(live, "away", 100, 1, 1);
        away.awayUntilMs = simulation.nowMs() + 55_000;

        live.run(60);

        assertThat(away.lateAfterMs).isNotEmpty().allMatch(afterMs -> afterMs >= 40_000);
        assertThat(stream().held()).isNull();
        assertThat(stream().senders()).hasSize(2).noneMatch(ClusterStatus.SenderStatus::dropped);
    }

    @Test
    void anEnrolmentOutlastsAStopOfAllNodesWhichIsNoSilence() {
        start(1, DECLARED);
        declare("one", now());
        live.run(22);
        stopAll(100_000);

        live.run(15);
        assertThat(stream().senders()).singleElement().matches(sender -> !sender.dropped());
        assertThat(stream().held().cause()).endsWith("sender one");
        live.run(8);
        assertThat(stream().senders()).singleElement().matches(ClusterStatus.SenderStatus::dropped);
    }

    /** As when a node that had stalled acts on a call which its sender has given up. */
    @Test
    void aStampedDeclarationThatComesAfterItsSenderLeftEnrolsNobody() {
        start(1, DECLARED);
        Declaration first = declare("job", now(), 0);
        assertThat(first.through()).isNull();
        assertThat(stream().senders()).isEmpty();
        Declaration enrolled = declare("job", now(), first.stamp());
        assertThat(enrolled.through()).isNotNull();

        simulation.await(gateway().dismissSender("readings", "job"));
        Declaration late = declare("job", now(), enrolled.stamp());
        assertThat(late.through()).isNull();
        assertThat(stream().senders()).isEmpty();

        stopAll(1_000);
        Declaration afterRestart = declare("job", now(), enrolled.stamp());
        assertThat(afterRestart.through()).isNull();
        assertThat(declare("job", now(), afterRestart.stamp()).through()).isNotNull();
        stopAll(1_000);
        assertThat(declare("job", now(), afterRestart.stamp()).through())
                .as("one that is enrolled goes on")
                .isNotNull();
    }

    @Test
    void badDeclarationsEnrolNobody() {
        start(1, DECLARED);
        assertRefused(ErrorCode.BAD_REQUEST, gateway().declareProgress("readings", "one", now() + 12));
        assertRefused(ErrorCode.BAD_REQUEST, gateway().declareProgress("readings", "one", Long.MIN_VALUE));
        assertRefused(ErrorCode.BAD_REQUEST, gateway().declareProgress("readings", "o\ne", now()));
        assertRefused(ErrorCode.BAD_REQUEST, gateway().declareProgress("readings", "o".repeat(257), now()));
        assertRefused(ErrorCode.NOT_FOUND, gateway().declareProgress("others", "one", now()));

        assertThat(stream().senders()).isEmpty();
    }

    @Test
    void aStreamTakesOnlySoManySenders() {
        start(1, DECLARED);
        for (int first = 0; first < Roster.MOST_SENDERS; first += 512) {
            IntStream.range(first, first + 512)
                    .mapToObj(number -> gateway().declareProgress("readings", "s" + number, now()))
                    .toList()
                    .forEach(simulation::await);
        }

        assertRefused(ErrorCode.CONFLICT, gateway().declareProgress("readings", "another", now()));
        assertThat(declare("s7", now() + 1)).isGreaterThanOrEqualTo(now());
        assertThat(stream().senders()).hasSize(Roster.MOST_SENDERS);
    }

    @Test
    void sendersWithLongIdsLeaveTheRoomForDefinitions() {
        start(1, DECLARED);
        for (int first = 0; first < 3072; first += 1024) {
            IntStream.range(first, first + 1024)
                    .mapToObj(number -> gateway().declareProgress("readings", number + "表".repeat(250), now()))
                    .toList()
                    .forEach(simulation::await);
        }

        live.apply("a priority: 0", "b priority: 0");
        assertThat(live.status().tasks()).hasSize(2);
    }

    @Test
    void aBackupIsTakenWhileSendersEnrol() {
        start(1, DECLARED);
        live.run(5);
        CompletableFuture<?> backup = new BackupMachine(simulation).startBackup(live.cluster);
        for (int number = 0; number < 300 && !backup.isDone(); number++) {
            declare("s" + number, now());
        }

        assertThat(backup).isCompleted();
    }

    private void start(long seed, String outage) {
        live = new LiveCluster(seed, 3);
        simulation = live.simulation;
        live.streamField = "outage: {" + outage + "}";
        live.apply("a priority: 0");
    }

    private void strike(RandomGenerator random) {
        int node = random.nextInt(3);
        switch (random.nextInt(6)) {
            case 0, 1 -> live.cluster.machine(node).pause(random.nextInt(6_000));
            case 2, 3 -> {
                live.cluster.machine(node).kill();
                simulation.runFor(random.nextInt(6_000));
                live.cluster.restart(node);
                live.cluster.awaitServing();
            }
            case 4 -> stopAll(random.nextInt(6_000));
            default -> {}
        }
    }

    private void stopAll(long forMs) {
        IntStream.range(0, 3).forEach(node -> live.cluster.machine(node).kill());
        simulation.runFor(forMs);
        IntStream.range(0, 3).forEach(live.cluster::restart);
        live.cluster.awaitServing();
    }

    /** The first result had closed before the subscription. */
    private List<Long> delaysMs(Runnable meanwhile) {
        List<Long> delaysMs = live.delaysMs("a", meanwhile);
        assertThat(delaysMs).hasSizeGreaterThan(10);
        return delaysMs.subList(1, delaysMs.size());
    }

    private void assertRefused(ErrorCode code, CompletableFuture<?> call) {
        assertThatThrownBy(() -> simulation.await(call))
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(code));
    }

    private long declare(String sender, long through) {
        return simulation.await(gateway().declareProgress("readings", sender, through));
    }

    private Declaration declare(String sender, long through, long stamp) {
        return simulation.await(gateway().declareProgress("readings", sender, through, stamp));
    }

    private Gateway gateway() {
        return live.cluster.gateway(live.contact);
    }

    private ClusterStatus.StreamStatus stream() {
        return live.status().streams().getFirst();
    }

    private long now() {
        return simulation.nowMs() / 1000;
    }
}
