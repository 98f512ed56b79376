package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Splits whose children cannot import their history. */
class SlowSplitTest {
    private static final String STRICT = "strict priority: 0";

    private final LiveCluster live = new LiveCluster(8, 4);

    @Test
    void aSplitIsCalledOffByAskingForFewerAndItsNumbersAreNotUsedAgain() {
        beginStuckSplit("");
        askFor(1, "");
        live.run(3);
        assertThat(partitions("preparing")).isEmpty();
        assertThat(IntStream.range(0, 4).boxed().flatMap(node -> live.cluster.machine(node).disk().paths().stream()))
                .noneMatch(path -> path.matches(".*blocks-[0-9]+-[1-4]([/.].*)?"));

        askFor(2, "");
        finish(40);
        assertThat(partitions("current")).containsExactly(5, 6);
    }

    @Test
    void historyThatWouldExpireFirstIsNotImported() {
        beginStuckSplit("remember: 10s");
        live.runUntil("it begins again", 80, () -> !live.actions("called off").isEmpty());
        live.simulation.network().lose(_ -> false);
        live.run(60);
        assertThat(partitions("preparing")).containsExactly(5, 6, 7, 8);

        finish(60);
        assertThat(partitions("current")).containsExactly(5, 6, 7, 8);
    }

    @Test
    void slidesThatTheParentHasNotClosedAreNoReasonToGiveUp() {
        live.plugsPerHome = 6;
        String outage = "remember: 10s\n    outage: {below: 0.95, lateness: 90s}";
        live.streamField = "partitions: 1\n    " + outage;
        live.start(STRICT);
        live.silent = true;
        stickSplit(outage);
        live.run(65);

        assertThat(live.status().streams().getFirst().held()).isNotNull();
        assertThat(live.actions("called off")).isEmpty();
    }

    @Test
    void theChildrenOfALongSplitMoveToNewNodes() {
        beginStuckSplit("");
        IntStream.range(0, 2).forEach(_ -> live.cluster.addNode());
        live.runUntil(
                "a child has moved",
                160,
                () -> live.actions("deleted the copy of partition").size() > 0);
        assertThat(partitions("preparing")).containsExactly(1, 2, 3, 4);

        finish(60);
    }

    @Test
    void aLongImportGivesWayToARebuild() {
        live.streamField = "partitions: 1";
        live.start(STRICT);
        live.cluster.addNode();
        live.run(100);
        live.cluster.machine(3).kill();
        live.run(95);
        stickSplit("");
        live.runUntil("it begins again", 30, () -> !live.actions("called off").isEmpty());

        assertThat(live.status().decisions())
                .anyMatch(decision -> decision.cause().startsWith("lost copies"));
    }

    private void beginStuckSplit(String field) {
        live.streamField = "partitions: 1\n    " + field;
        live.start(STRICT);
        stickSplit(field);
    }

    private void stickSplit(String field) {
        live.simulation.network().lose(message -> new String(message, StandardCharsets.ISO_8859_1).contains("extract"));
        askFor(4, field);
        live.run(10);
        assertThat(partitions("preparing")).containsExactly(1, 2, 3, 4);
    }

    private void askFor(int partitions, String field) {
        live.streamField = "partitions: " + partitions + "\n    " + field;
        live.apply(STRICT);
    }

    private void finish(int seconds) {
        live.simulation.network().lose(_ -> false);
        live.runUntil(
                "the children take over", seconds, () -> !partitions("retired").isEmpty());
        live.run(15);
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
        assertThat(live.refused()).isZero();
        assertThat(live.status().missingReplicas()).isEmpty();
    }

    private List<Integer> partitions(String state) {
        return live.status().streams().getFirst().partitions().stream()
                .filter(partition -> partition.state().equals(state))
                .map(ClusterStatus.PartitionStatus::partition)
                .toList();
    }
}
