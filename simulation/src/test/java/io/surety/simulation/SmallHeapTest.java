package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.api.Gateway;
import io.surety.cluster.api.ResultQuery;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A live task runs on nodes with little heap, while a second stream, with a manual clock, asks for too much of it. */
class SmallHeapTest {
    private static final long START = 1_700_000_000;
    private static final String HOUR = "HOP(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)";

    private final LiveCluster live = new LiveCluster(3, 3);

    @BeforeEach
    void start() {
        restartAllWithHeap(32 << 20);
        live.start("outliers priority: 0");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT meter, region, MEDIAN(load) a, MEDIAN(load + 1) b, MEDIAN(load + 2) c, MEDIAN(load + 3) d"
                        + " FROM %s GROUP BY window_end, meter, region | 8000",
                "SELECT region, MEDIAN(load) AS m FROM %s GROUP BY window_end, region | 20"
            })
    void aTaskThatOutgrowsTheHeapWaitsForALargerOneWhileOthersCarryOn(String sql, int rows) {
        createMeters("");
        addTask("medians", sql);
        for (int second = 0; second < 12; second++) {
            advanceTo(second);
            assertThat(send(second, 8_000, row -> row)).isEqualTo(8_000);
        }
        advanceTo(20);
        live.run(20);
        assertOnlyItWaits("medians");

        restartAllWithHeap(1L << 30);
        assertThat(results("medians", 1, 12))
                .hasSize(12)
                .allMatch(result -> result.get("rows").size() == rows);
    }

    private void assertOnlyItWaits(String task) {
        assertThat(live.status().reasons()).anyMatch(reason -> reason.contains(task + " need more heap"));
        assertThat(live.status().tasks().stream().filter(status -> status.name().equals(task)))
                .singleElement()
                .matches(status -> status.lagSeconds() > 5, "lags");
        assertThat(live.checkedLabels("outliers")).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }

    private void createMeters(String field) {
        apply("""
                streams:
                  meters:
                    columns: {ts: TIMESTAMP, meter: BIGINT, region: BIGINT, load: BIGINT}
                    time: ts
                    key: [meter, region]
                    lateness: 1s
                    clock: manual
                    %s
                """.formatted(field));
    }

    private void addTask(String name, String sql) {
        apply("tasks: {%s: {sql: \"%s\", contract: {ceiling: 4s}}}".formatted(name, sql.formatted(HOUR)));
    }

    private void apply(String manifest) {
        live.simulation.await(gateway()
                .apply(
                        ManifestCompiler.compile(
                                manifest, live.simulation.await(gateway().manifest())),
                        false));
    }

    private void advanceTo(long second) {
        live.simulation.await(gateway().advanceClock("meters", (START + second) * 1000));
    }

    /** Sends readings whose loads are all distinct, and returns how many were saved. */
    private int send(long second, int count, IntToLongFunction meterOfRow) {
        StreamRoute route = live.simulation.await(gateway().route("meters"));
        ReadingBatch batch = new ReadingBatch(route.schema(), count);
        for (int index = 0; index < count; index++) {
            int row = batch.addRow();
            batch.longs(0)[row] = (START + second) * 1000 + row % 1000;
            batch.longs(1)[row] = meterOfRow.applyAsLong(row);
            batch.longs(2)[row] = batch.longs(1)[row] % 20;
            batch.longs(3)[row] = live.simulation.random().nextLong(1L << 48);
        }
        int saved = 0;
        for (ReadingBatch.Part part : route.split(batch)) {
            saved += live.simulation
                    .await(gateway()
                            .ingest(
                                    route.id(),
                                    part.partition(),
                                    part.readings().encode()))
                    .count(Verdict.SAVED);
        }
        return saved;
    }

    private List<JsonNode> results(String task, long first, long last) {
        return Results.read(
                live.cluster,
                0,
                task,
                new ResultQuery(
                        START + first, START + last, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false));
    }

    private Gateway gateway() {
        return live.cluster.gateway(0);
    }

    private void restartAllWithHeap(long bytes) {
        for (int node = 0; node < live.cluster.size(); node++) {
            live.cluster.machine(node).kill();
            live.cluster.machine(node).setHeapBytes(bytes);
            live.cluster.restart(node);
        }
        live.cluster.awaitServing();
    }
}
