package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.FileSizes;
import io.surety.api.NodeSettings;
import io.surety.api.Redundancy;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that is to survive two losses, and one whose setting changes while it runs. */
class SurviveTwoTest {
    private LiveCluster live;
    private SimulatedCluster cluster;

    enum Blow {
        KILLED,
        PAUSED,
        CUT_OFF,
        EMPTIED
    }

    @Test
    void twoIsTheDefaultFromSevenNodesOn() {
        start(new SimulatedCluster(1, 6));
        assertThat(live.status().survive()).isOne();
        assertThat(live.status().canLose()).isOne();
        assertThat(live.placements()).allMatch(nodes -> nodes.size() == 3);

        start(new SimulatedCluster(1, 7));
        assertThat(live.status().survive()).isEqualTo(2);
        assertThat(live.status().canLose()).isEqualTo(2);
        assertThat(hasFiveVotersAndThreeComputing()).isTrue();
        assertThat(live.status().streams().getFirst().valueRanges())
                .allMatch(range -> range.replicas().size() == 3);
    }

    @ParameterizedTest
    @EnumSource
    void exactResultsGoOnThroughEveryPair(Blow blow) {
        start(new SimulatedCluster(blow.ordinal(), 7));
        for (int one = 0; one < 7; one++) {
            for (int other = one + 1; other < 7; other++) {
                List<Integer> pair = List.of(one, other);
                spare(pair);
                pair.forEach(node -> strike(node, blow));
                live.run(4);
                assertThat(live.status().canLose()).isZero();
                live.simulation.network().healAll();
                pair.stream().filter(node -> !cluster.machine(node).isUp()).forEach(cluster::restart);
                live.runUntilItCanLose(2, 60);
            }
        }
        assertNothingWasMissed();
    }

    @Test
    void aRaisedSettingHoldsAsSoonAsTheStatusShowsIt() {
        start(new SimulatedCluster(1, 5));
        survive(Redundancy.TWO);
        assertThat(live.status().survive()).isEqualTo(2);
        assertThat(live.status().canLose()).isOne();

        live.contact = 4;
        for (int look = 0; live.status().canLose() < 2; look++) {
            assertThat(look).isLessThan(1_200);
            live.simulation.runFor(50);
        }
        List.of(0, 1).forEach(node -> strike(node, Blow.EMPTIED));

        assertNothingWasMissed();
        assertThat(hasFiveVotersAndThreeComputing()).isTrue();
    }

    @Test
    void aLoweredSettingDropsReplicasAndLetsNodesDrain() {
        start(new SimulatedCluster(1, 5, Redundancy.TWO));
        assertThatThrownBy(() -> drain(4)).hasMessageContaining("fewer than 5 nodes");

        survive(Redundancy.ONE);
        drain(3);
        drain(4);

        assertThat(live.placements()).allMatch(nodes -> nodes.size() == 3);
        assertThat(live.partitions()).allMatch(partition -> partition.storing().isEmpty());
        live.runUntilItCanLose(1, 10);
        strike(1, Blow.EMPTIED);
        assertNothingWasMissed();
    }

    @Test
    void aSettingCanBeLoweredBesideTwoLostNodes() {
        start(new SimulatedCluster(1, 5, Redundancy.TWO));
        List.of(1, 3).forEach(node -> strike(node, Blow.EMPTIED));
        live.run(3);
        assertThat(remove("n2", "n4")).isEmpty();
        assertThat(live.status().missingReplicas()).anyMatch(line -> line.contains("add a node"));

        survive(Redundancy.ONE);

        live.runUntilItCanLose(1, 60);
        live.runUntil(
                "none is missing", 30, () -> live.status().missingReplicas().isEmpty());
        strike(2, Blow.EMPTIED);
        assertNothingWasMissed();
    }

    @Test
    void twoIsRefusedWithoutFiveNodes() {
        assertThatThrownBy(() -> new SimulatedCluster(1, 4, Redundancy.TWO)).hasMessageContaining("at least 5 nodes");
        start(new SimulatedCluster(1, 4));
        assertThatThrownBy(() -> survive(Redundancy.TWO)).hasMessageContaining("needs 5 nodes");
        assertThat(live.status().survive()).isOne();
    }

    @Test
    void twoIsRefusedIfADiskLacksRoom() {
        start(new SimulatedCluster(1, 5));

        cluster.machine(2).disk().fill(300L << 20);
        live.run(5);
        assertThatThrownBy(() -> survive(Redundancy.TWO)).hasMessageContaining("of disk on n3");
        assertThat(live.status().survive()).isOne();

        cluster.machine(2).disk().heal();
        live.run(5);
        survive(Redundancy.TWO);
        live.runUntilItCanLose(2, 60);
    }

    @Test
    void aDrainLeavesFiveVotersAndThreeComputing() {
        start(new SimulatedCluster(1, 7));
        drain(1);
        live.runUntil("the roles have settled", 20, this::hasFiveVotersAndThreeComputing);
        live.runUntilItCanLose(2, 10);
        assertNothingWasMissed();
    }

    @Test
    void twoNodesAreRemovedTogetherButNotThree() {
        start(new SimulatedCluster(1, 7));
        spare(List.of(0, 1, 2, 3));
        List.of(0, 1).forEach(node -> strike(node, Blow.EMPTIED));
        live.run(3);

        assertThat(remove("n1", "n2")).isEmpty();

        live.runUntilItCanLose(2, 60);
        List.of(2, 3).forEach(node -> strike(node, Blow.EMPTIED));
        assertNothingWasMissed();

        start(new SimulatedCluster(1, 7));
        List.of(4, 5, 6).forEach(node -> strike(node, Blow.KILLED));
        live.run(3);
        assertThatThrownBy(() -> remove("n5", "n6", "n7")).hasMessageContaining("could never be rebuilt");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c"})
    void aWholeZoneMayFail(String lost) {
        List<String> zones = List.of("a", "a", "a", "a", "b", "b", "b", "c", "c");
        start(new SimulatedCluster(
                new Simulation(1), zones, FileSizes.DEFAULT, NodeSettings.FAN_OUT, NodeSettings.FAN_IN));
        live.run(30);
        List<Integer> zone = IntStream.range(0, zones.size())
                .filter(node -> zones.get(node).equals(lost))
                .boxed()
                .toList();
        spare(zone);
        zone.forEach(node -> strike(node, Blow.EMPTIED));
        assertNothingWasMissed();
    }

    /** Were two disks enough, the owner that was away could get the counts neither from a peer nor from the blocks. */
    @Test
    void countsAreSafeOnlyOnThreeDisks() {
        start(new SimulatedCluster(1, 9));
        List<Integer> owners = live.status().streams().getFirst().valueRanges().getLast().replicas().stream()
                .map(cluster::indexOf)
                .toList();
        spare(owners);
        SimulatedMachine slow = cluster.machine(owners.getFirst());
        slow.stallWorker(0, 20_000);
        slow.stallWorker(1, 20_000);
        live.simulation.runFor(20_000);

        owners.stream().skip(1).forEach(node -> strike(node, Blow.EMPTIED));

        live.run(20);
        assertThat(live.checkedLabels("t")).allMatch(label -> label.startsWith("exact"));
    }

    private void start(SimulatedCluster formed) {
        cluster = formed;
        live = new LiveCluster(formed);
        live.start("t priority: 0");
    }

    /** Moves the clients to a node that is none of these, and lets the last one answer them. */
    private void spare(List<Integer> victims) {
        live.contact = IntStream.range(0, cluster.size())
                .filter(node -> !victims.contains(node))
                .max()
                .orElseThrow();
        live.run(1);
    }

    private void strike(int node, Blow blow) {
        SimulatedMachine machine = cluster.machine(node);
        switch (blow) {
            case KILLED -> machine.powerLoss();
            case PAUSED -> machine.pause(5_000);
            case CUT_OFF -> live.simulation.network().isolate(machine.address());
            case EMPTIED -> {
                machine.kill();
                machine.disk().wipe();
            }
        }
    }

    private void survive(Redundancy redundancy) {
        live.simulation.await(cluster.gateway(live.contact).survive(redundancy));
    }

    private List<String> remove(String... nodes) {
        return live.simulation.await(cluster.gateway(live.contact).removeNodes(List.of(nodes), false));
    }

    private void drain(int node) {
        live.simulation.await(cluster.gateway(live.contact).drainNode(cluster.id(node), true));
        live.runUntil("it is drained", 200, () -> live.stateOf(node).equals("drained"));
    }

    private boolean hasFiveVotersAndThreeComputing() {
        return live.partitions().stream()
                .allMatch(partition ->
                        partition.replicas().size() == 5 && partition.storing().size() == 2);
    }

    private void assertNothingWasMissed() {
        live.run(15);
        assertThat(live.checkedLabels("t")).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }
}
