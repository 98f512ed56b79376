package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.DisplacedException;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes have one id. Only one of them ever counts, and the other says why it does not. */
class SecondProcessTest {
    private static final int FROZEN_MS = 20_000;

    private SimulatedCluster cluster;

    /** What has happened to the node that is left with the thawed process. */
    @ParameterizedTest
    @ValueSource(strings = {"nothing", "restart", "old disk"})
    void aThawedProcessMakesNoSecondMajorityAndStops(String meanwhile) {
        cluster = new SimulatedCluster(1, 3);
        SimulatedDisk.Copy backup = cluster.machine(2).disk().copy();
        long thawsAtMs = cluster.simulation().elapsedMs() + FROZEN_MS;
        SimulatedMachine first = cluster.machine(0);
        first.pause(FROZEN_MS);
        startOnSpare(0);
        cluster.awaitServing();
        if (!meanwhile.equals("nothing")) {
            cluster.machine(2).kill();
            if (meanwhile.equals("old disk")) {
                cluster.machine(2).disk().restore(backup);
            }
            split(List.of(cluster.machine(2)), List.of(cluster.machine(0)));
            cluster.restart(2);
            cluster.simulation().runFor(2_000);
        }

        split(List.of(first, cluster.machine(2)), List.of(cluster.machine(0), cluster.machine(1)));
        cluster.simulation().runFor(thawsAtMs + 5_000 - cluster.simulation().elapsedMs());

        assertThat(cluster.status(2).reasons()).anyMatch(reason -> reason.contains("cut off from the majority"));
        assertThat(cluster.status(1).serving()).isTrue();
        assertThat(first.haltCause())
                .isInstanceOf(DisplacedException.class)
                .hasMessageContaining("has taken over as node n1");
    }

    @Test
    void aSecondProcessWaitsWhileTheFirstRunsAndSaysWhy() {
        cluster = new SimulatedCluster(1, 3);
        SimulatedMachine first = cluster.machine(0);
        startOnSpare(0);
        cluster.simulation().runFor(3_000);
        cluster.machine(1).kill();
        cluster.restart(1);
        cluster.simulation().runFor(5_000);

        assertThat(cluster.status(0).reasons())
                .anyMatch(reason -> reason.contains("another process, at n1:7402, is running as node n1"));
        assertThat(cluster.status(1).serving()).isTrue();
        cluster.simulation().requireNoHalt();

        first.kill();
        cluster.awaitServing();
    }

    /** Three of five are on each side, if the id is counted twice. */
    @Test
    void aSpareDoesNotJoinWhileTheFirstProcessMayHaveAMajorityBeyondACut() {
        cluster = new SimulatedCluster(1, 5);
        List<SimulatedMachine> beyond = List.of(cluster.machine(0), cluster.machine(3), cluster.machine(4));
        cluster.moveToSpare(0);
        split(beyond, List.of(cluster.machine(0), cluster.machine(1), cluster.machine(2)));
        cluster.restart(0);
        cluster.simulation().runFor(10_000);

        assertThat(cluster.status(0).reasons()).anyMatch(reason -> reason.contains("accepted by half of all nodes"));
    }

    @Test
    void aNodeWhoseDiskAndClockBothWentBackStillJoins() {
        cluster = new SimulatedCluster(1, 3);
        SimulatedDisk.Copy backup = cluster.machine(0).disk().copy();
        cluster.machine(0).kill();
        cluster.restart(0);
        cluster.awaitServing();

        cluster.machine(0).kill();
        cluster.machine(0).disk().restore(backup);
        cluster.machine(0).skewClock(-3_600_000);
        cluster.restart(0);

        cluster.awaitServing();
        assertThat(cluster.status(0).serving()).isTrue();
    }

    private void startOnSpare(int node) {
        cluster.moveToSpare(node);
        cluster.restart(node);
    }

    private void split(List<SimulatedMachine> side, List<SimulatedMachine> otherSide) {
        for (SimulatedMachine one : side) {
            for (SimulatedMachine other : otherSide) {
                cluster.simulation().network().cut(one.address(), other.address());
                cluster.simulation().network().cut(other.address(), one.address());
            }
        }
    }
}
