package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Results come, and stay readable, wherever a majority of nodes is in touch. Times are simulated. */
class MajorityTest {
    /** The nodes in two sides that cannot reach each other, with the one that reaches both between them. */
    @ParameterizedTest
    @CsvSource({"30142,2", "13024,0", "43210,0", "028516743,4", "453712608,0"})
    void resultsKeepTheirCeilingThroughABridgeCut(String order, int contactAt) {
        List<Integer> nodes = order.chars().mapToObj(digit -> digit - '0').toList();
        LiveCluster live = new LiveCluster(1, nodes.size());
        live.contact = nodes.get(contactAt);
        live.start("strict priority: 0");

        List<Long> delaysMs = live.delaysMs("strict", () -> {
            for (int one : nodes.subList(0, nodes.size() / 2)) {
                for (int other : nodes.subList(nodes.size() / 2 + 1, nodes.size())) {
                    cut(live, one, other);
                    cut(live, other, one);
                }
            }
            live.simulation.runFor(8_000);
            live.simulation.network().healAll();
        });

        assertThat(delaysMs).hasSizeGreaterThan(8).allMatch(delayMs -> delayMs < 1_000);
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
    }

    @ParameterizedTest
    @CsvSource({"5,12", "5,02", "5,01", "7,024"})
    void pastResultsStayReadableWithoutAController(int nodes, String lost) {
        LiveCluster live = new LiveCluster(2, nodes);
        live.contact = nodes - 1;
        live.start("strict priority: 0");
        List<Integer> control = IntStream.range(0, nodes)
                .filter(node -> live.status().nodes().get(node).control())
                .boxed()
                .toList();
        List<Integer> down =
                lost.chars().mapToObj(digit -> control.get(digit - '0')).toList();
        long newest = live.status().tasks().getFirst().newest();
        List<JsonNode> before = live.results("strict", newest - 8, newest);

        down.forEach(node -> live.cluster.machine(node).kill());
        live.simulation.runFor(10_000);

        for (int node :
                IntStream.range(0, nodes).filter(up -> !down.contains(up)).toArray()) {
            live.contact = node;
            assertThat(live.results("strict", newest - 8, newest)).isEqualTo(before);
            ResultQuery latest = new ResultQuery(null, null, ResultQuery.Rows.ALL, 1, 1, List.of(), false);
            assertThat(Results.read(live.cluster, node, "strict", latest))
                    .singleElement()
                    .matches(result -> result.get("window_end").asLong() >= newest);
        }
    }

    private static void cut(LiveCluster live, int from, int to) {
        live.simulation
                .network()
                .cut(
                        live.cluster.machine(from).address(),
                        live.cluster.machine(to).address());
    }
}
