package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Applied;
import io.surety.api.Gateway;
import io.surety.api.NodeAddress;
import io.surety.api.ResultQuery;
import io.surety.api.ResultsGoneException;
import io.surety.api.Subscription;
import io.surety.platform.sim.NetworkConditions;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SentBackException;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.reference.Reading;
import io.surety.reference.StreamModel;
import io.surety.reference.Window;
import io.surety.sql.ManifestCompiler;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a cluster does for its users, one step at a time, under a manual clock unless a test goes live. */
class ClusterTest {
    private static final long T = 1_700_000_000;
    private static final String STREAM = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: BIGINT}
                time: ts
                key: [home, plug]
                lateness: 2s
                remember: 10s
                clock: manual
            """;

    private final SimulatedCluster cluster = new SimulatedCluster(11, 3);
    private final Simulation simulation = cluster.simulation();
    private final StreamModel model = new StreamModel(2_000);

    @Test
    void resultsAreExactOnEveryNodeWhileTheWindowSlides() {
        start();
        replay(T, 40);
        for (int node = 0; node < 3; node++) {
            assertExact(results(node, "outliers", 0, T + 38), T - 1, T + 38, 10);
        }
    }

    @Test
    void subscribersWhoShareLinesGetWhatTheyWouldAlone() {
        start();
        replay(T, 80);
        for (ResultQuery.Rows rows : List.of(ResultQuery.Rows.CHANGES, ResultQuery.Rows.ALL)) {
            List<ResultQuery> queries = IntStream.range(0, 12)
                    .mapToObj(index ->
                            new ResultQuery(T + index / 2 * 20L, T + 120, rows, Long.MAX_VALUE, 1, List.of(), false))
                    .toList();
            List<Subscription> together = queries.stream()
                    .map(query -> simulation.await(cluster.gateway(1).subscribe("outliers", query)))
                    .toList();
            List<StringBuilder> received =
                    together.stream().map(_ -> new StringBuilder()).toList();
            for (int index = 0; index < together.size(); index++) {
                // Every third is slow, and falls behind the lines that are kept.
                follow(together.get(index), received.get(index), index % 3 == 0 ? 3_000 : 0);
            }
            if (rows == ResultQuery.Rows.CHANGES) {
                replay(T + 80, 45);
            }
            simulation.runFor(30_000);
            for (int index = 0; index < queries.size(); index++) {
                List<JsonNode> alone = Results.read(cluster, 2, "outliers", queries.get(index));
                assertThat(received.get(index)
                                .toString()
                                .lines()
                                .map(line -> unordered(Json.MAPPER.readTree(line)))
                                .toList())
                        .isEqualTo(alone.stream().map(ClusterTest::unordered).toList());
            }
        }
    }

    @Test
    void aSendThatIsHeldUpDoesNotCountAfterItsResendWasRefusedAsFuture() {
        start();
        replay(T, 1);
        StreamRoute route = simulation.await(cluster.gateway(0).route("readings"));
        ReadingBatch batch = new ReadingBatch(route.schema(), 1);
        batch.longs(0)[batch.addRow()] = (T + 20) * 1000;
        int partition = route.split(batch).getFirst().partition();
        String leader = cluster.status(0)
                .streams()
                .getFirst()
                .partitions()
                .get(partition)
                .leader();
        Gateway gateway = cluster.gateway(cluster.id(0).equals(leader) ? 1 : 0);
        simulation.runFor(100);

        simulation.network().setConditions(new NetworkConditions(2_500_000, 2_500_000, 0, 0, 1));
        var _ = gateway.ingest(route.id(), partition, batch.encode());
        simulation.runFor(1);
        simulation.network().setConditions(NetworkConditions.HEALTHY);
        assertThat(simulation
                        .await(gateway.ingest(route.id(), partition, batch.encode()))
                        .of(0))
                .isEqualTo(Verdict.FUTURE);
        simulation.await(gateway.advanceClock("readings", (T + 15) * 1000));
        simulation.runFor(30_000);

        assertThatThrownBy(() -> simulation.await(gateway.ingest(route.id(), partition, batch.encode())))
                .isInstanceOf(SentBackException.class);
        assertThat(simulation
                        .await(gateway.ingest(route.id(), partition, batch.encode()))
                        .of(0))
                .isEqualTo(Verdict.SAVED);
    }

    @ParameterizedTest
    @ValueSource(ints = {800, 5_000})
    void aSendThatWaitedAtAPausedNodeDoesNotCountAfterItsResendWasRefusedAsFuture(int pauseMs) {
        start();
        replay(T, 1);
        StreamRoute route = simulation.await(cluster.gateway(0).route("readings"));
        ReadingBatch batch = new ReadingBatch(route.schema(), 1);
        batch.longs(0)[batch.addRow()] = (T + 20) * 1000;
        int partition = route.split(batch).getFirst().partition();
        Function<Integer, CompletableFuture<Verdicts>> sendTo =
                node -> cluster.gateway(node).ingest(route.id(), partition, batch.encode());

        long wakesAtMs = simulation.nowMs() + pauseMs;
        cluster.machine(2).pause(pauseMs);
        simulation.runFor(400);
        assertThat(simulation.await(sendTo.apply(0)).of(0)).isEqualTo(Verdict.FUTURE);
        var _ = cluster.gateway(0).advanceClock("readings", (T + 15) * 1000);
        // The first send was in the node's socket, and is parsed once the node has caught up with the clock.
        simulation.runFor(wakesAtMs + 600 - simulation.nowMs());
        var _ = sendTo.apply(2);
        simulation.runFor(30_000);

        assertThatThrownBy(() -> simulation.await(sendTo.apply(2))).isInstanceOf(SentBackException.class);
        assertThat(simulation.await(sendTo.apply(2)).of(0)).isEqualTo(Verdict.SAVED);
    }

    @Test
    void aJumpOfYearsYieldsEverySlideAndIsCheapToSkip() {
        start();
        replay(T, 5);
        long later = T + 100_000_000;
        replay(later, 5);
        assertExact(results(1, "outliers", T + 50_000_000, T + 50_000_002), T + 50_000_000, T + 50_000_002, 10);
        List<JsonNode> full = Results.read(
                cluster,
                2,
                "outliers",
                new ResultQuery(0L, later + 3, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), true));
        assertThat(full).hasSize(14 + 3);
    }

    @Test
    void powerLossOnEveryNodeChangesNoResult() {
        start();
        replay(T, 20);
        List<JsonNode> before = results(0, "outliers", 0, T + 18);
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).powerLoss());
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.awaitServing();
        assertThat(results(1, "outliers", 0, T + 18)).isEqualTo(before);
        replay(T + 20, 10);
        assertExact(results(2, "outliers", 0, T + 28), T - 1, T + 28, 10);
    }

    @Test
    void everyDiskCanBeEmptiedInTurn() {
        start();
        for (int node = 0; node < 3; node++) {
            replay(T + 10L * node, 10);
            cluster.machine(node).kill();
            cluster.machine(node).disk().wipe();
            cluster.restart(node);
            cluster.awaitServing();
        }
        assertExact(results(0, "outliers", 0, T + 28), T - 1, T + 28, 10);
    }

    @Test
    void theCopiesOfARemovedNodeAreRebuiltOnANewOne() {
        start();
        replay(T, 15);
        cluster.machine(2).kill();
        simulation.runFor(2_000);
        simulation.await(cluster.gateway(0).removeNode(cluster.id(2)));
        int added = cluster.addNode();
        simulation.runFor(15_000);
        cluster.awaitServing();
        assertThat(cluster.status(added).missingReplicas()).isEmpty();
        cluster.machine(1).kill();
        replay(T + 15, 10);
        assertExact(results(added, "outliers", 0, T + 23), T - 1, T + 23, 10);
    }

    @Test
    void aTaskAddedLaterStartsAtItsFirstWholeWindow() {
        start();
        replay(T, 150);
        simulation.runFor(10_000);
        long first = apply(task("longer", 100, "1h")).tasks().getFirst().fromSlide();
        assertThat(first).isBetween(T + 150, T + 248);
        assertThat(cluster.status(0).tasks())
                .anyMatch(task -> task.name().equals("longer") && task.state().equals("warming_up"));
        replay(T + 150, 110);
        assertExact(results(1, "longer", 0, T + 255), first, T + 255, 100);
    }

    @Test
    void resultsPastRetentionAreGone() {
        apply(STREAM + task("brief", 10, "5s"));
        replay(T, 30);
        assertThat(results(0, "brief", 0, T + 28)).hasSize(30);
        simulation.runFor(12_000);
        assertThatThrownBy(() -> results(0, "brief", 0, T + 28))
                .isInstanceOfSatisfying(
                        ResultsGoneException.class,
                        gone -> assertThat(gone.oldest()).isEqualTo(T + 23));
        assertExact(results(1, "brief", T + 23, T + 28), T + 23, T + 28, 10);
    }

    @Test
    void aBackfilledStreamGoesLiveAndClosesIdleSlidesOnTime() {
        start();
        replay(T, 5);
        apply(STREAM.replace("manual", "wall"));
        long soon = simulation.nowMs() / 1000 + 3;
        assertThat(results(2, "outliers", soon, soon + 5)).hasSize(6).allSatisfy(result -> {
            assertThat(result.at("/quality/delayed").asBoolean()).isFalse();
            assertThat(result.get("decided_at").asDouble()
                            - result.get("window_end").asLong())
                    .isBetween(2.0, 2.1);
        });
        assertRefused(ErrorCode.CONFLICT, () -> apply(STREAM));
    }

    @Test
    void onlyContractsCanChangeAndOnlyUnreadStreamsCanGo() {
        start();
        assertThat(apply(STREAM + task("outliers", 10, "1h")).tasks().getFirst().action())
                .isEqualTo("unchanged");
        assertThat(apply(task("outliers", 10, "2h")).tasks().getFirst().action())
                .isEqualTo("updated");
        assertRefused(ErrorCode.CONFLICT, () -> apply(task("outliers", 11, "1h")));
        assertRefused(
                ErrorCode.CONFLICT, () -> simulation.await(cluster.gateway(1).deleteStream("readings")));
        replay(T, 5);
        simulation.await(cluster.gateway(1).deleteTask("outliers"));
        simulation.await(cluster.gateway(2).deleteStream("readings"));
        assertRefused(
                ErrorCode.NOT_FOUND, () -> simulation.await(cluster.gateway(0).route("readings")));
        simulation.runFor(5_000);
        simulation.requireNoHalt();
        assertThat(cluster.machine(0).disk().paths()).noneMatch(path -> path.startsWith("feeds/"));
    }

    @Test
    void aClusterIsFormedOnlyOnce() {
        List<NodeAddress> nodes = IntStream.range(0, 3)
                .mapToObj(node -> cluster.status(node).node())
                .toList();
        cluster.machine(0).kill();
        cluster.machine(0).disk().wipe();
        cluster.restart(0);
        assertRefused(
                ErrorCode.CONFLICT, () -> simulation.await(cluster.gateway(0).form(nodes, false)));
        cluster.awaitServing();
        assertThat(cluster.status(0).cluster()).isEqualTo(cluster.status(1).cluster());
    }

    private void follow(Subscription subscription, StringBuilder received, long pauseMs) {
        var _ = subscription.next().thenAccept(lines -> {
            received.append(new String(lines, StandardCharsets.UTF_8));
            if (lines.length > 0) {
                simulation.schedule(pauseMs, () -> follow(subscription, received, pauseMs));
            }
        });
    }

    private static List<Object> unordered(JsonNode result) {
        return List.of(
                result.get("window_end"),
                result.get("globals"),
                Set.copyOf(result.get("rows").values()),
                Set.copyOf(result.path("removed").values()));
    }

    private static String task(String name, int seconds, String retain) {
        String window =
                "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '" + seconds + "' SECOND(3))";
        return """
                tasks:
                  %s:
                    sql: |
                      WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS m FROM %s GROUP BY window_end, home, plug),
                           fleet AS (SELECT window_end, MEDIAN(load) AS fleet FROM %s GROUP BY window_end)
                      SELECT home, COUNT(*) FILTER (WHERE m > fleet) AS above, COUNT(*) AS plugs
                      FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home
                    retain: %s
                    contract: {quality: exact, ceiling: 3s}
                """.formatted(name, window, window, retain);
    }

    private void start() {
        apply(STREAM + task("outliers", 10, "1h"));
    }

    private Applied apply(String manifest) {
        Manifest current = simulation.await(cluster.gateway(0).manifest());
        return simulation.await(cluster.gateway(0).apply(ManifestCompiler.compile(manifest, current), false));
    }

    /** Sends some seconds of readings, and leaves the clock at their end. */
    private void replay(long from, int seconds) {
        Gateway gateway = cluster.gateway(0);
        simulation.await(gateway.advanceClock("readings", from * 1000));
        StreamRoute route = simulation.await(gateway.route("readings"));
        for (long second = from; second < from + seconds; second++) {
            for (long home = 0; home < 12; home++) {
                ReadingBatch batch = new ReadingBatch(route.schema(), 3);
                for (long plug = 0; plug < 3; plug++) {
                    Reading reading = Reading.of(
                            home,
                            plug,
                            second * 1000,
                            simulation.random().nextLong(-5, 5)
                                    << simulation.random().nextInt(30));
                    int row = batch.addRow();
                    long[] cells = {reading.timeMs(), home, plug, reading.value()};
                    IntStream.range(0, cells.length).forEach(column -> batch.longs(column)[row] = cells[column]);
                    model.save(reading);
                }
                Verdicts verdicts = simulation.await(
                        gateway.ingest(route.id(), route.split(batch).getFirst().partition(), batch.encode()));
                assertThat(verdicts.count(Verdict.SAVED)).isEqualTo(3);
            }
            simulation.await(gateway.advanceClock("readings", (second + 1) * 1000));
        }
    }

    private List<JsonNode> results(int node, String task, long from, long until) {
        return Results.read(
                cluster,
                node,
                task,
                new ResultQuery(from, until, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false));
    }

    private void assertExact(List<JsonNode> results, long first, long last, int seconds) {
        assertThat(results.stream()
                        .map(result -> result.get("window_end").asLong())
                        .toList())
                .isEqualTo(LongStream.rangeClosed(first, last).boxed().toList());
        for (JsonNode result : results) {
            long windowEnd = result.get("window_end").asLong();
            Window window = model.window(windowEnd, seconds);
            JsonNode fleet = result.at("/globals/fleet");
            assertThat(fleet.isNull() ? OptionalLong.empty() : OptionalLong.of(fleet.asLong()))
                    .isEqualTo(window.median());
            assertThat(result.get("slide_readings").asLong())
                    .isEqualTo(model.window(windowEnd, 1).count());
            Map<Object, Window.OutlierRow> rows = new HashMap<>();
            result.get("rows")
                    .forEach(row -> rows.put(
                            row.get(0).asLong(),
                            new Window.OutlierRow(
                                    row.get(1).asLong(), row.get(2).asLong())));
            assertThat(rows)
                    .as("rows at %d", windowEnd)
                    .isEqualTo(window.outliers(window.median().orElse(0)));
        }
    }

    private static void assertRefused(ErrorCode code, Runnable request) {
        assertThatThrownBy(request::run)
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(code));
    }
}
