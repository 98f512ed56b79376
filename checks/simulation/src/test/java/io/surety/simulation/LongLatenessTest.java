package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.api.Gateway;
import io.surety.api.NodeSettings;
import io.surety.api.ResultQuery;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Answers before the close, far ahead of the last closed second. Every open second is full, so each can be proven. */
class LongLatenessTest {
    private static final String STREAM = """
            streams:
              meters:
                columns: {ts: TIMESTAMP, meter: BIGINT, load: BIGINT}
                time: ts
                key: [meter]
                lateness: %ds
                ahead: 5m
                max_rate: %d
                partitions: %d
            tasks:
            """;
    private static final String TASK = """
              after%d:
                sql: SELECT MEDIAN(load) FROM HOP(TABLE meters, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '%d' MINUTE) GROUP BY window_end
                contract: {quality: {rank_error: 0.05}, ceiling: %1$ds}
            """;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3, FileSizes.DEFAULT, NodeSettings.FAN_OUT, 2);
    private final Simulation simulation = cluster.simulation();
    private long firstSecond;

    @ParameterizedTest
    @CsvSource({"900, 60", "1500, 1", "1500, 60", "5000, 30", "20000, 1440"})
    void keepsItsCeiling(int latenessSeconds, int windowMinutes) {
        start(latenessSeconds, windowMinutes, 1, 2);
        simulation.runFor(90_000);

        assertOnTime(2, windowMinutes);
    }

    /** Combiners stand between the partitions and the owners. */
    @Test
    void tasksWithDifferentCeilingsShareAWindowThroughARestart() {
        start(2000, 60, 4, 2, 7, 300);
        simulation.runFor(40_000);
        cluster.machine(1).powerLoss();
        cluster.restart(1);
        cluster.awaitServing();
        cluster.machine(2).powerLoss();
        simulation.runFor(60_000);

        List.of(2, 7, 300).forEach(ceiling -> assertOnTime(ceiling, 60));
    }

    /** Each build begins by asking the partition what has changed. */
    @Test
    void tasksThatAskForOneEstimateShareItsBuild() {
        // So that some owners ask over the network.
        IntStream.range(0, 3).forEach(_ -> cluster.addNode());
        cluster.awaitServing();
        start(300, 60, 1, 2);
        int forOneTask = requestsForOpenCounts();

        Gateway gateway = cluster.gateway(0);
        String more = IntStream.range(0, 7)
                .mapToObj(task -> TASK.formatted(2, 60).replace("after2", "also" + task))
                .collect(Collectors.joining("", "tasks:\n", ""));
        simulation.await(gateway.apply(ManifestCompiler.compile(more, simulation.await(gateway.manifest())), false));

        // Eight builds would take eight times as many. A task that asks just after a build has ended starts another.
        assertThat(requestsForOpenCounts()).isPositive().isLessThan(4 * forOneTask);
        assertOnTime(2, 60);
    }

    /** Those of two slides, once the tasks have settled. */
    private int requestsForOpenCounts() {
        simulation.runFor(20_000);
        AtomicInteger requests = new AtomicInteger();
        simulation.network().eavesdrop((_, message) -> {
            if (new String(message, StandardCharsets.ISO_8859_1).contains("partition.open-counts")) {
                requests.incrementAndGet();
            }
        });
        simulation.runFor(20_000);
        return requests.get();
    }

    private void start(int latenessSeconds, int windowMinutes, int partitions, int... ceilings) {
        Gateway gateway = cluster.gateway(0);
        int meters = partitions == 1 ? 1 : 8;
        StringBuilder manifest = new StringBuilder(STREAM.formatted(latenessSeconds, meters, partitions));
        for (int ceiling : ceilings) {
            manifest.append(TASK.formatted(ceiling, windowMinutes));
        }
        simulation.await(gateway.apply(
                ManifestCompiler.compile(manifest.toString(), new Manifest(List.of(), List.of())), false));
        StreamRoute route = simulation.await(gateway.route("meters"));
        long now = simulation.nowMs() / 1000;
        firstSecond = now - latenessSeconds + 10;
        ReadingBatch batch = new ReadingBatch(route.schema(), meters * (latenessSeconds + 200));
        for (long second = firstSecond; second < now + 200; second++) {
            for (int meter = 0; meter < meters; meter++) {
                int row = batch.addRow();
                batch.longs(0)[row] = second * 1000;
                batch.longs(1)[row] = meter;
                batch.longs(2)[row] = second - firstSecond;
            }
        }
        for (ReadingBatch.Part part : route.split(batch)) {
            simulation.await(
                    gateway.ingest(route.id(), part.partition(), part.readings().encode()));
        }
    }

    /** Loads rise by one a second, so a slide too many or too few would move the median. */
    private void assertOnTime(int ceilingSeconds, int windowMinutes) {
        String task = "after" + ceilingSeconds;
        long newest = Objects.requireNonNull(cluster.status(0).tasks().stream()
                .filter(each -> each.name().equals(task))
                .findFirst()
                .orElseThrow()
                .newest());
        assertThat(simulation.nowMs() / 1000 - newest).isLessThan(ceilingSeconds + 13);
        ResultQuery query = new ResultQuery(newest - 20, newest, ResultQuery.Rows.ALL, 3, 1, List.of(), false);
        for (JsonNode result : Results.read(cluster, 0, task, query)) {
            long end = result.get("window_end").asLong() - firstSecond;
            long[] loads = LongStream.range(Math.max(0, end - 60L * windowMinutes), end)
                    .toArray();
            assertThat(result.at("/quality/delayed").asBoolean())
                    .as("%s", result)
                    .isFalse();
            assertThat((double) Math.abs(result.at("/rows/0/0").asLong() - loads[(loads.length - 1) / 2]))
                    .as("%s", result)
                    .isLessThanOrEqualTo(result.at("/quality/rank_error").asDouble() * loads.length);
        }
    }
}
