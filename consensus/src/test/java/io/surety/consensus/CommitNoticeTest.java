package io.surety.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CommitNoticeTest {
    @Test
    void followersApplyACommandAsSoonAsTheLeader() {
        assertThat(longestFollowerLagMs()).isLessThan(10);
    }

    private static long longestFollowerLagMs() {
        TestCluster cluster = new TestCluster(1).found();
        cluster.stopClient();
        long longestMs = 0;
        for (int command = 0; command < 20; command++) {
            CompletableFuture<Long> count =
                    cluster.node(cluster.leader()).group().propose(new byte[8]);
            long lagMs = 0;
            while (lagMs < 1000
                    && cluster.running().stream().anyMatch(node -> node.chain().count < count.getNow(Long.MAX_VALUE))) {
                cluster.run(1);
                lagMs += count.isDone() ? 1 : 0;
            }
            longestMs = Math.max(longestMs, lagMs);
        }
        return longestMs;
    }
}
