package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Applied;
import io.surety.api.ResultQuery;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.query.manifest.Manifest;
import io.surety.reference.Reading;
import io.surety.reference.StreamModel;
import io.surety.reference.Window;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** Partitions split under a sender that never refreshes its route. Faults during splits are left to the scenarios. */
class SplitTest {
    private static final long T = 1_700_000_000;
    private static final int WINDOW_SECONDS = 20;
    private static final int HOMES = 40;
    private static final String STREAM = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: VARCHAR, plug: BIGINT, load: BIGINT}
                time: ts
                key: [home, plug]
                lateness: 2s
                remember: 30s
                clock: %s
                max_rate: 100
                partitions: %d
            """;
    private static final String TASK =
            """
            tasks:
              %s:
                sql: |
                  WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS m FROM HOP GROUP BY window_end, home, plug),
                       fleet AS (SELECT window_end, MEDIAN(load) AS fleet FROM HOP GROUP BY window_end)
                  SELECT home, COUNT(*) FILTER (WHERE m > fleet) AS above, COUNT(*) AS plugs
                  FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home
                retain: %s
                contract: {quality: exact, ceiling: 2300ms}
            """.replace("HOP", "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '20' SECOND)");

    private final SimulatedCluster cluster = new SimulatedCluster(23, 3);
    private final Simulation simulation = cluster.simulation();
    private final StreamModel model = new StreamModel(2_000);
    private int homes = HOMES;

    @Test
    void twoGenerationsOfSplitsOnAGrowingClusterLeaveEveryResultExactAndOnTime() {
        StreamRoute route = start("wall", "1h");
        long first = simulation.nowMs() / 1000 + 2;
        sendLive(route, 25);
        cluster.addNode();
        cluster.addNode();
        apply(STREAM.formatted("wall", 4));
        for (int second = 0; partitions("preparing") == 0; second++) {
            assertThat(second).as("seconds until the split begins").isLessThan(3);
            sendLive(route, 1);
        }
        long addedFirst =
                apply(TASK.formatted("added", "1h")).tasks().getFirst().fromSlide();
        sendLive(route, 12);
        apply(STREAM.formatted("wall", 10));
        sendLive(route, 25);
        assertThat(partitions("current")).isEqualTo(10);
        long last = simulation.nowMs() / 1000;
        assertThat(exact(3, "outliers", first, last))
                .noneMatch(result -> result.at("/quality/delayed").asBoolean());
        exact(4, "added", addedFirst, last);
    }

    /** A busy node owes a long rest for loading the children, which were only background work until they took over. */
    @Test
    void childrenThatHaveTakenOverDoNotWaitOutTheirRest() {
        StreamRoute route = start("wall", "1h");
        sendLive(route, 25);
        cluster.machine(2).setTaskCostUs(250_000);
        apply(STREAM.formatted("wall", 12));
        for (int second = 0; partitions("current") < 12; second++) {
            assertThat(second).isLessThan(90);
            sendLive(route, 1);
        }
        cluster.machine(2).setTaskCostUs(0);
        sendLive(route, 4);

        assertThat(cluster.status(2).reasons()).isEmpty();
    }

    @Test
    void changesShowNothingButRealDifferencesAtTheFence() {
        StreamRoute route = start("manual", "1h");
        replay(route, T, 5);
        apply(STREAM.formatted("manual", 7));
        simulation.runFor(8_000);
        advanceTo(T + 15);
        assertThat(partitions("current")).isEqualTo(7);
        List<JsonNode> changes = Results.read(
                cluster,
                1,
                "outliers",
                new ResultQuery(T + 5, T + 12, ResultQuery.Rows.CHANGES, Long.MAX_VALUE, 1, List.of(), false));
        assertThat(changes.getFirst().get("rows")).hasSize(HOMES);
        assertThat(changes.subList(1, changes.size()))
                .hasSize(7)
                .allMatch(result ->
                        result.get("rows").isEmpty() && result.get("removed").isEmpty());
    }

    @Test
    void sharesAreDisjointAndWholeAndKeepTheirKeysAcrossASplit() {
        StreamRoute route = start("manual", "1h");
        replay(route, T, 5);
        apply(STREAM.formatted("manual", 7));
        simulation.runFor(8_000);
        replay(simulation.await(cluster.gateway(0).route("readings")), T + 5, 8);
        advanceTo(T + 15);
        assertThat(partitions("current")).isEqualTo(7);
        for (ResultQuery.Rows rows : List.of(ResultQuery.Rows.ALL, ResultQuery.Rows.CHANGES)) {
            List<JsonNode> whole = readShare(rows, HashRange.ALL);
            for (int index = 0; index < 3; index++) {
                HashRange share = HashRange.ALL.part(index, 3);
                List<JsonNode> expected = whole.stream().map(JsonNode::deepCopy).toList();
                expected.forEach(result -> ((ArrayNode) result.get("rows"))
                        .removeIf(
                                row -> !share.contains(Routing.hashOf(row.get(0).asString()))));
                assertThat(expected.getFirst().get("rows")).isNotEmpty();
                assertThat(readShare(rows, share)).hasSize(12).isEqualTo(expected);
            }
        }
    }

    private List<JsonNode> readShare(ResultQuery.Rows rows, HashRange share) {
        return Results.read(
                cluster,
                1,
                "outliers",
                new ResultQuery(T + 1, T + 12, rows, Long.MAX_VALUE, 1, List.of(), false, share));
    }

    @Test
    void identityAndTheRateLimitHoldOnBothSidesOfTheFence() {
        StreamRoute before = start("manual", "1h");
        replay(before, T, 10);
        apply(STREAM.formatted("manual", 9));
        simulation.runFor(8_000);
        StreamRoute after = simulation.await(cluster.gateway(1).route("readings"));
        assertThat(after.partitionCount()).isEqualTo(9);
        replay(after, T + 10, 1);
        for (StreamRoute route : List.of(before, after)) {
            for (long second : List.of(T + 3, T + 9, T + 10)) {
                assertThat(send(route, second, 0, 0).count(Verdict.DUPLICATE)).isEqualTo(2 * HOMES);
                assertThat(send(route, second, 0, 1).count(Verdict.CONFLICT)).isEqualTo(2 * HOMES);
            }
            assertThat(send(route, T + 3, 2, 0).count(Verdict.LATE)).isEqualTo(2 * HOMES);
        }
        for (long second : List.of(T + 9, T + 10)) {
            Verdicts verdicts = send(after, second, 2, 0);
            assertThat(verdicts.count(Verdict.SAVED)).isBetween(0, 100 - 2 * HOMES);
            assertThat(verdicts.count(Verdict.OVER_RATE)).isEqualTo(2 * HOMES - verdicts.count(Verdict.SAVED));
        }
        advanceTo(T + 15);
        exact(2, "outliers", T, T + 13);
    }

    @Test
    void aParentGoesOnceNothingNeedsItAndItsAddressStillWorks() {
        StreamRoute route = start("manual", "5s");
        replay(route, T, 120);
        simulation.runFor(8_000);
        apply(STREAM.formatted("manual", 5));
        simulation.runFor(8_000);
        assertThat(partitions("retired")).isEqualTo(2);
        replay(route, T + 120, 110);
        simulation.runFor(15_000);
        assertThat(partitions("retired")).isZero();
        assertThat(cluster.machine(0).disk().paths())
                .noneMatch(path -> path.matches(".*(blocks|rows|partition)-[0-9]+-[01]([/.].*)?"));
        for (int node = 0; node < 3; node++) {
            cluster.machine(node).kill();
            cluster.machine(node).disk().wipe();
            cluster.restart(node);
            cluster.awaitServing();
        }
        replay(route, T + 230, 6);
        exact(0, "outliers", T + 229, T + 234);
    }

    @Test
    void loadAloneSplitsAStreamThatHasTooFewPartitionsAndThenLeavesItBe() {
        apply(STREAM.formatted("wall", 1).replace("max_rate: 100", "") + TASK.formatted("outliers", "1h"));
        StreamRoute route = simulation.await(cluster.gateway(0).route("readings"));
        homes = 2_500;
        sendLive(route, 75);
        assertThat(partitions("current")).isEqualTo(2);
        assertThat(cluster.status(0).decisions())
                .filteredOn(decision -> decision.action().startsWith("began to split"))
                .singleElement()
                .matches(decision -> decision.cause().contains("5000 readings/s on 3 nodes"));
        long last = simulation.nowMs() / 1000;
        exact(1, "outliers", last - 1, last);
    }

    private StreamRoute start(String clock, String retain) {
        apply(STREAM.formatted(clock, 2) + TASK.formatted("outliers", retain));
        return simulation.await(cluster.gateway(0).route("readings"));
    }

    private Applied apply(String manifest) {
        Manifest current = simulation.await(cluster.gateway(0).manifest());
        return simulation.await(cluster.gateway(0).apply(ManifestCompiler.compile(manifest, current), false));
    }

    private long partitions(String state) {
        return cluster.status(0).streams().getFirst().partitions().stream()
                .filter(partition -> partition.state().equals(state))
                .count();
    }

    private void advanceTo(long second) {
        simulation.await(cluster.gateway(0).advanceClock("readings", second * 1000));
    }

    private void replay(StreamRoute route, long from, int seconds) {
        advanceTo(from);
        for (long second = from; second < from + seconds; second++) {
            assertThat(send(route, second, 0, 0).runs()).isEmpty();
            advanceTo(second + 1);
        }
    }

    private void sendLive(StreamRoute route, int seconds) {
        for (int left = seconds; left > 0; left--) {
            simulation.runFor(1_100 - simulation.nowMs() % 1000);
            assertThat(send(route, simulation.nowMs() / 1000, 0, 0).runs()).isEmpty();
        }
    }

    /** Sends two plugs of every home. A reading's load follows from its identity, plus an offset. */
    private Verdicts send(StreamRoute route, long second, long firstPlug, long offset) {
        ReadingBatch batch = new ReadingBatch(route.schema(), 2 * homes);
        List<Reading> readings = new ArrayList<>();
        for (int row = 0; row < 2 * homes; row++) {
            long plug = firstPlug + row % 2;
            long load = Routing.hashOf(second * 1000 + row) % 1000 + offset;
            readings.add(Reading.of(row / 2, plug, second * 1000, load));
            batch.addRow();
            batch.longs(0)[row] = second * 1000;
            batch.strings(1)[row] = String.valueOf(row / 2);
            batch.longs(2)[row] = plug;
            batch.longs(3)[row] = load;
        }
        Verdicts.Builder builder = new Verdicts.Builder();
        for (ReadingBatch.Part part : route.split(batch)) {
            builder.scatter(
                    simulation.await(cluster.gateway(0)
                            .ingest(
                                    route.id(),
                                    part.partition(),
                                    part.readings().encode())),
                    part.sourceRows());
        }
        Verdicts verdicts = builder.build(batch.size());
        IntStream.range(0, batch.size())
                .filter(row -> verdicts.of(row) == Verdict.SAVED)
                .forEach(row -> model.save(readings.get(row)));
        return verdicts;
    }

    private List<JsonNode> exact(int node, String task, long from, long until) {
        List<JsonNode> results = Results.read(
                cluster,
                node,
                task,
                new ResultQuery(from, until, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false));
        assertThat(results).hasSize((int) (until - from + 1));
        for (JsonNode result : results) {
            long windowEnd = result.get("window_end").asLong();
            Window window = model.window(windowEnd, WINDOW_SECONDS);
            assertThat(result.get("slide_readings").asLong())
                    .isEqualTo(model.window(windowEnd, 1).count());
            Map<Object, Window.OutlierRow> rows = new HashMap<>();
            result.get("rows")
                    .forEach(row -> rows.put(
                            Long.valueOf(row.get(0).asString()),
                            new Window.OutlierRow(
                                    row.get(1).asLong(), row.get(2).asLong())));
            assertThat(result.get("rows")).hasSize(rows.size());
            assertThat(rows)
                    .as("rows at %d", windowEnd)
                    .isEqualTo(window.outliers(window.median().orElse(0)));
        }
        return results;
    }
}
