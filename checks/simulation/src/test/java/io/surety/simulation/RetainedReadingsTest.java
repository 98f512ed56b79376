package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A stream that remembers a second has had no task for 250 s. Every load is the number of its second. */
class RetainedReadingsTest {
    private static final int WINDOW = 200;
    private static final String STREAM = ", remember: 1s, partitions: %d, retain: %ds";
    private static final String SUMS =
            Homes.task("sums", "SELECT home, SUM(load) FROM HOP GROUP BY window_end, home", "");
    private static final String FLEET = Homes.task("fleet", "SELECT MEDIAN(load) FROM HOP GROUP BY window_end", "");
    private static final String PLUGS =
            Homes.task("plugs", "SELECT plug, COUNT(*) FROM HOP GROUP BY window_end, plug", "");

    private final Homes homes = new Homes(1, 3);

    @BeforeEach
    void fill() {
        homes.count = 8;
        homes.windowSeconds = WINDOW;
        homes.loads = (_, _) -> homes.now();
        homes.apply(STREAM.formatted(1, WINDOW));
        homes.keepSending();
        homes.run(WINDOW + 50);
    }

    @Test
    void newTasksStartWholeAfterASplitALostDiskAndADeletion() {
        homes.apply(STREAM.formatted(2, WINDOW));
        homes.run(60);
        assertThat(homes.stream().partitions()).hasSize(3);
        homes.apply(STREAM.formatted(2, WINDOW), SUMS, FLEET, PLUGS);
        List.of("sums", "fleet", "plugs")
                .forEach(task -> homes.simulation.await(homes.cluster.gateway(0).deleteTask(task)));
        homes.run(10);

        homes.apply(STREAM.formatted(2, WINDOW), SUMS, FLEET, PLUGS);
        long end = homes.now();
        homes.cluster.machine(1).kill();
        homes.cluster.machine(1).disk().wipe();
        homes.cluster.restart(1);
        assertWholeSoon(end);
    }

    @Test
    void aRetainFarPastTheWindowsChangesNoAnswer() {
        homes.apply(STREAM.formatted(1, 86_400));
        homes.run(100);
        homes.apply(STREAM.formatted(1, 86_400), SUMS, FLEET, PLUGS);
        long end = homes.now();
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).powerLoss());
        IntStream.range(0, 3).forEach(homes.cluster::restart);
        homes.cluster.awaitServing();
        assertWholeSoon(end);
    }

    @Test
    void onceRetainIsTakenOutTheHistoryGoes() {
        assertThatThrownBy(() -> homes.apply(STREAM.formatted(1, 0))).hasMessageContaining("--give-up");
        homes.apply(true, STREAM.formatted(1, 0));
        homes.run(10);
        homes.apply(STREAM.formatted(1, 0), SUMS);
        homes.run(10);
        assertThat(homes.status("sums").state()).isEqualTo("warming_up");
    }

    private void assertWholeSoon(long end) {
        long sum = Homes.PLUGS * (2 * end - WINDOW - 1) * WINDOW / 2;
        assertThat(rows("sums", end))
                .hasSize(homes.count)
                .allMatch(row -> row.get(1).asLong() == sum);
        assertThat(rows("fleet", end).at("/0/0").asLong()).isEqualTo(end - WINDOW / 2 - 1);
        assertThat(rows("plugs", end))
                .hasSize(Homes.PLUGS)
                .allMatch(row -> row.get(1).asInt() == homes.count * WINDOW);
        assertThat(homes.now()).isLessThan(end + 60);
    }

    private JsonNode rows(String task, long end) {
        return homes.results(task, end, end).getFirst().get("rows");
    }
}
