package io.surety.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.consensus.model.Message;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class RestTest {
    @Test
    void aHealthyGroupSeldomBeatsAndKeepsItsLeader() {
        TestCluster cluster = new TestCluster(1).found();
        cluster.run(2_000);
        cluster.letters.clear();
        cluster.run(10_000);
        assertThat(cluster.letters.get(Message.Beat.class)).isLessThan(100);
        assertThat(cluster.letters).doesNotContainKey(Message.VoteRequest.class);
    }

    @Test
    void aRestingLeaderWhoseNodeStopsIsReplacedAsSoonAsAnother() {
        assertThat(longestVacancyMs((cluster, leader) -> cluster.machine(leader).kill()))
                .isLessThan(260);
    }

    @Test
    void aLiveNodeDoesNotVouchForALeaderThatIsGone() {
        assertThat(longestVacancyMs(
                        (cluster, leader) -> cluster.node(leader).group().delete()))
                .isLessThan(700);
    }

    @Test
    void norForFollowersThatAreGone() {
        TestCluster cluster = restingBesideAnotherGroup(1);
        Group<Long> leader = cluster.node(cluster.leader()).group();
        cluster.followers().forEach(id -> cluster.node(id).group().delete());
        cluster.run(700);
        assertThat(leader.leads()).isFalse();
    }

    private static long longestVacancyMs(BiConsumer<TestCluster, String> fault) {
        long longestMs = 0;
        for (int seed = 1; seed <= 10; seed++) {
            TestCluster cluster = restingBesideAnotherGroup(seed);
            fault.accept(cluster, cluster.leader());
            long sinceMs = cluster.sim.elapsedMs();
            cluster.await("a new leader", () -> cluster.findLeader().isPresent());
            longestMs = Math.max(longestMs, cluster.sim.elapsedMs() - sinceMs);
        }
        return longestMs;
    }

    /** The other group keeps the nodes' envelopes coming. */
    private static TestCluster restingBesideAnotherGroup(int seed) {
        TestCluster cluster = new TestCluster(seed).found();
        cluster.stopClient();
        for (TestCluster.Node node : cluster.running()) {
            var _ = node.consensus()
                    .open(
                            new GroupSpec("other", cluster.founders, true),
                            cluster.new Chain(),
                            node.platform().workerLoop(0));
        }
        cluster.run(2_000 + 37L * seed);
        return cluster;
    }
}
