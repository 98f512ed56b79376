package io.surety.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

class CommitNoticeTest {
    @Test
    void followersApplyACommandAsSoonAsTheLeader() {
        assertThat(longestFollowerLagMs(Group::propose)).isLessThan(10);
    }

    @Test
    void andAQuietOneWithinTheLeadersTickAndTheirOwn() {
        assertThat(longestFollowerLagMs(Group::proposeQuietly)).isBetween(10L, 90L);
    }

    private static long longestFollowerLagMs(BiFunction<Group<Long>, byte[], CompletableFuture<Long>> propose) {
        TestCluster cluster = new TestCluster(1).found();
        cluster.stopClient();
        long longestMs = 0;
        for (int command = 0; command < 20; command++) {
            CompletableFuture<Long> count =
                    propose.apply(cluster.node(cluster.leader()).group(), new byte[8]);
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
