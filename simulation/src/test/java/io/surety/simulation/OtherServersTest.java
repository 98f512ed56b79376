package io.surety.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.OtherServers;
import java.util.List;
import org.junit.jupiter.api.Test;

class OtherServersTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);

    private OtherServers serverAt(int node) {
        return cluster.gateway(node).meetOtherServers(question -> (new String(question, UTF_8) + node).getBytes(UTF_8));
    }

    /** None if the question failed. */
    private List<String> answersTo(OtherServers asker) {
        return cluster.simulation().await(asker.askAll("from ".getBytes(UTF_8)).exceptionally(_ -> List.of())).stream()
                .map(answer -> new String(answer, UTF_8))
                .toList();
    }

    @Test
    void everyOtherMemberAnswersOrTheQuestionFails() {
        OtherServers asker = serverAt(0);
        serverAt(1);
        assertThat(answersTo(asker)).isEmpty();
        serverAt(2);
        assertThat(answersTo(asker)).containsExactlyInAnyOrder("from 1", "from 2");
        cluster.machine(2).kill();
        assertThat(answersTo(asker)).isEmpty();
        cluster.simulation().runFor(5_000);
        assertThat(answersTo(asker)).isEmpty();
        cluster.simulation().requireNoHalt();
    }

    @Test
    void eachMemberHasItsOwnRank() {
        cluster.addNode();
        cluster.awaitServing();
        for (int node = 0; node < 4; node++) {
            assertThat(serverAt(node).rank()).isEqualTo(new OtherServers.Rank(node, 4));
        }
    }

    @Test
    void aMemberThatLeavesIsNoticed() {
        int fourth = cluster.addNode();
        cluster.awaitServing();
        OtherServers asker = serverAt(0);
        assertThat(asker.lastDepartureMs()).isEqualTo(Long.MIN_VALUE);
        long beforeMs = asker.nowMs();
        cluster.machine(fourth).kill();
        cluster.simulation().runFor(10_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(fourth)));
        cluster.simulation().runFor(2_000);
        assertThat(asker.lastDepartureMs()).isGreaterThan(beforeMs);
    }
}
