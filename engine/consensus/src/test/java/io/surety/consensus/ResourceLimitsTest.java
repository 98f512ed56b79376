package io.surety.consensus;

import static io.surety.consensus.TestCluster.FOUNDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.HeapBudget;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResourceLimitsTest {
    private final TestCluster cluster = new TestCluster(1);

    @Test
    void aLongLogIsAppliedInOrderByOneLeaderAndKeepsLittleDisk() {
        cluster.ordered = true;
        cluster.commandBytes = 0;
        cluster.snapshotAfterBytes = 1 << 20;
        cluster.found();
        long term = cluster.term();
        while (cluster.acknowledged < 100_000) {
            for (int i = 0; i < 50; i++) {
                cluster.propose(cluster.node(cluster.leader()));
            }
            cluster.run(5);
            assertThat(cluster.running()).allMatch(node -> node.group().status().waitingFor() == null);
        }
        cluster.assertConverges(FOUNDERS);
        assertThat(cluster.refusals).isEmpty();
        assertThat(cluster.term()).isEqualTo(term);
        assertThat(cluster.machine("a").disk().usedBytes()).isLessThan(300_000);
    }

    @Test
    void aPausedFollowerIsSentNothingTwiceAndCatchesUpFromTheLog() {
        cluster.commandBytes = 50_000;
        cluster.snapshotAfterBytes = 1 << 20;
        cluster.found().run(1000);
        String leader = cluster.leader();
        String follower = cluster.followers().getFirst();
        long sentBefore = cluster.machine(leader).sent().bytes();
        long acknowledgedBefore = cluster.acknowledged;
        cluster.machine(follower).pause(2000);
        cluster.run(3000);
        cluster.assertConverges(FOUNDERS);
        assertThat(cluster.node(follower).chain().restores).isZero();
        assertThat(cluster.machine(leader).sent().bytes() - sentBefore)
                .isLessThan((cluster.acknowledged - acknowledgedBefore + 3) * 2 * 50_500);
    }

    @Test
    void aSnapshotLargerThanAMessageIsSentOnce() {
        cluster.found().run(8000);
        cluster.snapshotBytes = 70 << 20;
        cluster.run(1000);
        cluster.stopClient();
        String follower = cluster.followers().getFirst();
        cluster.machine(follower).kill();
        cluster.machine(follower).disk().wipe();
        long receivedBefore = cluster.machine(follower).received().bytes();
        cluster.start(follower, false);
        cluster.awaitCurrent(FOUNDERS);
        assertThat(cluster.node(follower).chain().count).isEqualTo(cluster.acknowledged);
        assertThat(cluster.machine(follower).received().bytes() - receivedBefore)
                .isBetween(70L << 20, 71L << 20);
    }

    @Test
    void aSnapshotThatWouldFillTheHeapIsRefusedUntilTheStateHasShrunk() {
        cluster.found().run(8000);
        cluster.snapshotBytes = 6 << 20;
        cluster.run(1000);
        cluster.stopClient();
        String follower = cluster.followers().getFirst();
        cluster.machine(follower).kill();
        cluster.machine(follower).disk().wipe();
        cluster.machine(follower).setHeapBytes(16 << 20);
        cluster.start(follower, false);
        cluster.run(15_000);
        assertThat(cluster.node(follower).chain().restores).isZero();
        assertThat(cluster.node(follower).group().status().waitingFor()).isNotNull();

        cluster.snapshotBytes = 100;
        cluster.awaitCurrent(FOUNDERS);
        assertThat(cluster.node(follower).chain().count).isEqualTo(cluster.acknowledged);
    }

    @Test
    void largeSnapshotsTakeTurnsAndHoldUpNoSmallOne() {
        cluster.machine("a").setHeapBytes(16 << 20);
        cluster.found();
        List<String> begun = new ArrayList<>();
        List<CompletableFuture<byte[]>> unfinished = new ArrayList<>();
        for (String name : List.of("first", "second", "third")) {
            TestCluster.Node node = cluster.node("a");
            Counter machine = new Counter() {
                @Override
                public CompletableFuture<byte[]> snapshot() {
                    if (count == 0) {
                        return super.snapshot();
                    }
                    begun.add(name);
                    unfinished.add(new CompletableFuture<>());
                    return unfinished.getLast();
                }
            };
            Group<Long> group = node.consensus()
                    .open(
                            new GroupSpec(name, List.of("a"), true),
                            machine,
                            node.platform().workerLoop(0));
            cluster.run(500);
            cluster.sim.await(group.propose(new byte[1 << 20]));
        }
        cluster.run(10_000);
        assertThat(begun).containsExactly("first");
        assertThat(cluster.node("a").group().status().waitingFor()).isNull();
        cluster.assertConverges(FOUNDERS);

        unfinished.getFirst().complete(new byte[1]);
        cluster.run(1000);
        assertThat(begun).containsExactly("first", "second");
    }

    @Test
    void aLargeSnapshotWaitsForALullUnlessItsLogIsFilling() {
        cluster.machine("a").setHeapBytes(256 << 20);
        cluster.found();
        TestCluster.Node node = cluster.node("a");
        List<Byte> takenAt = new ArrayList<>();
        Counter machine = new Counter() {
            @Override
            public CompletableFuture<byte[]> snapshot() {
                takenAt.add(count);
                return CompletableFuture.completedFuture(new byte[9 << 20]);
            }
        };
        Group<Long> group = node.consensus()
                .open(
                        new GroupSpec("large", List.of("a"), true),
                        machine,
                        node.platform().workerLoop(0));
        IntConsumer logMegabytes = count -> IntStream.range(0, count).forEach(_ -> {
            cluster.sim.await(group.propose(new byte[1 << 20]));
            cluster.run(100);
        });
        cluster.run(500);
        while (takenAt.isEmpty()) {
            logMegabytes.accept(1);
        }

        // Its unit of log is 16 MiB, where a small state's would be 4.
        logMegabytes.accept(11);
        node.consensus().setLull(() -> false);
        logMegabytes.accept(13);
        assertThat(takenAt).hasSize(1);
        node.consensus().setLull(() -> true);
        cluster.run(500);
        assertThat(takenAt).hasSize(2);

        node.consensus().setLull(() -> false);
        logMegabytes.accept(33);
        assertThat(takenAt).hasSize(3);
    }

    @Test
    void aBudgetThatRunsOutAtOnceRefusesNoCommand() {
        cluster.commandBytes = 10_000;
        cluster.snapshotAfterBytes = 8 << 20;
        cluster.found();
        cluster.await("a log of some megabytes", () -> cluster.acknowledged > 300);

        HeapBudget heap = cluster.node(cluster.leader()).platform().heap();
        heap.charge(HeapBudget.Use.LOGS, heap.limitBytes());
        cluster.run(2_000);

        assertThat(cluster.refusals).isEmpty();
    }

    @Test
    void stalledMachinesPushBackOnProposals() {
        cluster.commandBytes = 1 << 20;
        cluster.found();
        FOUNDERS.forEach(id -> cluster.machine(id).stallWorker(0, 1000));
        cluster.run(900);
        assertThat(cluster.refusals)
                .isNotEmpty()
                .allMatch(refusal -> ((SuretyException) refusal).code() == ErrorCode.OVERLOADED);
        cluster.assertConverges(FOUNDERS);
    }

    @Test
    void aFollowerWithAStalledMachineStopsTakingEntries() {
        cluster.commandBytes = 0;
        cluster.found();
        String follower = cluster.followers().getFirst();
        cluster.machine(follower).stallWorker(0, 10_000);
        while (cluster.acknowledged < 60_000) {
            for (int i = 0; i < 50; i++) {
                cluster.propose(cluster.node(cluster.leader()));
            }
            cluster.run(5);
        }
        assertThat(cluster.machine(follower).received().bytes())
                .isLessThan(cluster.machine(cluster.followers().getLast())
                                .received()
                                .bytes()
                        / 2);
        cluster.assertConverges(FOUNDERS);
    }

    @Test
    void idleAndDeletedGroupsKeepNoOldSegments() {
        cluster.found();
        TestCluster.Node node = cluster.node("a");
        Group<Long> idle = node.consensus()
                .open(
                        new GroupSpec("idle", List.of("a"), true),
                        new Counter(),
                        node.platform().workerLoop(0));
        assertThat(cluster.sim.await(idle.propose(new byte[0]))).isEqualTo(1);
        cluster.run(15_000);
        assertThat(cluster.machine("a").disk().paths())
                .doesNotContain("raft/log/000000000001")
                .contains("raft/snapshots/idle.snapshot");

        cluster.machine("a").kill();
        node = cluster.start("a", false);
        node.consensus().deleteUnopened();
        cluster.run(100);
        assertThat(cluster.machine("a").disk().paths()).doesNotContain("raft/snapshots/idle.snapshot");
        idle = node.consensus()
                .open(
                        new GroupSpec("idle", List.of("a"), false),
                        new Counter(),
                        node.platform().workerLoop(0));
        assertThat(cluster.sim.await(idle.propose(new byte[0]))).isEqualTo(1);
    }

    @Test
    void badInputIsRefusedAndAFailingMachineHaltsTheNode() {
        cluster.found();
        TestCluster.Node leader = cluster.node(cluster.leader());
        leader.consensus().receive("b", new ByteReader(new byte[] {1, 9, 9}));
        assertThatThrownBy(() -> cluster.sim.await(leader.group().propose(new byte[33 << 20])))
                .hasMessageContaining("is over");
        Group<Long> follower = cluster.node(cluster.followers().getFirst()).group();
        assertThatThrownBy(() -> cluster.sim.await(follower.propose(new byte[8])))
                .hasMessageContaining("does not lead");
        cluster.awaitProgress();

        CompletableFuture<Long> tooShortForTheMachine = leader.group().propose(new byte[1]);
        cluster.sim.runFor(100);
        assertThat(cluster.machine(leader.id()).haltCause()).isNotNull();
        assertThat(tooShortForTheMachine).isNotCompleted();
    }
}
