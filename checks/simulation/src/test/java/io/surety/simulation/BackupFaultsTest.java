package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.Simulation;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nodes fail at random steps of a backup and of its restore, while the stream is changed and split. */
class BackupFaultsTest {
    private static final List<String> BACKUP_STEPS = List.of("cut", "piece", "slides");
    private static final List<String> RESTORE_STEPS = List.of("write", "seed", "form");

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("surety.backup.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReadingThatWasAcknowledgedBeforeTheBackupIsRestored(long seed) {
        BackedUpFleet fleet = new BackedUpFleet(seed, 3 + (int) (seed % 3));
        RandomGenerator random = fleet.simulation.random();
        SimulatedCluster old = fleet.cluster;
        fleet.start(", partitions: 3, max_rate: 44");
        var _ = fleet.startApplying(", partitions: " + random.nextInt(3, 7) + ", max_rate: " + random.nextInt(44, 46));
        fleet.simulation.runFor(random.nextBoolean() ? random.nextInt(30) : random.nextInt(12_000));

        BackupMachine operator = new BackupMachine(fleet.simulation);
        operator.stepDelayMs = random.nextInt(1, 300);
        int victim = random.nextInt(old.size());
        operator.at(
                pick(BACKUP_STEPS, random),
                1,
                () -> fleet.simulation.schedule(random.nextInt(20), () -> {
                    switch (random.nextInt(4)) {
                        case 0 -> old.machine(victim).powerLoss();
                        case 1 -> old.machine(victim).pause(random.nextInt(100, 20_000));
                        case 2 ->
                            fleet.simulation
                                    .network()
                                    .isolate(old.machine(victim).address());
                        default -> restart(old, victim, random.nextBoolean());
                    }
                }));
        fleet.promise();
        operator.backUp(old);
        fleet.run(random.nextInt(3));
        fleet.stop();

        SimulatedCluster restored = operator.emptyNodes(random.nextInt(3, 6));
        operator.at(
                pick(RESTORE_STEPS, random),
                1,
                () -> fleet.simulation.schedule(
                        random.nextInt(20), () -> restart(restored, random.nextInt(restored.size()), false)));
        operator.restoreOnto(restored);
        fleet.simulation.runFor(random.nextInt(400, 1_500));
        restart(restored, random.nextInt(restored.size()), true);
        restored.awaitServing();
        fleet.moveTo(restored);
        fleet.sending = true;
        fleet.run(15);

        fleet.check(fleet.first(), fleet.now() - 4);
    }

    /** One partition borrows all the time, and is the later to take its snapshot. */
    @Test
    void loansDuringTheCutDoNotRaiseMaxRate() {
        BackedUpFleet fleet = new BackedUpFleet(1, 6);
        Simulation simulation = fleet.simulation;
        fleet.homes = List.of();
        fleet.start(", partitions: 2, max_rate: 20, ahead: 5m");
        int borrower = 1;
        long first = fleet.now() + 20;
        long last = first + 19;
        BackupMachine operator = withASlowCut(fleet);
        LongStream.rangeClosed(first, last)
                .forEach(slide -> simulation.schedule(30 * (slide - first), () -> {
                    var _ = fleet.send(slide, fleet.homesOf(borrower, 18));
                }));
        operator.backUp(fleet.cluster);
        fleet.stop();
        fleet.moveTo(operator.restore(3));
        fleet.contact = 0;
        for (long slide = first; slide <= last; slide++) {
            simulation.await(fleet.send(slide, fleet.homesOf(1 - borrower, 10)));
        }
        fleet.run((int) (last + 4 - fleet.now()));

        assertThat(fleet.results("each", first, last))
                .allMatch(result -> result.get("rows").size() <= 20);
        assertThat(operator.notices).anyMatch(notice -> notice.contains("shared out its max_rate"));
    }

    @Test
    void aReplayDuringTheCutLeavesNoPartitionBehindTheClock() {
        BackedUpFleet fleet = new BackedUpFleet(1, 6);
        fleet.startReplay(", partitions: 2");
        fleet.run(1);
        BackupMachine operator = withASlowCut(fleet);
        operator.backUp(fleet.cluster);
        fleet.stop();
        fleet.moveTo(operator.restore(4));
        long clock = fleet.cluster.status(0).streams().getFirst().now().longValueExact();
        fleet.replayFrom(clock + 1);
        fleet.run(2);

        assertThat(fleet.results("each", fleet.first(), clock + 10))
                .allMatch(result -> result.get("rows").size() == BackedUpFleet.HOMES);
    }

    @Test
    void termsThatChangeDuringTheCutHaveItTakenAgain() {
        BackedUpFleet fleet = new BackedUpFleet(1, 6);
        fleet.start(", partitions: 2, max_rate: 100");
        BackupMachine operator = withASlowCut(fleet);
        fleet.simulation.schedule(100, () -> {
            var _ = fleet.startApplying(", partitions: 2, max_rate: 200");
        });
        operator.backUp(fleet.cluster);
        fleet.stop();

        assertThat(fleet.simulation
                        .await(operator.restore(3).gateway(0).manifest())
                        .streams()
                        .getFirst()
                        .maxRate())
                .isEqualTo(200);
    }

    @Test
    void aFounderThatLosesPowerBeforeItHasStoredTheClusterIsStillEmpty() {
        BackedUpFleet fleet = new BackedUpFleet(1, 3);
        fleet.start(", partitions: 1");
        BackupMachine operator = new BackupMachine(fleet.simulation);
        fleet.promise();
        operator.backUp(fleet.cluster);
        fleet.stop();
        SimulatedCluster nodes = operator.emptyNodes(3);
        operator.at("form", 1, () -> {
            operator.reboot();
            IntStream.range(0, 3).forEach(node -> nodes.machine(node).disk().hangForces(60_000));
        });
        var _ = operator.startRestoring(nodes);
        fleet.run(3);
        for (int node = 0; node < 3; node++) {
            nodes.machine(node).powerLoss();
            nodes.machine(node).disk().heal();
        }
        IntStream.range(0, 3).forEach(nodes::restart);

        operator.restoreOnto(nodes);
        nodes.awaitServing();
        fleet.moveTo(nodes);
        fleet.check(fleet.first(), fleet.stoppedAt());
    }

    /** The node that takes the cut must find another way to the second partition's leader, to which the fleet sends. */
    private static BackupMachine withASlowCut(BackedUpFleet fleet) {
        SimulatedCluster cluster = fleet.cluster;
        fleet.contact = cluster.indexOf(cluster.status(0)
                .streams()
                .getFirst()
                .partitions()
                .get(1)
                .replicas()
                .getFirst());
        BackupMachine operator = new BackupMachine(fleet.simulation);
        operator.firstNode = 1;
        fleet.simulation
                .network()
                .cut(
                        cluster.machine(1).address(),
                        cluster.machine(fleet.contact).address());
        return operator;
    }

    private static void restart(SimulatedCluster cluster, int node, boolean empty) {
        cluster.machine(node).powerLoss();
        if (empty) {
            cluster.machine(node).disk().wipe();
        }
        cluster.restart(node);
    }

    private static String pick(List<String> steps, RandomGenerator random) {
        return steps.get(random.nextInt(steps.size()));
    }
}
