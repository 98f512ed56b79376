package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.api.Redundancy;
import io.surety.api.ResultQuery;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.query.manifest.Manifest;
import io.surety.reference.Reading;
import io.surety.reference.StreamModel;
import io.surety.reference.Window;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Each way in which a contract lets a result be less than exact, on a live cluster of seven nodes. */
class ContractTest {
    private static final int WINDOW_SECONDS = 60;
    private static final String MANIFEST = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: BIGINT}
                time: ts
                key: [home, plug]
                lateness: 3s
                max_rate: 280
            tasks:
              strict:
                sql: OUTLIERS
                contract: {quality: exact, ceiling: 4s}
              tolerant:
                sql: OUTLIERS
                contract: {quality: exact, ceiling: 4s, fallback: {rank_error: 0.1, min_coverage: 0.6}}
              early:
                sql: SELECT MEDIAN(load) AS fleet FROM HOP GROUP BY window_end
                contract: {quality: {rank_error: 0.02}, ceiling: 1s, fallback: {rank_error: 0.1}}
            """.replace(
                    "OUTLIERS",
                    "WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS m FROM HOP GROUP BY window_end, home, plug), "
                            + "fleet AS (SELECT window_end, MEDIAN(load) AS fleet FROM HOP GROUP BY window_end) "
                            + "SELECT home, COUNT(*) FILTER (WHERE m > fleet) AS above, COUNT(*) AS plugs FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home")
            .replace("HOP", "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE)");

    private SimulatedCluster cluster = new SimulatedCluster(5, 7);
    private Simulation simulation = cluster.simulation();
    private final StreamModel model = new StreamModel(3_000);
    private String manifest = MANIFEST;
    private LongSupplier loads = () -> simulation.random().nextLong(1_000_000);

    @Test
    void anAnswerBeforeTheCloseIsOnTimeAndWithinItsBound() {
        long from = startAndFill();
        simulation.runFor(15_000);
        assertThat(checked("early", from, from + 5)).allSatisfy(result -> {
            assertThat(label(result)).isEqualTo("approximate");
            assertThat(result.get("slide_readings").asLong()).isEqualTo(240);
        });
    }

    /** Three open slides may each hold 40 more readings, and a median is off by half of those at worst. */
    @Test
    void whileItsWindowFillsAnEarlyAnswerFallsShortOnlyWhereNothingBetterCanBeProven() {
        long first = startAndFill() - WINDOW_SECONDS - 5;
        List<JsonNode> results = checked("early", first + 3, first + 40);
        for (JsonNode result : results) {
            double provable = 60.0
                    / model.window(result.get("window_end").asLong(), WINDOW_SECONDS)
                            .count();
            assertThat(result.at("/quality/rank_error").asDouble()).isLessThanOrEqualTo(provable * 1.02);
            assertThat(label(result)).isEqualTo(provable <= 0.02 ? "approximate" : "approximate degraded");
        }
        assertThat(results.getFirst().at("/quality/cause").asString()).contains("the best proven rank error was");
    }

    @Test
    void withNoMaxRateATaskWaitsForALostPartitionAndSaysWhy() {
        surviveOnlyOne();
        manifest = MANIFEST.replace("max_rate: 280", "").replace("ceiling: 1s", "ceiling: 4s");
        long from = startAndFill();
        cluster.machine(4).pause(8_000);
        cluster.machine(5).pause(8_000);
        simulation.runFor(30_000);
        List<JsonNode> tolerant = checked("tolerant", from, from + 20);
        assertThat(tolerant.stream().map(ContractTest::label).distinct()).containsExactly("exact delayed", "exact");
        assertThat(tolerant.getFirst().at("/quality/cause").asString()).contains("no max_rate");
    }

    @Test
    void aTieMakesAnEarlyAnswerExact() {
        loads = () -> Math.max(0, simulation.random().nextLong(-70, 30));
        long from = startAndFill();
        simulation.runFor(15_000);
        assertThat(checked("early", from, from + 5))
                .allMatch(result -> label(result).equals("exact"));
    }

    @Test
    void aPauseOfAnyNodeLeavesResultsExactAndOnTime() {
        long from = startAndFill();
        for (int node = 1; node < cluster.size(); node++) {
            cluster.machine(node).pause(2_000);
            simulation.runFor(7_150);
        }
        simulation.runFor(8_000);
        for (String task : List.of("strict", "tolerant")) {
            assertThat(checked(task, from, from + 42))
                    .allMatch(result -> label(result).equals("exact"));
        }
    }

    @Test
    void aLostPartitionDelaysTheStrictTaskAndDegradesTheTolerantOneUntilItReturns() {
        surviveOnlyOne();
        long from = startAndFill();
        cluster.machine(4).pause(8_000);
        cluster.machine(5).pause(8_000);
        simulation.runFor(30_000);
        assertThat(checked("strict", from, from + 20).stream()
                        .map(ContractTest::label)
                        .distinct())
                .containsExactlyInAnyOrder("exact delayed", "exact");
        List<JsonNode> tolerant = checked("tolerant", from, from + 20);
        assertThat(label(tolerant.get(2))).isEqualTo("approximate degraded");
        assertThat(tolerant.get(2).at("/quality/complete").asBoolean()).isFalse();
        assertThat(tolerant).noneMatch(result -> label(result).contains("delayed"));
        assertThat(label(tolerant.getLast())).isEqualTo("exact");
    }

    @Test
    void aRangeWithNoOwnerWidensTheBoundRatherThanStopsResults() {
        long from = startAndFill();
        IntStream.of(3, 4, 5).forEach(node -> cluster.machine(node).pause(3_000));
        simulation.runFor(20_000);
        List<JsonNode> early = checked("early", from, from + 10);
        assertThat(early.stream().map(ContractTest::label))
                .contains("approximate degraded")
                .endsWith("approximate");
    }

    private void surviveOnlyOne() {
        cluster = new SimulatedCluster(5, 7, Redundancy.ONE);
        simulation = cluster.simulation();
    }

    /** Returns the next window_end. */
    private long startAndFill() {
        Gateway gateway = cluster.gateway(0);
        simulation.await(gateway.apply(ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of())), false));
        StreamRoute route = simulation.await(gateway.route("readings"));
        simulation.runFor(1_200 - simulation.nowMs() % 1000);
        sendEverySecond(route);
        simulation.runFor(WINDOW_SECONDS * 1000L + 5_000);
        return simulation.nowMs() / 1000 + 1;
    }

    private void sendEverySecond(StreamRoute route) {
        for (long home = 0; home < 120; home++) {
            ReadingBatch batch = new ReadingBatch(route.schema(), 2);
            List<Reading> readings = new ArrayList<>();
            for (long plug = 0; plug < 2; plug++) {
                readings.add(Reading.of(home, plug, simulation.nowMs(), loads.getAsLong()));
                int row = batch.addRow();
                long[] cells = {
                    simulation.nowMs(), home, plug, readings.getLast().value()
                };
                IntStream.range(0, cells.length).forEach(column -> batch.longs(column)[row] = cells[column]);
            }
            send(route, batch, readings);
        }
        simulation.schedule(1_000, () -> sendEverySecond(route));
    }

    private void send(StreamRoute route, ReadingBatch batch, List<Reading> readings) {
        var _ = cluster.gateway(0)
                .ingest(route.id(), route.split(batch).getFirst().partition(), batch.encode())
                .whenComplete((verdicts, failure) -> simulation.schedule(50, () -> {
                    if (failure != null) {
                        send(route, batch, readings);
                    } else {
                        IntStream.range(0, readings.size())
                                .filter(row -> !verdicts.of(row).refused())
                                .forEach(row -> model.save(readings.get(row)));
                    }
                }));
    }

    /** Reads results, and holds each against the truth that its label claims. */
    private List<JsonNode> checked(String task, long from, long until) {
        List<JsonNode> results = Results.read(
                cluster,
                0,
                task,
                new ResultQuery(from, until, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false));
        assertThat(results).hasSize((int) (until - from + 1));
        ClusterStatus.StreamStatus stream = cluster.status(0).streams().getFirst();
        for (JsonNode result : results) {
            Window window = model.window(result.get("window_end").asLong(), WINDOW_SECONDS);
            long fleet = result.at("/globals/fleet").asLong();
            assertThat(window.rankError(0.5, fleet))
                    .isLessThanOrEqualTo(result.at("/quality/rank_error").asDouble());
            if (!task.equals("early")) {
                Map<Object, Window.OutlierRow> rows = new HashMap<>();
                result.get("rows")
                        .forEach(row -> rows.put(
                                row.get(0).asLong(),
                                new Window.OutlierRow(
                                        row.get(1).asLong(), row.get(2).asLong())));
                assertThat(window.outliers(fleet)).containsAllEntriesOf(rows);
                Results.checkCoverage(result, 120, stream);
            }
        }

        return results;
    }

    private static String label(JsonNode result) {
        JsonNode quality = result.get("quality");
        return quality.get("level").asString()
                + (quality.get("degraded").asBoolean() ? " degraded" : "")
                + (quality.get("delayed").asBoolean() ? " delayed" : "");
    }
}
