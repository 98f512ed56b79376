package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.platform.sim.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes are lost for good and replaced, at awkward moments. */
class LostNodeTest {
    private static final String TASK = "t priority: 0";

    private LiveCluster live;
    private SimulatedCluster cluster;

    @Test
    void aNewNodeJoinsAfterTheControllerWasRemoved() {
        start(3, 1);
        lose(0);
        cluster.addNode();

        assertRecovers();
    }

    @Test
    void twoNodesWhoseClocksDisagreeCanRemoveOneAndAdmitAnother() {
        start(3, 0);
        cluster.machine(1).skewClock(3_600_000);
        cluster.machine(2).kill();
        live.run(3);
        remove(2);
        live.run(3);
        cluster.addNode();

        assertRecovers();
    }

    /** Until then a group has one voter too many, and could not survive the loss of another. */
    @Test
    void noNodeHasCaughtUpWhileALostOneStillVotesInItsGroups() {
        start(3, 1);
        lose(2);
        cluster.addNode();

        await(
                "a node waits for the lost one to be voted out",
                () -> cluster.status(1).reasons().stream().anyMatch(reason -> reason.contains("take n3 out")));
        await("all have caught up", this::allCaughtUp);
        lose(0);
        cluster.addNode();

        assertRecovers();
    }

    @Test
    void aNewControllerNeverSaysThatNoCopyIsMissing() {
        start(3, 1);
        cluster.machine(0).kill();
        await("another controller reports", () -> {
            ClusterStatus status = cluster.status(1);
            return !status.tasks().isEmpty() && !"n1".equals(status.controller());
        });

        assertCopiesAreMissingForAWhile();
    }

    @Test
    void aRemovalShowsInTheStatusAtOnce() {
        start(3, 0);
        lose(2);

        assertThat(cluster.status(0).missingReplicas()).anyMatch(line -> line.contains("add a node"));
        assertCopiesAreMissingForAWhile();
    }

    @Test
    void theControlGroupStartsAgainThoughAMembersOldDiskDoesNotKnowOfIt() {
        start(4, 0);
        SimulatedDisk.Copy backup = cluster.machine(3).disk().copy();
        lose(2);
        assertRecovers();

        List.of(0, 1, 3).forEach(node -> cluster.machine(node).powerLoss());
        cluster.machine(3).disk().restore(backup);
        List.of(0, 1, 3).forEach(cluster::restart);

        assertRecovers();
    }

    /** The other voter has not restarted, so it asks for no word, but only for a vote. */
    @Test
    void aVoterWhoseDiskDoesNotKnowOfTheControlGroupLearnsOfItFromItsPeers() {
        start(4, 1);
        SimulatedDisk.Copy backup = cluster.machine(3).disk().copy();
        lose(2);
        assertRecovers();

        List.of(0, 3).forEach(node -> cluster.machine(node).kill());
        cluster.machine(3).disk().restore(backup);
        cluster.restart(3);
        lose(0);
        cluster.addNode();

        assertRecovers();
    }

    @Test
    void anOldDiskWhosePeersAreAllGoneFindsTheirSuccessors() {
        SimulatedDisk.Copy backup = replaceAllButTheSecondNode();
        cluster.machine(1).kill();
        cluster.machine(1).disk().restore(backup);
        cluster.restart(1);

        assertRecovers();
    }

    @Test
    void anOldDiskWhosePeersAreAllGoneDoesNotVoteForANodeThatIsBehind() {
        SimulatedDisk.Copy backup = replaceAllButTheSecondNode();
        cluster.simulation().network().isolate(cluster.machine(4).address());
        live.run(3);
        cluster.machine(1).kill();
        cluster.machine(3).kill();
        cluster.machine(1).disk().restore(backup);
        cluster.simulation().network().healAll();
        cluster.restart(1);
        live.contact = 4;
        live.run(20);
        assertThat(cluster.status(1).serving()).isFalse();
        cluster.restart(3);

        assertRecovers();
    }

    /** The first still takes the founders for the control group, and the other two have deleted their copies of it. */
    @Test
    void formerControllersDoNotRaiseASecondClusterWithOneThatMissedTheMove() {
        start(3, 1);
        cluster.machine(0).kill();
        IntStream.range(0, 3).forEach(_ -> cluster.addNode());
        await(
                "all have joined",
                () -> running().allMatch(node -> cluster.status(node).serving()));
        for (int founder = 0; founder < 3; founder++) {
            cluster.simulation().await(cluster.gateway(3).drainNode(cluster.id(founder), true));
        }
        live.runUntil(
                "the founders hold nothing",
                400,
                () -> live.stateOf(1).equals("drained") && live.stateOf(2).equals("drained"));
        live.run(25);

        IntStream.range(0, 6).forEach(node -> cluster.machine(node).kill());
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.simulation().runFor(30_000);

        assertThat(running().mapToObj(cluster::status)).allMatch(status -> status.controller() == null);
        IntStream.range(3, 6).forEach(cluster::restart);
        assertRecovers();
    }

    /** Returns that node's disk from before. */
    private SimulatedDisk.Copy replaceAllButTheSecondNode() {
        start(3, 1);
        SimulatedDisk.Copy backup = cluster.machine(1).disk().copy();
        for (int founder : List.of(0, 2)) {
            lose(founder);
            cluster.addNode();
            await("all have caught up", this::allCaughtUp);
        }
        return backup;
    }

    private void start(int nodes, int contact) {
        live = new LiveCluster(1, nodes);
        cluster = live.cluster;
        live.contact = contact;
        live.start(TASK);
        assertThat(live.status().controller()).isEqualTo("n1");
    }

    private void lose(int node) {
        cluster.machine(node).kill();
        remove(node);
    }

    /** It is refused for as long as the node seems to be running. */
    private void remove(int node) {
        await("the node is removed", () -> {
            int asked = running().findFirst().orElseThrow();
            CompletableFuture<?> reply = cluster.gateway(asked).removeNode(cluster.id(node));
            return cluster.simulation().await(reply.handle((_, failure) -> failure == null));
        });
    }

    private void assertCopiesAreMissingForAWhile() {
        for (int look = 0; look < 200; look++) {
            ClusterStatus status = cluster.status(1);
            assertThat(status.serving() && status.missingReplicas().isEmpty())
                    .as("%s", status)
                    .isFalse();
            cluster.simulation().runFor(10);
        }
    }

    private void assertRecovers() {
        await("all have caught up", this::allCaughtUp);
        live.run(10);
        assertThat(live.checkedLabels("t")).allMatch(label -> label.startsWith("exact"));
    }

    private boolean allCaughtUp() {
        return running()
                .mapToObj(cluster::status)
                .allMatch(status -> status.serving() && status.missingReplicas().isEmpty());
    }

    private IntStream running() {
        return IntStream.range(0, cluster.size())
                .filter(node -> cluster.machine(node).isUp());
    }

    /** Looks often, so that the next blow can fall in a short window. */
    private void await(String goal, BooleanSupplier reached) {
        long deadlineMs = cluster.simulation().elapsedMs() + 60_000;
        while (!reached.getAsBoolean()) {
            assertThat(cluster.simulation().elapsedMs())
                    .as(() -> goal + ": "
                            + running()
                                    .mapToObj(node -> cluster.status(node).reasons())
                                    .toList())
                    .isLessThan(deadlineMs);
            cluster.simulation().runFor(20);
            cluster.simulation().requireNoHalt();
        }
    }
}
