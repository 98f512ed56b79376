package io.surety.consensus;

import static io.surety.consensus.TestCluster.FOUNDERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Node a is the preferred leader, and its link is quick for anything but entries. */
class NarrowLinkTest {
    private final TestCluster cluster = new TestCluster(1);

    private void start(int commandBytes) {
        cluster.snapshotAfterBytes = 1 << 20;
        cluster.segmentBytes = 1 << 20;
        cluster.found().steer(FOUNDERS, "a");
        cluster.run(5_000);
        cluster.startClient(500);
        cluster.commandBytes = commandBytes;
        assertThat(cluster.leader()).isEqualTo("a");
    }

    @Test
    void aLeaderThatCommitsFarSlowerThanOthersGivesUp() {
        start(50_000);
        for (String id : FOUNDERS.subList(1, 3)) {
            TestCluster.Node node = cluster.node(id);
            keepProposing(node.consensus()
                    .open(
                            new GroupSpec("of " + id, List.of(id), true),
                            new Counter(),
                            node.platform().workerLoop(0)));
        }
        cluster.startClient(200);
        cluster.run(6_000);
        assertThat(cluster.leader()).isEqualTo("a");

        cluster.sim.network().narrowSending("a", 5);

        assertThat(cluster.sim.runUntil(() -> !cluster.node("a").group().leads(), 5_000))
                .isTrue();
    }

    @Test
    void oneWhoseFollowersLoseItBehindItsEntriesIsInvitedBackLessAndLessOften() {
        start(200_000);
        long term = cluster.term();
        cluster.sim.network().narrowSending("a", 5);

        cluster.run(120_000);

        assertThat(cluster.term() - term).isBetween(3L, 10L);
    }

    private void keepProposing(Group<Long> group) {
        var _ = group.propose(new byte[8]);
        cluster.sim.schedule(100, () -> keepProposing(group));
    }
}
