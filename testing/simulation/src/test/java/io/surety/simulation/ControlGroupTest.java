package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The control group has five members from seven nodes, and three below that. */
class ControlGroupTest {
    private static final String STRICT = "strict priority: 0";

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 4", "2, 3"})
    void losingTwoControlNodesStopsNoResultAndBothAreReplaced(int first, int second) {
        LiveCluster live = new LiveCluster(1, 15);
        live.run(5);
        live.contact = IntStream.range(0, 15)
                .filter(node -> !control(live).contains(live.cluster.id(node)))
                .max()
                .orElseThrow();
        live.start(STRICT);
        List<String> before = control(live);
        List<String> lost = List.of(before.get(first), before.get(second));
        lost.forEach(id ->
                live.cluster.machine(Integer.parseInt(id.substring(1)) - 1).kill());

        live.run(15);
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
        assertThat(live.refused()).isZero();

        if (first == 0 && second == 1) {
            live.runUntil(
                    "both are replaced",
                    180,
                    () -> Collections.disjoint(control(live), lost)
                            && live.status().missingReplicas().isEmpty());
            assertThat(control(live)).hasSize(5);
            assertThat(live.checkedLabels("strict")).containsOnly("exact");
        }
    }

    @Test
    void itGrowsWithTheSeventhNodeKeepsOldResultsThroughTwoFoundersAndShrinksAgain() {
        LiveCluster live = new LiveCluster(2, 6);
        live.contact = 5;
        live.streamField = "partitions: 1";
        live.start(STRICT);
        assertThat(control(live)).hasSize(3);
        int seventh = live.cluster.addNode();
        live.runUntil("it has five", 30, () -> control(live).size() == 5);
        live.run(10);

        long past = live.simulation.nowMs() / 1000 - 20;
        List<JsonNode> results = live.results("strict", past, past + 10);
        live.cluster.machine(0).kill();
        live.cluster.machine(1).kill();
        live.run(3);
        assertThat(live.results("strict", past, past + 10)).isEqualTo(results);
        live.simulation.await(live.cluster.gateway(live.contact).drainNode(live.cluster.id(seventh), false));

        live.cluster.restart(0);
        live.cluster.restart(1);
        live.cluster.awaitServing();

        live.simulation.await(live.cluster.gateway(live.contact).drainNode(live.cluster.id(seventh), true));
        live.runUntil(
                "it has three",
                60,
                () -> control(live).size() == 3 && live.stateOf(seventh).equals("drained"));
        live.run(10);
        live.cluster.awaitServing();
        assertThat(live.checkedLabels("strict")).allMatch(label -> label.startsWith("exact"));
    }

    @Test
    void aNewControllerDoesNotWaitAfreshForALostNode() {
        LiveCluster live = new LiveCluster(3, 5);
        live.contact = 3;
        live.start(STRICT);
        live.cluster.machine(4).kill();
        live.run(100);
        String controller = live.status().controller();
        live.cluster.machine(Integer.parseInt(controller.substring(1)) - 1).pause(2_000);
        live.run(4);
        assertThat(live.status().controller()).isNotEqualTo(controller);

        live.runUntil(
                "the rebuild begins", 25, () -> !live.actions("began to move").isEmpty());
    }

    private static List<String> control(LiveCluster live) {
        return live.status().nodes().stream()
                .filter(ClusterStatus.NodeStatus::control)
                .map(ClusterStatus.NodeStatus::id)
                .toList();
    }
}
