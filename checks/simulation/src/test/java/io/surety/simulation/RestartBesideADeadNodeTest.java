package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine is dead and has not been removed, and the others are restarted. */
class RestartBesideADeadNodeTest {
    enum Doubt {
        CRASH,
        OLD_DISK,
        EMPTY_DISK
    }

    private LiveCluster live;
    private SimulatedCluster cluster;

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 2", "4, 1", "5, 0", "6, 4"})
    void eachOtherNodeCanBeStoppedAndStartedInTurn(int nodes, int dead) {
        start(nodes, (dead + 1) % nodes);
        cluster.machine(dead).powerLoss();
        live.run(5);
        for (int step = 2; step < nodes; step++) {
            for (int time = 0; time < 2; time++) {
                int node = (dead + step) % nodes;
                stop(node);
                live.run(1);
                cluster.restart(node);
                live.runUntil("it has caught up", 10, () -> cluster.status(node).serving());
            }
        }
        live.run(8);

        assertThat(live.checkedLabels("t"))
                .allMatch(label -> label.startsWith("exact"))
                .endsWith("exact");
    }

    @ParameterizedTest
    @EnumSource
    void aNodeWhoseDiskNobodyCanVouchForWaits(Doubt doubt) {
        start(3, 0);
        SimulatedDisk disk = cluster.machine(1).disk();
        SimulatedDisk.Copy backup = disk.copy();
        cluster.machine(2).powerLoss();
        live.run(5);
        switch (doubt) {
            case CRASH -> cluster.machine(1).kill();
            case OLD_DISK -> {
                stop(1);
                disk.restore(backup);
            }
            case EMPTY_DISK -> {
                stop(1);
                disk.wipe();
            }
        }
        cluster.restart(1);
        live.run(15);

        assertThat(cluster.status(1).serving()).isFalse();
        assertThat(cluster.status(1).reasons()).anyMatch(reason -> reason.contains("word from n3"));
        cluster.restart(2);
        cluster.awaitServing();
        live.run(8);
        assertThat(live.checkedLabels("t")).endsWith("exact");
    }

    @Test
    void aStreamThatIsAppliedDuringACleanStopDoesNotKeepTheNodeOut() {
        int stopped = applyDuringACleanStop();

        cluster.machine((stopped + 1) % 3).powerLoss();
        cluster.restart(stopped);
        cluster.simulation().runFor(30_000);

        assertThat(cluster.status(stopped).serving())
                .as("%s", cluster.status(stopped).reasons())
                .isTrue();
    }

    /** The two are no control nodes, so that only the new partitions' guards are left to hold it back. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCleanStopVouchesOnlyForTheNextProcess(boolean anotherHasRun) {
        cluster = new SimulatedCluster(1, 5);
        cluster.simulation().runFor(5_000);
        cluster.simulation()
                .await(cluster.gateway(0)
                        .apply(LiveCluster.manifest("partitions: 5\n    clock: manual", "t priority: 0"), false));
        stop(3);
        SimulatedDisk.Copy copy = cluster.machine(3).disk().copy();
        cluster.simulation().await(cluster.gateway(0).advanceClock("readings", 1_700_000_000_000L));
        if (anotherHasRun) {
            cluster.restart(3);
            cluster.awaitServing();
            cluster.machine(3).powerLoss();
            cluster.machine(3).disk().restore(copy);
        }

        cluster.machine(4).powerLoss();
        cluster.restart(3);
        cluster.simulation().runFor(20_000);

        assertThat(cluster.status(3).serving())
                .as("%s", cluster.status(3).reasons())
                .isEqualTo(!anotherHasRun);
    }

    /** Returns the stopped node. The one before it is the controller. */
    private int applyDuringACleanStop() {
        cluster = new SimulatedCluster(1, 3);
        cluster.simulation().runFor(5_000);
        int leader = cluster.indexOf(cluster.status(0).controller());
        int stopped = (leader + 1) % 3;
        stop(stopped);
        cluster.simulation()
                .await(cluster.gateway(leader).apply(LiveCluster.manifest("partitions: 1", "t priority: 0"), false));
        cluster.simulation().runFor(10_000);
        return stopped;
    }

    private void start(int nodes, int contact) {
        live = new LiveCluster(1, nodes);
        cluster = live.cluster;
        live.contact = contact;
        live.start("t priority: 0");
    }

    private void stop(int node) {
        cluster.simulation().await(cluster.leave(node));
        cluster.machine(node).powerLoss();
    }
}
