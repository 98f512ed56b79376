package io.surety.consensus;

import static io.surety.consensus.TestCluster.FOUNDERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.NetworkConditions;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedMachine;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private final TestCluster cluster = new TestCluster(1).found();

    @Test
    void theRemainingTwoReplaceADeadMember() {
        cluster.machine("a").kill();
        cluster.start("d", false);
        assertThat(cluster.node("d").group().status().waitingFor()).isNotNull();
        moveTo(List.of("d", "b", "c"));
        cluster.machine("b").kill();
        cluster.assertConverges(List.of("c", "d"));
    }

    @Test
    void aNewcomerWithASlowDiskStillReplacesADeadMember() {
        cluster.machine("a").kill();
        cluster.start("d", false);
        cluster.machine("d").disk().slowForces(150, 200);
        moveTo(List.of("b", "c", "d"));
        cluster.machine("b").kill();
        cluster.assertConverges(List.of("c", "d"));
    }

    @Test
    void aGroupMovesToNewNodesAndBackWithoutStalling() {
        List<String> newcomers = List.of("d", "e", "f");
        newcomers.forEach(id -> cluster.start(id, false));
        cluster.longestGapMs = 0;
        moveTo(newcomers);
        cluster.holders = newcomers;
        for (String id : FOUNDERS) {
            TestCluster.Node node = cluster.node(id);
            node.group().delete();
            cluster.open(id, node.platform(), node.consensus(), false);
        }
        moveTo(FOUNDERS);
        assertThat(cluster.longestGapMs).isLessThan(50);
        cluster.assertConverges(FOUNDERS);
    }

    @Test
    void theNewMembersRestartWithoutTheOneThatLeft() {
        List<String> members = List.of("b", "c", "d");
        cluster.start("d", false);
        moveTo(members);
        cluster.sim.machines().forEach(SimulatedMachine::powerLoss);
        members.forEach(id -> cluster.start(id, false));
        cluster.assertConverges(members);
    }

    @Test
    void anEmptiedMemberFindsItsGroupAfterTheFoundersHaveGone() {
        List<String> members = List.of("d", "e", "f");
        members.forEach(id -> cluster.start(id, false));
        moveTo(members);
        cluster.sim.machines().forEach(SimulatedMachine::kill);
        cluster.machine("d").disk().wipe();
        members.forEach(id -> cluster.start(id, false));
        cluster.assertConverges(members);
    }

    /** Only the old leader holds the change, so the voter that it removes can still be elected, and commit. */
    @Test
    void anOldDiskAsksTheVoterThatItsGroupIsDropping() {
        String leader = cluster.leader();
        String forgetful = cluster.followers().getFirst();
        String leaving = cluster.followers().getLast();
        cluster.run(1000);
        SimulatedDisk.Copy backup = cluster.machine(forgetful).disk().copy();
        cluster.sim.network().cut(leader, forgetful);
        cluster.sim.network().cut(leader, leaving);
        cluster.node(leader).group().steer(List.of(leader, forgetful), leader);
        cluster.run(2000);
        cluster.awaitProgress();

        cluster.machine(leaving).kill();
        cluster.machine(forgetful).kill();
        cluster.machine(forgetful).disk().restore(backup);
        cluster.sim.network().healAll();
        cluster.start(forgetful, false);
        cluster.run(3000);

        assertThat(cluster.node(forgetful).group().status().waitingFor()).contains("word from " + leaving);
        cluster.start(leaving, false);
        cluster.assertConverges(List.of(leader, forgetful));
    }

    /** Only the old leader holds the change from four voters to three, so it and one other can still elect it. */
    @Test
    void halfOfFourVotersCannotCommitWhatTheOtherHalfCouldUndo() {
        List<String> four = List.of("a", "b", "c", "d");
        cluster.start("d", false);
        moveTo(four);
        cluster.sim.network().setConditions(new NetworkConditions(2000, 2000, 0, 0, 0));
        cluster.stopClient();
        cluster.steer(four, "d");
        cluster.node("a").group().steer(FOUNDERS, "a");
        cluster.sim.network().isolate("a");
        while (!"d".equals(cluster.node("d").group().status().leader())) {
            assertThat(cluster.sim.elapsedMs()).isLessThan(60_000);
            cluster.run(1);
        }

        cluster.sim.network().isolate("c");
        cluster.sim.network().heal("a", "c");
        cluster.sim.network().heal("c", "a");
        cluster.startClient(10);
        cluster.run(3000);

        assertThat(cluster.leader()).isEqualTo("a");
        cluster.sim.network().healAll();
        cluster.steer(FOUNDERS, "a");
        cluster.assertConverges(FOUNDERS);
    }

    @Test
    void aVoterAndItsReplacementMayFailTogetherAtAnyMoment() {
        for (int afterMs = 200; afterMs < 450; afterMs += 5) {
            TestCluster moving = new TestCluster(afterMs).found();
            moving.sim.network().setConditions(new NetworkConditions(5000, 5000, 0, 0, 0));
            String leaving = moving.followers().getFirst();
            List<String> staying = List.of(moving.leader(), moving.followers().getLast());
            moving.start("d", false);
            moving.steer(List.of(staying.getFirst(), staying.getLast(), "d"), staying.getFirst());
            moving.run(afterMs);

            moving.sim.network().isolate(leaving);
            moving.sim.network().isolate("d");
            moving.run(300);

            moving.assertConverges(staying);
        }
    }

    @Test
    void aLoneFounderGrowsToThree() {
        TestCluster growing = new TestCluster(1, List.of("a")).found();
        growing.start("b", false);
        growing.start("c", false);
        growing.steer(FOUNDERS, "a");
        growing.awaitCurrent(FOUNDERS);
        growing.run(200);
        growing.machine("a").kill();
        growing.assertConverges(List.of("b", "c"));
    }

    /** It needs no other vote, so it leads before its term is on disk, and after a crash leads in that term again. */
    @Test
    void aLoneVoterTellsItsLearnerNothingThatACrashCouldTakeBack() {
        for (int seed = 0; seed < 5; seed++) {
            TestCluster lone = new TestCluster(seed, List.of("a")).found();
            lone.start("b", false);
            lone.node("a").group().steer(List.of("a"), List.of("b"), "a");
            lone.run(1000);
            lone.machine("a").kill();
            lone.machine("a").disk().hangForces(1000);
            lone.propose(lone.start("a", false));
            lone.run(500);
            lone.machine("a").powerLoss();
            lone.machine("a").disk().heal();
            lone.start("a", false);

            lone.run(1000);
            lone.stopClient();
            assertThat(lone.node("b").chain().hash).isEqualTo(lone.node("a").chain().hash);
        }
    }

    private void moveTo(List<String> members) {
        cluster.steer(members, members.getFirst());
        cluster.await(
                "the move to " + members,
                () -> cluster.findLeader()
                        .filter(node -> node.id().equals(members.getFirst()))
                        .filter(node ->
                                Set.copyOf(node.group().status().members()).equals(Set.copyOf(members)))
                        .isPresent());
        cluster.awaitCurrent(members);
        cluster.run(100);
    }
}
