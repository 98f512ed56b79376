package io.surety.simulation;

import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import org.junit.jupiter.api.Test;

class SecondSplitTest {
    private static final String MANIFEST = """
            streams:
              meters:
                columns: {ts: TIMESTAMP, meter: BIGINT, load: BIGINT}
                time: ts
                key: [meter]
                lateness: 1s
                remember: 1s
                partitions: %d
            tasks:
              totals:
                sql: SELECT meter, SUM(load) FROM TUMBLE(TABLE meters, DESCRIPTOR(ts), INTERVAL '5' MINUTE) GROUP BY window_end, meter
                contract: {ceiling: 4s}
            """;

    private final LiveCluster live = new LiveCluster(1, 3);

    @Test
    void aSplitDoesNotWaitForTheNextResultOfALongSlide() {
        apply(1);
        live.runUntil(
                "the first result", 400, () -> live.status().tasks().getFirst().newest() != null);
        apply(2);
        live.runUntil("the first split", 60, () -> live.actions("split").size() == 1);
        live.run(20);
        apply(4);
        live.runUntil("the second split", 60, () -> live.actions("split").size() == 3);
    }

    private void apply(int partitions) {
        Manifest manifest =
                ManifestCompiler.compile(MANIFEST.formatted(partitions), new Manifest(List.of(), List.of()));
        live.simulation.await(live.cluster.gateway(0).apply(manifest, false));
    }
}
