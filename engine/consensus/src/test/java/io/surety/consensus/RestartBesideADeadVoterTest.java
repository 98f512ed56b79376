package io.surety.consensus;

import static io.surety.consensus.TestCluster.FOUNDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartBesideADeadVoterTest {
    private static final List<String> FIVE = List.of("a", "b", "c", "d", "e");

    private TestCluster cluster = new TestCluster(1);

    @Test
    void eachOfFourRecoversInTurnOnAnyDisk() {
        cluster = new TestCluster(1, FIVE).found();
        cluster.machine("e").kill();
        List<String> four = FIVE.subList(0, 4);
        for (String id : four) {
            cluster.machine(id).powerLoss();
            startAndAwait(id);
            var _ = cluster.empty(id);
            startAndAwait(id);
        }
        cluster.assertConverges(four);
    }

    @Test
    void twoEmptyDisksOfFiveAreRefilled() {
        cluster = new TestCluster(1, FIVE).found();
        List<String> two = List.of(cluster.leader(), cluster.followers().getFirst());
        two.forEach(cluster::empty);
        two.forEach(id -> cluster.start(id, false));
        cluster.assertConverges(FIVE);
    }

    @Test
    void twoOldDisksOfFiveWaitForTheThirdThatSavedWithThem() {
        cluster = new TestCluster(1, FIVE).found();
        String leader = cluster.leader();
        List<String> followers = cluster.followers();
        List<SimulatedDisk.Copy> backups =
                followers.stream().map(id -> cluster.machine(id).disk().copy()).toList();
        followers.subList(2, 4).forEach(cluster.sim.network()::isolate);
        cluster.run(1000);
        cluster.machine(leader).kill();
        for (int i = 0; i < 2; i++) {
            cluster.machine(followers.get(i)).kill();
            cluster.machine(followers.get(i)).disk().restore(backups.get(i));
        }
        cluster.sim.network().healAll();
        cluster.start(followers.get(1), false);
        assertWaitsFor(followers.getFirst(), leader);
        cluster.start(leader, false);
        cluster.assertConverges(FIVE);
    }

    @Test
    void eachOfTwoRestartsInTurnAfterAFarewell() {
        cluster.found().machine("c").kill();
        for (String id : List.of("a", "b", "b", "a", "a")) {
            cluster.awaitProgress();
            cluster.stop(id);
            cluster.machine(id).powerLoss();
            startAndAwait(id);
        }
        cluster.assertConverges(List.of("a", "b"));
    }

    @Test
    void aFarewellVouchesForNoOlderDisk() {
        cluster.found();
        SimulatedDisk.Copy backup = cluster.machine("a").disk().copy();
        commitWithout("b");
        cluster.machine("c").kill();
        cluster.run(1000);
        cluster.stop("a");
        assertThat(cluster.node("b").consensus().sawLeave("g", "a")).isTrue();
        cluster.machine("a").disk().restore(backup);
        assertWaitsFor("a", "c");
    }

    @Test
    void norForTheSameDiskOnceItsNodeHasRunOn() {
        cluster.found();
        String keeper = cluster.leader();
        String leaver = cluster.followers().getFirst();
        String third = cluster.followers().getLast();
        cluster.stop(leaver);
        SimulatedDisk.Copy backup = cluster.machine(leaver).disk().copy();
        startAndAwait(leaver);
        commitWithout(keeper);
        cluster.machine(third).kill();
        cluster.machine(leaver).kill();
        cluster.machine(leaver).disk().restore(backup);
        assertWaitsFor(leaver, third);
        cluster.start(third, false);
        cluster.assertConverges(FOUNDERS);
    }

    @Test
    void aFarewellEndsWhenTheVotersChange() {
        cluster.found();
        String keeper = cluster.leader();
        String leaver = cluster.followers().getFirst();
        cluster.stop(leaver);
        assertThat(cluster.node(keeper).consensus().sawLeave("g", leaver)).isTrue();
        cluster.start("d", false);
        cluster.steer(List.of(keeper, leaver, "d"), keeper);
        cluster.awaitCurrent(List.of("d"));
        assertThat(cluster.node(keeper).consensus().sawLeave("g", leaver)).isFalse();
    }

    private void commitWithout(String id) {
        cluster.sim.network().isolate(id);
        cluster.run(1000);
        cluster.awaitProgress();
        cluster.sim.network().healAll();
    }

    private void startAndAwait(String id) {
        cluster.start(id, false);
        cluster.awaitCurrent(List.of(id));
    }

    private void assertWaitsFor(String starting, String dead) {
        cluster.start(starting, false);
        cluster.run(10_000);
        assertThat(cluster.findLeader()).isEmpty();
        assertThat(cluster.node(starting).group().status().waitingFor()).contains("word from " + dead + ",");
    }
}
