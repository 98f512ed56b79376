package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.platform.Network;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One partition's rows are larger than any message between nodes. To make that cheap, each has many copies of its key. */
class HugeRowsTest {
    private static final long T = 1_700_000_000;
    private static final int BATCH_ROWS = 1_100;
    private static final int COPIES = 50;
    private static final int ROWS = Network.MAX_MESSAGE_BYTES / ReadingBatch.MAX_TEXT_BYTES / COPIES;
    private static final String MANIFEST = """
            streams:
              readings: {columns: {ts: TIMESTAMP, site: BIGINT, name: VARCHAR, load: BIGINT}, time: ts, key: [site, name], lateness: 1s, clock: manual}
            tasks:
              t:
                sql: >
                  SELECT COUNT(*) FROM (
                    SELECT window_end, site, name, COUNT(*) AS n
                    FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, site, name)
                  GROUP BY window_end, site, name, %s
                contract: {ceiling: 2s}
            """.formatted(IntStream.range(0, COPIES)
            .mapToObj(copy -> "CASE WHEN n > -" + copy + " THEN name END")
            .collect(Collectors.joining(", ")));

    @Test
    void reachASubscriberAtANodeThatDoesNotHoldThem() {
        SimulatedCluster cluster = new SimulatedCluster(1, 4);
        Simulation simulation = cluster.simulation();
        Gateway gateway = cluster.gateway(0);
        simulation.await(gateway.apply(ManifestCompiler.compile(MANIFEST, new Manifest(List.of(), List.of())), false));
        simulation.await(gateway.advanceClock("readings", T * 1000));
        StreamRoute route = simulation.await(gateway.route("readings"));
        int partition = -1;
        for (int first = 0; first < ROWS; first += BATCH_ROWS) {
            ReadingBatch batch = new ReadingBatch(route.schema(), BATCH_ROWS);
            while (batch.size() < BATCH_ROWS) {
                int row = batch.addRow();
                batch.longs(0)[row] = T * 1000;
                batch.strings(2)[row] = nameOf(first + row);
            }
            partition = route.split(batch).getFirst().partition();
            assertThat(simulation
                            .await(gateway.ingest(route.id(), partition, batch.encode()))
                            .count(Verdict.SAVED))
                    .isEqualTo(BATCH_ROWS);
        }
        simulation.await(gateway.advanceClock("readings", (T + 2) * 1000));

        List<String> replicas = cluster.status(0)
                .streams()
                .getFirst()
                .partitions()
                .get(partition)
                .replicas();
        int other = IntStream.range(0, 4)
                .filter(node -> !replicas.contains(cluster.id(node)))
                .findFirst()
                .orElseThrow();
        ResultQuery query = Homes.query(T + 1, T + 1, ResultQuery.Rows.ALL, "0", nameOf(ROWS - 1));
        assertThat(Results.read(cluster, other, "t", query).getFirst().get("rows"))
                .hasToString("[[1]]");
    }

    private static String nameOf(int number) {
        return "%0256d".formatted(number);
    }
}
