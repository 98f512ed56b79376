package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether clients should use a node, while its operators have much to do. Every step is slow, so that this lasts. */
class HealthTest {
    private static final long START = 1_700_000_000;
    private static final String MAXIMA = "SELECT home, MAX(load) AS m FROM HOP GROUP BY window_end, home";
    private static final String MEDIANS = MAXIMA.replace("MAX", "MEDIAN");

    private static final String LIVE = ", retain: 1h, partitions: 1";

    private final Homes homes = new Homes(1, 3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewTaskOrARevisionLeavesEveryNodeHealthy(boolean revises) {
        startLive();
        slowDown(0, 1, 2);
        homes.apply(LIVE, revises ? tasks("t", MEDIANS, 2) : tasks("new", MEDIANS, 1));

        assertThat(watch(0, 1, 2)).anyMatch(HealthTest::isLoading).allMatch(ClusterStatus::healthy);
    }

    @Test
    void soDoesABacklogThatEveryReplicaHas() {
        homes.apply(", clock: manual, ahead: 1h, partitions: 1");
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", START * 1000));
        homes.sendSeconds(START, 600);
        homes.run(5);
        slowDown(0, 1, 2);
        homes.apply(", clock: manual, ahead: 1h, partitions: 1", tasks("t", MEDIANS, 1));
        var _ = homes.cluster.gateway(0).advanceClock("readings", (START + 610) * 1000);

        assertThat(watch(0, 1, 2)).anyMatch(HealthTest::isLoading).allMatch(ClusterStatus::healthy);
    }

    @Test
    void soDoesAControllerThatIsSlowToReport() {
        startLive();
        int controller = homes.cluster.indexOf(homes.cluster.status(0).controller());
        homes.cluster.machine(controller).setControlTaskCostUs(100_000);

        assertThat(watch((controller + 1) % 3))
                .anyMatch(status -> status.reasons().contains("the controller does not answer"))
                .allMatch(ClusterStatus::healthy);
    }

    @Test
    void aRestartedNodeIsNotHealthyUntilItHasLoadedWhatItsPeersHave() {
        startLive();
        homes.cluster.machine(2).kill();
        homes.run(10);
        homes.cluster.restart(2);
        slowDown(2);

        List<ClusterStatus> seen = watch(2);

        assertThat(seen).filteredOn(HealthTest::isLoading).isNotEmpty().noneMatch(ClusterStatus::healthy);
        homes.cluster.machine(2).setTaskCostUs(0);
        homes.cluster.awaitServing();
        assertThat(homes.cluster.status(2).healthy()).isTrue();
    }

    private void startLive() {
        homes.count = 5;
        homes.apply(LIVE, tasks("t", MAXIMA, 1));
        homes.keepSending();
        homes.run(30);
    }

    private static String[] tasks(String name, String sql, int revision) {
        return IntStream.range(0, 8)
                .mapToObj(number -> Homes.task(name + number, sql.replace("load", "load + " + number), "")
                        .replace("contract:", "revision: " + revision + ", contract:"))
                .toArray(String[]::new);
    }

    private void slowDown(int... nodes) {
        IntStream.of(nodes).forEach(node -> homes.cluster.machine(node).setTaskCostUs(30_000));
    }

    private List<ClusterStatus> watch(int... nodes) {
        List<ClusterStatus> seen = new ArrayList<>();
        for (int look = 0; look < 40; look++) {
            homes.simulation.runFor(50);
            IntStream.of(nodes).forEach(node -> seen.add(homes.cluster.status(node)));
        }
        return seen;
    }

    private static boolean isLoading(ClusterStatus status) {
        return !status.serving()
                && status.reasons().stream().anyMatch(reason -> reason.startsWith("loading the window"));
    }
}
