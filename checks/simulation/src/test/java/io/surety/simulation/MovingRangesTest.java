package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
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
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Boundaries follow a load that moves, and every answer stays right. -Dranges.seeds=N tries more faults. */
class MovingRangesTest {
    private static final long PAST = 1_700_000_000;
    private static final int HOMES = 12;
    private static final int PLUGS = 25;
    private static final int STAY_SECONDS = 14;
    private static final String MANIFEST = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: BIGINT}
                time: ts
                key: [home, plug]
                lateness: 6s
                max_rate: 330
                SETTINGS
            tasks:
              brief:
                sql: SELECT MEDIAN(load) AS median, MIN(load) AS low, MAX(load) AS high, COUNT(*) AS n FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '4' SECOND) GROUP BY window_end
                contract: {quality: exact, ceiling: 7s}
              long:
                sql: SELECT MEDIAN(load) AS median, MIN(load) AS low, MAX(load) AS high, COUNT(*) AS n FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '40' SECOND) GROUP BY window_end
                contract: {quality: exact, ceiling: 7s}
              early:
                sql: SELECT MEDIAN(load) AS median FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '40' SECOND) GROUP BY window_end
                contract: {quality: {rank_error: 0.02}, ceiling: 1s, fallback: {rank_error: 0.5}}
            """;

    private static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("ranges.seeds", 2));
    }

    @Test
    void boundariesFollowTheLoadAndNoResultIsLateOrDegraded() {
        Run run = new Run(1, 6, "clock: wall");
        long from = run.goLive();
        run.simulation.runFor(75_000);
        assertThat(run.moves())
                .hasSizeBetween(4, 8)
                .allMatch(move -> move.cause().contains("times the mean"));
        assertThat(run.checkExact(from, from + 65))
                .noneMatch(result -> result.at("/quality/delayed").asBoolean());
        assertThat(run.checkEarly(from + 40, from + 65))
                .noneMatch(result -> result.at("/quality/degraded").asBoolean());
    }

    @Test
    void boundariesMoveWithinFiveSlidesOfTheLoad() {
        Run run = new Run(6, 6, "clock: wall");
        run.goLive();
        run.simulation.runFor(30_000);
        int before = run.moves().size();
        run.simulation.runFor(4 * STAY_SECONDS * 1000L);
        assertThat(run.moves().stream()
                        .skip(before)
                        .map(move -> Long.parseLong(move.action().replaceAll(".* from slide ", "")) % STAY_SECONDS))
                .filteredOn(slides -> slides <= 5)
                .hasSize(4);
    }

    @Test
    void aSteadyLoadIsBalancedOnceAndThenLeftAlone() {
        Run run = new Run(2, 5, "clock: wall");
        run.moving = false;
        run.goLive();
        run.simulation.runFor(40_000);
        assertThat(run.moves()).hasSize(1);
        LongSummaryStatistics loads = run.ranges().stream()
                .map(ClusterStatus.RangeStatus::load)
                .filter(Objects::nonNull)
                .mapToLong(ClusterStatus.RangeLoad::estimatedNsPerSlide)
                .summaryStatistics();
        assertThat(loads.getCount()).isEqualTo(5);
        assertThat((double) loads.getMax()).isLessThan(1.5 * loads.getAverage());
    }

    @Test
    void fixedBoundariesStay() {
        Run run = new Run(3, 4, "value_ranges: fixed");
        run.goLive();
        run.simulation.runFor(20_000);
        assertThat(run.moves()).isEmpty();
    }

    @Test
    void threeNodesMoveNothingAndGainRangesAsTheClusterGrows() {
        Run run = new Run(4, 3, "clock: manual");
        run.replay(PAST, 30);
        assertThat(run.moves()).isEmpty();
        IntStream.range(0, 3).forEach(_ -> run.cluster.addNode());
        run.cluster.awaitServing();
        run.replay(PAST + 30, 110);
        run.checkExact(PAST, PAST + 130);
        assertThat(run.ranges().stream().filter(range -> range.load() != null)).hasSize(6);
        run.cluster.awaitServing();
    }

    @Test
    void aJumpOfYearsOverAPendingMoveLosesNothing() {
        Run run = new Run(5, 5, "clock: manual");
        long second = PAST;
        while (run.moves().size() < 2) {
            run.replay(second++, 1);
        }
        long later = PAST + 50_000_000;
        run.replay(later, 30);
        run.checkExact(PAST, second + 45);
        run.checkExact(later - 2, later + 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void faultsDuringMovesChangeNoAnswer(long seed) {
        Run run = new Run(seed, seed % 2 == 0 ? 5 : 5 + (int) (seed % 8), "clock: wall");
        long from = run.goLive();
        while (run.simulation.nowMs() < (from + 70) * 1000) {
            run.fault();
        }
        run.simulation.runFor(15_000);
        assertThat(run.moves()).hasSizeGreaterThan(1);
        run.checkExact(from, from + 70);
        run.checkEarly(from, from + 70);
    }

    /** A cluster, with readings of which most lie in one power of two that moves. The last node has no faults. */
    private static final class Run {
        final SimulatedCluster cluster;
        final Simulation simulation;
        final StreamModel model = new StreamModel(6_000);
        final Gateway gateway;
        boolean moving = true;

        Run(long seed, int nodes, String setting) {
            cluster = new SimulatedCluster(seed, nodes);
            simulation = cluster.simulation();
            gateway = cluster.gateway(nodes - 1);
            Manifest manifest =
                    ManifestCompiler.compile(MANIFEST.replace("SETTINGS", setting), new Manifest(List.of(), List.of()));
            simulation.await(gateway.apply(manifest, false));
        }

        long goLive() {
            StreamRoute route = simulation.await(gateway.route("readings"));
            simulation.runFor(1_200 - simulation.nowMs() % 1000);
            sendEverySecond(route);
            return simulation.nowMs() / 1000 + 1;
        }

        void replay(long from, int seconds) {
            for (long second = from; second < from + seconds; second++) {
                simulation.await(gateway.advanceClock("readings", second * 1000));
                sendSecond(simulation.await(gateway.route("readings")), second);
                simulation.runFor(300);
            }
        }

        void fault() {
            RandomGenerator random = simulation.random();
            int node = random.nextInt(cluster.size() - 1);
            long lastsMs = random.nextLong(500, 9_000);
            String address = cluster.machine(node).address();
            switch (random.nextInt(5)) {
                case 0 -> cluster.machine(node).pause(lastsMs);
                case 1 -> cluster.machine(node).powerLoss();
                case 2 -> {
                    cluster.machine(node).kill();
                    cluster.machine(node).disk().wipe();
                }
                case 3 -> simulation.network().isolate(address);
                // It still reaches partitions, but its boundaries go stale.
                default ->
                    IntStream.range(0, 3)
                            .filter(other -> other != node)
                            .forEach(other -> simulation
                                    .network()
                                    .cut(cluster.machine(other).address(), address));
            }
            simulation.runFor(lastsMs);
            simulation.network().healAll();
            if (!cluster.machine(node).isUp()) {
                simulation.requireNoHalt();
                cluster.restart(node);
            }
            simulation.runFor(1_000);
            cluster.awaitServing();
        }

        List<ClusterStatus.Decision> moves() {
            return simulation.await(gateway.status()).decisions().stream()
                    .filter(decision -> decision.action().contains("boundaries"))
                    .toList();
        }

        List<ClusterStatus.RangeStatus> ranges() {
            return simulation.await(gateway.status()).streams().getFirst().valueRanges();
        }

        List<JsonNode> checkExact(long from, long until) {
            List<JsonNode> results = new ArrayList<>();
            for (String task : List.of("brief", "long")) {
                for (JsonNode result : read(task, from, until)) {
                    Window window = model.window(result.get("window_end").asLong(), task.equals("brief") ? 4 : 40);
                    JsonNode globals = result.get("globals");
                    String where = "seed " + simulation.seed() + ": " + result;
                    assertThat(globals.get("n").asLong()).as(where).isEqualTo(window.count());
                    if (window.count() > 0) {
                        LongSummaryStatistics values = window.readings().stream()
                                .mapToLong(Reading::value)
                                .summaryStatistics();
                        assertThat(List.of("low", "median", "high").stream()
                                        .map(name -> globals.get(name).asLong()))
                                .as(where)
                                .containsExactly(
                                        values.getMin(), window.median().orElseThrow(), values.getMax());
                    }
                    results.add(result);
                }
            }
            return results;
        }

        List<JsonNode> checkEarly(long from, long until) {
            List<JsonNode> results = read("early", from, until);
            for (JsonNode result : results) {
                Window window = model.window(result.get("window_end").asLong(), 40);
                if (window.count() > 0) {
                    assertThat(window.rankError(
                                    0.5, result.at("/globals/median").asLong()))
                            .as("seed %d: %s", simulation.seed(), result)
                            .isLessThanOrEqualTo(
                                    result.at("/quality/rank_error").asDouble());
                }
            }
            return results;
        }

        private List<JsonNode> read(String task, long from, long until) {
            simulation.requireNoHalt();
            List<JsonNode> results = Results.read(
                    cluster,
                    0,
                    task,
                    new ResultQuery(from, until, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false));
            assertThat(results).hasSize((int) (until - from + 1));
            return results;
        }

        private void sendEverySecond(StreamRoute route) {
            sendSecond(route, simulation.nowMs() / 1000);
            simulation.schedule(1_000, () -> sendEverySecond(route));
        }

        private void sendSecond(StreamRoute route, long second) {
            for (long home = 0; home < HOMES; home++) {
                ReadingBatch batch = new ReadingBatch(route.schema(), PLUGS);
                List<Reading> readings = new ArrayList<>();
                for (long plug = 0; plug < PLUGS; plug++) {
                    Reading reading = Reading.of(home, plug, second * 1000, valueAt(second));
                    readings.add(reading);
                    int row = batch.addRow();
                    long[] cells = {reading.timeMs(), home, plug, reading.value()};
                    IntStream.range(0, cells.length).forEach(column -> batch.longs(column)[row] = cells[column]);
                }
                send(route, batch, readings);
            }
        }

        /** The rest are ties, extremes and values of every size, which several owners come to share. */
        private long valueAt(long second) {
            RandomGenerator random = simulation.random();
            int bits = moving ? 7 + (int) (second / STAY_SECONDS * 5 % 8) * 4 : 20;
            return switch (random.nextInt(30)) {
                case 0 -> random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
                case 1, 2, 3 -> 1L << 21;
                case 4, 5, 6, 7, 8 -> random.nextLong(1L << random.nextInt(40));
                default -> random.nextLong(1L << bits, 2L << bits);
            };
        }

        private void send(StreamRoute route, ReadingBatch batch, List<Reading> readings) {
            var _ = gateway.ingest(route.id(), route.split(batch).getFirst().partition(), batch.encode())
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
    }
}
