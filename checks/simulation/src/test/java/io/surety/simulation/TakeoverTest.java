package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.platform.sim.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that falls silent at a close, or that limps, is soon replaced. Times are simulated. */
class TakeoverTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aPauseAtTheCloseDelaysNoResultByAnElectionTimeout(int contact) {
        LiveCluster live = warmCluster(contact);
        List<Long> delaysMs = live.delaysMs("strict", () -> {
            for (int fromCloseMs = -100; fromCloseMs <= 30; fromCloseMs += 10) {
                live.simulation.runFor(Math.floorMod(fromCloseMs - live.simulation.nowMs(), 1000));
                String controller = live.status().controller();
                int other = (contact + 1) % 3;
                live.cluster
                        .machine(live.cluster.id(other).equals(controller) ? other : (contact + 2) % 3)
                        .pause(1_000);
                live.run(6);
            }
        });

        assertThat(delaysMs).hasSizeGreaterThan(80).allMatch(delayMs -> delayMs < 100);
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
    }

    @ParameterizedTest
    @ValueSource(ints = {-60, 0, 5})
    void coldNodesDoNotWaitForTheOnlyWarmOneWhileItIsPaused(int fromCloseMs) {
        LiveCluster live = warmCluster(0);
        for (int node = 1; node < 3; node++) {
            live.cluster.machine(node).kill();
            live.run(1);
            live.cluster.restart(node);
            live.run(5);
        }
        live.contact = 1;
        List<Long> delaysMs = live.delaysMs("strict", () -> {
            live.simulation.runFor(2_000 + Math.floorMod(fromCloseMs - live.simulation.nowMs(), 1000));
            live.cluster.machine(0).pause(2_000);
            live.run(3);
        });

        assertThat(delaysMs).hasSizeGreaterThan(5).allMatch(delayMs -> delayMs < 60);
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
    }

    /** Two are for the close, since a node forces its own partitions' and then the others'. The globals and the header have one each. */
    @Test
    void aResultWaitsForFourForcedWritesInTurn() {
        LiveCluster live = warmCluster(0);
        for (int node = 0; node < 3; node++) {
            live.cluster.machine(node).disk().slowForces(20, 21);
        }

        assertThat(live.delaysMs("strict", () -> live.run(10)))
                .hasSizeGreaterThan(10)
                .allMatch(delayMs -> delayMs < 95);
    }

    @Test
    void aLeaderThatOftenStallsBrieflyKeepsItsOffice() {
        LiveCluster live = warmCluster(0);
        Runnable stallAll = () -> {
            for (int node = 0; node < 3; node++) {
                live.simulation.runFor(live.simulation.random().nextInt(200));
                live.cluster.machine(node).pause(45);
            }
        };
        for (int round = 0; round < 30; round++) {
            stallAll.run();
        }
        String controller = live.status().controller();
        for (int round = 0; round < 200; round++) {
            stallAll.run();
            assertThat(live.status().controller()).isEqualTo(controller);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLimpingNodeGivesUpLeadingUntilItIsWell(boolean disk) {
        LiveCluster live = warmCluster(0);
        int limping = Integer.parseInt(live.status().controller().substring(1)) - 1;
        live.contact = (limping + 1) % 3;
        SimulatedMachine machine = live.cluster.machine(limping);
        if (disk) {
            machine.disk().slowForces(90, 110);
        } else {
            live.simulation.network().delaySending(machine.address(), 100);
        }
        live.run(5);
        List<Long> delaysMs = live.delaysMs("strict", () -> live.run(30));

        assertThat(delaysMs).hasSizeGreaterThan(30).allMatch(delayMs -> delayMs < 100);
        assertThat(leaders(live)).doesNotContain(live.cluster.id(limping));
        machine.disk().heal();
        live.simulation.network().delaySending(machine.address(), 0);
        live.runUntil("it leads again", 20, () -> leaders(live).contains(live.cluster.id(limping)));
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
    }

    private static List<String> leaders(LiveCluster live) {
        return live.status().streams().getFirst().partitions().stream()
                .map(ClusterStatus.PartitionStatus::leader)
                .toList();
    }

    private static LiveCluster warmCluster(int contact) {
        LiveCluster live = new LiveCluster(1, 3);
        live.contact = contact;
        live.start("strict priority: 0");
        live.run(30);
        return live;
    }
}
