package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** New tasks beside a running one of the same priority, on nodes whose every step is made slow. */
class TrialTest {
    private static final int MANY = 40;

    private final Homes homes = new Homes(1, 3);

    @BeforeEach
    void start() {
        homes.count = 12;
        homes.apply(
                ", partitions: 3", Homes.task("running", "SELECT MEDIAN(load) AS m FROM HOP GROUP BY window_end", ""));
        homes.keepSending();
        homes.run(15);
    }

    @Test
    void thoseThatDoNotFitWaitAndSaySo() {
        homes.apply(
                ", partitions: 3",
                IntStream.range(0, MANY).mapToObj(TrialTest::filtered).toArray(String[]::new));
        long from = homes.now() - 2;
        setStepCostUs(1_500);
        homes.run(20);

        assertOnTime("running", from);
        ClusterStatus.TaskStatus last = homes.status("f" + (MANY - 1));
        assertThat(last.state()).isEqualTo("delayed");
        assertThat(last.cause()).contains("runs as spare work");

        setStepCostUs(0);
        List<CompletableFuture<?>> deletions = IntStream.range(0, MANY - 1)
                .<CompletableFuture<?>>mapToObj(
                        task -> homes.cluster.gateway(task % 3).deleteTask("f" + task))
                .toList();
        deletions.forEach(homes.simulation::await);
        homes.run(10);
        assertThat(homes.cluster.status(0).tasks())
                .hasSize(2)
                .allMatch(task -> task.state().equals("running"));
        assertThat(homes.results(last.name(), last.first(), homes.now() - 5)).isNotEmpty();
    }

    @Test
    void oneThatHasFittedGoesBeforeLaterOnes() {
        homes.apply(", partitions: 3", filtered(MANY));
        homes.run(12);
        homes.apply(
                ", partitions: 3",
                IntStream.range(0, MANY).mapToObj(TrialTest::filtered).toArray(String[]::new));
        long from = homes.now() - 2;
        setStepCostUs(1_500);
        homes.run(20);

        assertOnTime("f" + MANY, from);
        assertThat(homes.status("f" + (MANY - 1)).state()).isEqualTo("delayed");
    }

    @Test
    void filtersThatShareAPassEachGetTheirOwnAnswer() {
        homes.loads = (home, _) -> 1_000 * home;
        homes.run(5);
        homes.apply(", partitions: 3", filtered(2_999), filtered(7_000), filtered(11_000));
        homes.run(25);
        assertThat(Stream.of("running", "f2999", "f7000", "f11000").map(this::lastMedian))
                .containsExactly("5000", "7000", "9000", "null");
    }

    private String lastMedian(String task) {
        return homes.results(task, homes.now() - 5, homes.now() - 5)
                .getFirst()
                .at("/globals/m")
                .toString();
    }

    @ParameterizedTest
    @ValueSource(longs = {800, 950, 1_020})
    void aLargeManifestIsCommittedClearOfTheClose(long appliedAtMs) {
        homes.simulation.runFor(1_000 + appliedAtMs - homes.simulation.nowMs() % 1000);
        homes.apply(
                ", partitions: 3",
                IntStream.range(0, MANY).mapToObj(TrialTest::filtered).toArray(String[]::new));
        assertThat(homes.simulation.nowMs() % 1000).isBetween(290L, 700L);
    }

    private void assertOnTime(String task, long from) {
        assertThat(homes.results(task, from, homes.now() - 5))
                .allMatch(result -> result.get("decided_at").asDouble()
                                - result.get("window_end").asLong()
                        < 3.4);
    }

    private void setStepCostUs(long us) {
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).setLightTaskCostUs(us));
    }

    private static String filtered(int above) {
        return Homes.task(
                "f" + above, "SELECT MEDIAN(load) AS m FROM HOP WHERE load > " + above + " GROUP BY window_end", "");
    }
}
