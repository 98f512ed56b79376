package io.surety.consensus;

import static io.surety.consensus.TestCluster.FOUNDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.sim.SimulatedDisk;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldDiskTest {
    private static final int WRITE_UNIT_BYTES = 32;

    private final TestCluster cluster = new TestCluster(1);
    private String leader;
    private String forgetful;
    private String lagging;

    @Test
    void anOldDiskWaitsForTheNodeThatIsDownAndLosesNothing() {
        leaveTheLeaderWithTheOnlyCopy();
        cluster.start(forgetful, false);
        cluster.run(10_000);
        assertThat(cluster.findLeader()).isEmpty();
        assertThat(cluster.node(forgetful).group().status().waitingFor())
                .contains("from " + leader + ",", "surety remove NODE");
        cluster.start(leader, false);
        cluster.assertConverges(FOUNDERS);
    }

    /** Shows that the checks can fail: an emptied node that claims to be new skips the guard. */
    @Test
    void withoutTheGuardAcknowledgedCommandsAreLost() {
        leaveTheLeaderWithTheOnlyCopy();
        cluster.machine(forgetful).disk().wipe();
        cluster.start(forgetful, true);
        assertThatThrownBy(() -> cluster.run(10_000)).hasMessageContaining("replicas disagree");
    }

    @Test
    void declaringTheMissingNodeLostEndsTheWait() {
        cluster.found();
        cluster.machine("a").kill();
        cluster.machine("b").powerLoss();
        cluster.start("b", false);
        cluster.run(3000);
        assertThat(cluster.findLeader()).isEmpty();
        cluster.declareLost("a");
        cluster.assertConverges(List.of("b", "c"));
    }

    @Test
    void twoEmptyDisksDoNotElectAStaleThird() {
        cluster.found().machine("a").kill();
        cluster.run(2000);
        SimulatedDisk.Copy real = cluster.empty("b");
        var _ = cluster.empty("c");
        FOUNDERS.forEach(id -> cluster.start(id, false));
        cluster.run(5000);
        assertThat(cluster.node("b").group().status().waitingFor()).contains("the disk of b or c");

        cluster.machine("b").kill();
        cluster.machine("b").disk().restore(real);
        cluster.start("b", false);
        cluster.assertConverges(FOUNDERS);
    }

    @Test
    void anEmptyDiskIsRefilledFromTheThirdOnceTheOtherIsDeclaredLost() {
        cluster.found().run(3000);
        String survivor = cluster.leader();
        List<String> emptied = cluster.followers();
        emptied.forEach(cluster::empty);
        emptied.forEach(id -> cluster.start(id, false));
        cluster.run(3000);

        cluster.machine(emptied.getFirst()).kill();
        cluster.declareLost(emptied.getFirst());
        cluster.assertConverges(List.of(survivor, emptied.getLast()));
    }

    @Test
    void anUnreadableSectorInTheLogIsRepairedFromAPeer() {
        cluster.found().run(2000);
        cluster.machine("a").kill();
        SimulatedDisk disk = cluster.machine("a").disk();
        disk.paths().stream()
                .filter(path -> path.startsWith("raft/log/"))
                .forEach(path -> disk.makeUnreadable(path, 100));
        cluster.start("a", false);
        cluster.assertConverges(FOUNDERS);
    }

    @Test
    void aLoneFounderWithAnEmptyDiskAsksThoseWhoHoldTheGroup() {
        TestCluster grown = new TestCluster(1, List.of("a")).found();
        grown.start("b", false);
        grown.start("c", false);
        grown.steer(FOUNDERS, "a");
        grown.awaitCurrent(FOUNDERS);
        grown.run(1000);
        grown.holders = FOUNDERS;
        grown.machine("a").kill();
        grown.machine("a").disk().wipe();
        grown.start("a", false);
        grown.assertConverges(FOUNDERS);
    }

    @Test
    void twoNewFoundersStartWithoutTheThird() {
        cluster.start("b", true);
        cluster.start("c", true);
        cluster.startClient(10);
        cluster.run(3000);
        assertThat(cluster.acknowledged).isPositive();
        cluster.start("a", false);
        cluster.assertConverges(FOUNDERS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"raft/log/", "raft/snapshots/"})
    void damagedFilesAreRepairedFromAPeer(String directory) {
        cluster.found();
        for (String id : FOUNDERS) {
            cluster.run(2000);
            cluster.machine(id).kill();
            SimulatedDisk disk = cluster.machine(id).disk();
            List<String> paths = disk.paths().stream()
                    .filter(path -> path.startsWith(directory))
                    .toList();
            assertThat(paths).isNotEmpty();
            paths.forEach(disk::flipByte);
            cluster.start(id, false);
            cluster.awaitCurrent(FOUNDERS);
        }
        cluster.assertConverges(FOUNDERS);
    }

    /** In the first frame, the stamp is lost too. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 20})
    void twoDamagedLogsDoNotElectAStaleThird(int frame) {
        foundWithOneSegment();
        cluster.sim.network().isolate("c");
        cluster.awaitProgress();
        cluster.run(1000);
        List.of("a", "b").forEach(id -> cluster.machine(id).kill());
        SimulatedDisk.Copy real = cluster.machine("b").disk().copy();
        List.of("a", "b").forEach(id -> damage(cluster.machine(id).disk(), frame));
        cluster.sim.network().healAll();
        for (int start = 0; start < 2; start++) {
            List.of("a", "b").forEach(this::restart);
            cluster.run(5000);
            assertThat(cluster.findLeader()).isEmpty();
        }
        assertThat(cluster.node("a").group().status().waitingFor()).contains("log of a is damaged, and that of b");

        cluster.machine("b").kill();
        cluster.machine("b").disk().restore(real);
        restart("b");
        cluster.assertConverges(FOUNDERS);
    }

    @Test
    void damageThatHasBeenRefilledStopsNoLaterStartAndItsFileIsKept() {
        foundWithOneSegment();
        for (String id : FOUNDERS) {
            cluster.run(1000);
            cluster.machine(id).kill();
            damage(cluster.machine(id).disk(), 5);
            restart(id);
            cluster.awaitCurrent(FOUNDERS);
        }
        cluster.run(500);
        FOUNDERS.forEach(id -> cluster.machine(id).powerLoss());
        cluster.snapshotAfterBytes = 16 << 10;
        FOUNDERS.forEach(this::restart);
        cluster.run(5000);

        cluster.assertConverges(FOUNDERS);
        assertThat(cluster.machine("a").disk().paths()).contains("raft/damaged/000000000001");
    }

    @Test
    void aLoneReplicaRefusesALogThatIsDamagedInItsLastSegment() {
        TestCluster lone = new TestCluster(1, List.of("a"));
        lone.segmentBytes = lone.snapshotAfterBytes = 16 << 20;
        lone.found().run(1000);
        lone.machine("a").kill();
        damage(lone.machine("a").disk(), 5);

        assertThatThrownBy(() -> lone.start("a", false)).hasMessageContaining("only copy");
    }

    private void foundWithOneSegment() {
        cluster.segmentBytes = cluster.snapshotAfterBytes = 16 << 20;
        cluster.found();
    }

    private static void damage(SimulatedDisk disk, int frame) {
        String path = "raft/log/000000000001";
        ByteBuffer bytes = ByteBuffer.wrap(disk.content(path)).order(ByteOrder.LITTLE_ENDIAN);
        int at = 0;
        for (int passed = 0; passed < frame; passed++) {
            at += Math.ceilDiv(8 + bytes.getInt(at + 4), WRITE_UNIT_BYTES) * WRITE_UNIT_BYTES;
        }
        disk.flipByte(path, at + 12);
    }

    private void restart(String id) {
        if (cluster.machine(id).isUp()) {
            cluster.machine(id).kill();
        }
        cluster.start(id, false);
    }

    @Test
    void aLeaderRetakesADamagedSnapshotInsteadOfSendingIt() {
        cluster.found().run(3000);
        cluster.stopClient();
        cluster.run(8000);
        String follower = cluster.followers().getFirst();
        cluster.machine(cluster.leader()).disk().flipByte("raft/snapshots/g.snapshot");
        cluster.machine(follower).kill();
        cluster.machine(follower).disk().wipe();
        cluster.start(follower, false);
        cluster.awaitCurrent(FOUNDERS);
        assertThat(cluster.node(follower).chain().count).isEqualTo(cluster.acknowledged);
    }

    @Test
    void aLeaderReplacesASnapshotThatIsDeclined() {
        cluster.found().run(3000);
        cluster.stopClient();
        cluster.run(8000);
        cluster.leastCountTaken = cluster.acknowledged;
        String follower = cluster.followers().getFirst();
        cluster.machine(follower).kill();
        cluster.machine(follower).disk().wipe();
        cluster.start(follower, false);
        cluster.awaitCurrent(FOUNDERS);
        assertThat(cluster.node(follower).chain().count).isEqualTo(cluster.acknowledged);
    }

    @Test
    void aLoneReplicaSurvivesPowerLossButRefusesDamage() {
        TestCluster lone = new TestCluster(1, List.of("a")).found();
        for (int round = 0; round < 20; round++) {
            lone.run(lone.sim.random().nextInt(300));
            lone.machine("a").powerLoss();
            lone.start("a", false);
        }
        lone.assertConverges(List.of("a"));
        lone.machine("a").kill();
        lone.machine("a").disk().flipByte("raft/snapshots/g.snapshot");
        assertThatThrownBy(() -> lone.start("a", false)).hasMessageContaining("only copy");
    }

    /** Commands are saved on two nodes. Then one stops, and the other goes back to a backup from before them. */
    private void leaveTheLeaderWithTheOnlyCopy() {
        cluster.found();
        leader = cluster.leader();
        forgetful = cluster.followers().getFirst();
        lagging = cluster.followers().getLast();
        SimulatedDisk.Copy backup = cluster.machine(forgetful).disk().copy();
        cluster.sim.network().isolate(lagging);
        cluster.run(1000);
        cluster.machine(leader).kill();
        cluster.machine(forgetful).kill();
        cluster.machine(forgetful).disk().restore(backup);
        cluster.sim.network().healAll();
    }
}
