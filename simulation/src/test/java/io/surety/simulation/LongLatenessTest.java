package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.api.Gateway;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Answers before the close, far ahead of the last closed second. Every open second is full, so each can be proven. */
class LongLatenessTest {
    private static final String MANIFEST = """
            streams:
              meters:
                columns: {ts: TIMESTAMP, meter: BIGINT, load: BIGINT}
                time: ts
                key: [meter]
                lateness: %ds
                ahead: 2m
                max_rate: 1
                partitions: 1
            tasks:
              now:
                sql: SELECT MEDIAN(load) FROM HOP(TABLE meters, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '%d' MINUTE) GROUP BY window_end
                contract: {quality: {rank_error: 0.05}, ceiling: 2s}
            """;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation();

    @Test
    void anHoursWindowKeepsItsCeilingUnderALatenessOfFifteenMinutes() {
        assertThat(secondsBehind(900, 60)).isLessThan(15);
    }

    @Test
    void aShortWindowKeepsItsCeilingUnderAnyLateness() {
        assertThat(secondsBehind(1500, 1)).isLessThan(15);
    }

    @Test
    @ExpectedToFail("an estimate takes at most 20 minutes of open seconds")
    void anHoursWindowKeepsItsCeilingUnderALatenessOfTwentyFiveMinutes() {
        assertThat(secondsBehind(1500, 60)).isLessThan(15);
    }

    private long secondsBehind(int latenessSeconds, int windowMinutes) {
        Gateway gateway = cluster.gateway(0);
        String manifest = MANIFEST.formatted(latenessSeconds, windowMinutes);
        simulation.await(gateway.apply(ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of())), false));
        StreamRoute route = simulation.await(gateway.route("meters"));
        long now = simulation.nowMs() / 1000;
        ReadingBatch batch = new ReadingBatch(route.schema(), latenessSeconds + 100);
        for (long second = now - latenessSeconds; second < now + 100; second++) {
            int row = batch.addRow();
            batch.longs(0)[row] = second * 1000;
            batch.longs(2)[row] = second % 101;
        }
        simulation.await(gateway.ingest(route.id(), 0, batch.encode()));
        simulation.runFor(90_000);
        return simulation.nowMs() / 1000 - cluster.status(0).tasks().getFirst().newest();
    }
}
