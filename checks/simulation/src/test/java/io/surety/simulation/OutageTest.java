package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Applied;
import io.surety.api.ClusterStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OutageTest {
    private static final String TASK = "outliers priority: 0";

    private final LiveCluster live = new LiveCluster(1, 3);

    OutageTest() {
        live.plugsPerHome = 6;
    }

    @Test
    void aSilentFleetsBacklogIsSavedAndItsResultsAreExact() {
        start();
        live.silent = true;
        long first = live.simulation.nowMs() / 1000 + 2;
        live.run(40);
        ClusterStatus.Held held = held();
        assertThat(held).isNotNull();
        assertThat(held.first()).isEqualTo(first);
        assertThat(held.until()).isEqualByComparingTo(String.valueOf(first + 90));
        assertThat(held.cause()).contains("has 0 readings", "are usual");
        assertThat(live.status().tasks().getFirst().waitingFor()).isEqualTo("the backlog of held seconds");
        assertThat(live.status().serving()).isTrue();

        live.silent = false;
        assertRecovers();
    }

    @Test
    void aTaskWhoseRowsMustWaitAnywayIsNotDegraded() {
        live.streamField = "outage: {below: 0.95, lateness: 90s}\n    max_rate: 500";
        live.start("outliers fallback: {rank_error: 0.3, min_coverage: 0.75}");
        live.silent = true;
        live.run(10);
        live.silent = false;
        assertRecovers();
    }

    @Test
    void aClusterThatWasStoppedWaitsForItsSenders() {
        start();
        // These senders never give up on a reply, so none may be under way.
        live.simulation.runFor(500);
        IntStream.range(0, 3).forEach(node -> live.cluster.machine(node).kill());
        live.silent = true;
        live.simulation.runFor(30_000);
        IntStream.range(0, 3).forEach(live.cluster::restart);
        live.simulation.runFor(15_000);
        live.silent = false;

        // The four seconds that were open at the stop had all their readings, and were never held.
        assertThat(String.join(", ", recoveredLabels()))
                .matches("(exact, )+(exact delayed, ){4}(exact delayed by outage, )+(exact, )*exact");
    }

    @Test
    void aNodeThatRestartsInAHoldServesThoughResultsHaveGoneOnWithoutItsRows() {
        live.streamField = "outage: {below: 0.95, lateness: 15m}\n    max_rate: 360";
        live.start("outliers fallback: {rank_error: 0.45, min_coverage: 0.5}");
        live.deadPartition = 0;
        live.run(20);
        assertThat(held()).isNotNull();
        assertThat(live.status().tasks().getFirst().lagSeconds()).isLessThanOrEqualTo(1);

        live.cluster.machine(2).kill();
        live.cluster.restart(2);
        live.run(15);
        assertThat(live.cluster.status(2).reasons()).isEmpty();
    }

    @Test
    void aSplitThatIsAskedForInAHoldLosesNothing() {
        start();
        live.silent = true;
        live.streamField += "\n    partitions: 8";
        live.apply(TASK);
        live.run(30);
        live.silent = false;
        assertRecovers();
        live.runUntil("the split", 60, () -> !live.actions("split").isEmpty());
        live.silent = true;
        live.run(10);
        live.silent = false;
        assertRecovers();
    }

    @Test
    void anOutageCanBeDeclaredAndItsHoldEndedOnARunningStream() {
        live.start(TASK);
        live.streamField = "outage: {below: 0.95, lateness: 90s}";
        Applied.Change change = live.simulation
                .await(live.cluster.gateway(0).apply(LiveCluster.manifest(live.streamField, TASK), false))
                .streams()
                .getFirst();
        assertThat(change.action()).isEqualTo("updated");
        assertThat(change.fromSlide()).isNotNull();
        live.run(20);
        live.silent = true;
        live.run(10);
        assertThat(held()).isNotNull();

        live.streamField = "";
        live.apply(TASK);
        live.run(3);
        assertThat(held()).isNull();
        assertThat(live.status().tasks().getFirst().lagSeconds()).isLessThanOrEqualTo(1);
    }

    private void start() {
        live.streamField = "outage: {below: 0.95, lateness: 90s}";
        live.start(TASK);
        assertThat(held()).isNull();
    }

    private void assertRecovers() {
        assertThat(recoveredLabels())
                .containsOnly("exact", "exact delayed by outage")
                .endsWith("exact");
    }

    private List<String> recoveredLabels() {
        live.run(15);
        assertThat(held()).isNull();
        assertThat(live.refused()).isZero();
        return live.checkedLabels("outliers");
    }

    private ClusterStatus.@Nullable Held held() {
        return live.status().streams().getFirst().held();
    }
}
