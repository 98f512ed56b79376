package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.surety.cluster.api.Gateway;
import io.surety.platform.sim.Simulation;
import io.surety.sql.ManifestCompiler;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A stream's settings change many times, in a catalog that large tasks have nearly filled. */
class PastTermsTest {
    private static final long START_MS = 1_700_000_000_000L;
    private static final String STREAM = "streams: {%s: {columns: {ts: TIMESTAMP, meter: BIGINT}, time: ts,"
            + " key: [meter], lateness: 1s, ahead: 2s, remember: 5s, clock: manual, partitions: 1, max_rate: %d}}";

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation();
    private final Gateway gateway = cluster.gateway(0);

    @Test
    @ExpectedToFail(value = "a stream keeps every setting that it has had", withExceptions = AssertionError.class)
    void settingsThatAreLongPastLeaveRoomForTasks() {
        apply(STREAM.formatted("changing", 10));
        apply(STREAM.formatted("steady", 10));
        simulation.await(gateway.advanceClock("changing", START_MS));
        for (int change = 1; change <= 300; change++) {
            apply(STREAM.formatted("changing", 10 + change % 2));
        }
        simulation.await(
                gateway.advanceClock("changing", START_MS + Duration.ofDays(2).toMillis()));
        simulation.runFor(30_000);

        // These just fit in the 2 MiB beside two streams that have never changed.
        assertThatCode(() -> {
                    for (int task = 0; task < 40; task++) {
                        apply(paddedTask(task, 50_600));
                    }
                })
                .doesNotThrowAnyException();
    }

    private static String paddedTask(int number, int characters) {
        return ("tasks: {t%d: {sql: \"SELECT COUNT(*) /* %s */ FROM TUMBLE(TABLE steady, DESCRIPTOR(ts),"
                        + " INTERVAL '1' SECOND) GROUP BY window_end\", contract: {ceiling: 3s}}}")
                .formatted(number, "x".repeat(characters));
    }

    private void apply(String manifest) {
        simulation.await(
                gateway.apply(ManifestCompiler.compile(manifest, simulation.await(gateway.manifest())), false));
    }
}
