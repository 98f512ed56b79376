package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.surety.api.Applied;
import io.surety.api.Gateway;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.sql.ManifestCompiler;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A stream's settings change many times, and the catalog forgets those that are long past. */
class PastTermsTest {
    private static final long START_MS = 1_700_000_000_000L;
    private static final String STREAM = "streams: {%s: {columns: {ts: TIMESTAMP, meter: BIGINT}, time: ts,"
            + " key: [meter], lateness: 1s, ahead: 2s, remember: 5s, clock: manual, partitions: 1, max_rate: %d}}";

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation();
    private final Gateway gateway = cluster.gateway(0);

    @Test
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

    @Test
    void aStreamThatHasForgottenSettingsStillSplitsRestartsAndChanges() {
        apply(STREAM.formatted("changing", 10).replace("lateness: 1s", "lateness: 1h"));
        simulation.await(gateway.advanceClock("changing", START_MS));
        for (int rate = 11; rate < 20; rate++) {
            apply(STREAM.formatted("changing", rate));
        }
        long nowMs = START_MS + 4_000_000;
        simulation.await(gateway.advanceClock("changing", nowMs));
        simulation.runFor(10_000);
        apply(STREAM.formatted("changing", 19).replace("partitions: 1", "partitions: 2"));
        simulation.runFor(20_000);
        for (int node = 1; node < 3; node++) {
            cluster.machine(node).powerLoss();
            cluster.restart(node);
            cluster.awaitServing();
        }

        Applied changed = apply(STREAM.formatted("changing", 5).replace("partitions: 1", "partitions: 2"));
        long from = Objects.requireNonNull(changed.streams().getFirst().fromSlide());
        simulation.await(gateway.advanceClock("changing", (from - 1) * 1000));
        assertThat(savedOfMany((from - 1) * 1000 - 1)).isBetween(16, 19);
        assertThat(savedOfMany(from * 1000 - 1)).isBetween(4, 5);
        assertThat(savedOfMany(nowMs - 100_000)).isZero();
    }

    private int savedOfMany(long timeMs) {
        StreamRoute route = simulation.await(gateway.route("changing"));
        ReadingBatch batch = new ReadingBatch(route.schema(), 50);
        for (int meter = 0; meter < 50; meter++) {
            batch.longs(0)[batch.addRow()] = timeMs;
            batch.longs(1)[meter] = meter;
        }
        return route.split(batch).stream()
                .mapToInt(part -> simulation
                        .await(gateway.ingest(
                                route.id(), part.partition(), part.readings().encode()))
                        .count(Verdict.SAVED))
                .sum();
    }

    private static String paddedTask(int number, int characters) {
        return ("tasks: {t%d: {sql: \"SELECT COUNT(*) /* %s */ FROM TUMBLE(TABLE steady, DESCRIPTOR(ts),"
                        + " INTERVAL '1' SECOND) GROUP BY window_end\", contract: {ceiling: 3s}}}")
                .formatted(number, "x".repeat(characters));
    }

    private Applied apply(String manifest) {
        return simulation.await(
                gateway.apply(ManifestCompiler.compile(manifest, simulation.await(gateway.manifest())), false));
    }
}
