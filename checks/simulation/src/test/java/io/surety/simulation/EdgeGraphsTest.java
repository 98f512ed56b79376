package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.reference.QueryModel;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * The shapes that {@link RandomGraph} does not draw, over random readings and against the reference: huge batches, the ends of
 * BIGINT, rows with no readings, keys of two types, and filters that print alike. It takes the seeds of surety.graphs.
 */
class EdgeGraphsTest {
    private static final long T = 1_700_000_000;
    private static final int SECONDS = 12;
    private static final String WINDOW = "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)";
    private static final String HELD =
            "SELECT window_end, home, plug, INTEGRAL(MOD(a, 9), INTERVAL '3' SECOND) AS j, COUNT(*) AS n FROM " + WINDOW
                    + " GROUP BY window_end, home, plug";

    private Grid grid;
    private SplittableRandom random;

    static LongStream seeds() {
        return RandomGraphsTest.seeds();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aMeanOfMoreReadingsThanABatchHolds(long seed) {
        start(seed);
        add("t", "SELECT plug, AVG(a) AS d FROM " + WINDOW + " GROUP BY window_end, plug");
        long large = (seed % 2 == 0 ? Long.MAX_VALUE : -Long.MAX_VALUE) / 131_073;
        for (long ms = 0; ms < 1_000; ms += 100) {
            List<Map<String, Object>> rows = new ArrayList<>();
            for (long row = 0; row < 14_000; row++) {
                rows.add(Map.of(
                        "ts",
                        T * 1000 + ms + row % 100,
                        "home",
                        row / 100,
                        "plug",
                        0L,
                        "a",
                        random.nextInt(1_000) == 0 ? edge() : large + random.nextInt(9)));
            }
            grid.send("readings", rows);
        }
        seal();

        check(
                "t",
                readings(1)
                        .groupBy(
                                List.of("plug"),
                                group -> Map.of(
                                        "d",
                                        valuesOf(group)
                                                .mapToObj(BigDecimal::valueOf)
                                                .reduce(BigDecimal.ZERO, BigDecimal::add)
                                                .divide(BigDecimal.valueOf(group.size()), MathContext.DECIMAL128)
                                                .doubleValue())));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void rowsThatAnUnreadIntegralKeeps(long seed) {
        start(seed);
        add("homes_held", "SELECT home, COUNT(*) AS a FROM (" + HELD + ") GROUP BY window_end, home");
        add("all_held", "SELECT COUNT(*) AS a FROM (" + HELD + ") GROUP BY window_end");
        sendSparsely();

        QueryModel held = readings(4).groupBy(List.of("home", "plug"), _ -> Map.of());
        check("homes_held", held.groupBy(List.of("home"), group -> Map.of("a", (long) group.size())));
        check("all_held", held.groupBy(List.of(), group -> Map.of("a", (long) group.size())));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aDivisionByACountOfZeroFailsItsReadersToo(long seed) {
        start(seed);
        add("t", "SELECT home, plug, j, CAST(j AS DOUBLE) / n AS d FROM (" + HELD + ")");
        add("bill", "SELECT SUM(j) AS a FROM t GROUP BY window_end");
        sendSparsely();

        assertThatThrownBy(() -> grid.results("bill", T + 1, T + SECONDS)).hasStackTraceContaining("division by zero");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aJoinedKeyKeepsItsType(long seed) {
        start(seed);
        add(
                "t",
                "SELECT x.home, h.home / 2 * 2 AS a FROM (SELECT window_end, home, CAST(home AS DECIMAL(5, 0)) AS k FROM "
                        + WINDOW
                        + " GROUP BY window_end, home) AS x JOIN homes FOR SYSTEM_TIME AS OF x.window_end AS h ON k = h.home");
        add(
                "shared",
                "SELECT home, COUNT(*) AS a FROM (SELECT window_end, CAST(home AS DECIMAL(5, 0)) AS home FROM " + WINDOW
                        + " GROUP BY window_end, home) AS x JOIN homes FOR SYSTEM_TIME AS OF x.window_end USING (home) GROUP BY window_end, home");
        sendSparsely();

        check(
                "t",
                readings(1)
                        .groupBy(
                                List.of("home"),
                                group -> Map.of("a", (Long) group.getFirst().get("home") / 2 * 2)));
        check("shared", readings(1).groupBy(List.of("home"), _ -> Map.of("a", 1L)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void filtersThatPrintAlikeShareNoIndex(long seed) {
        start(seed);
        String hop = "HOP(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND)";
        String sql =
                "SELECT feeder FROM (SELECT window_end, feeder, MEDIAN(a) AS own FROM $H WHERE feeder NOT IN ($F) GROUP BY window_end, feeder) JOIN (SELECT window_end, MEDIAN(a) AS m FROM $H GROUP BY window_end) USING (window_end) WHERE own > m"
                        .replace("$H", hop);
        add("one", sql.replace("$F", "'f1, f2', 'f3'"));
        add("other", sql.replace("$F", "'f1', 'f2', 'f3'"));
        List<Map<String, Object>> rows = new ArrayList<>();
        for (long slot = 0; slot < 100 * SECONDS; slot++) {
            rows.add(Map.of("ts", T * 1000 + slot * 10, "feeder", "f" + slot % 7, "a", slot + random.nextInt(2_000)));
        }
        grid.send("meters", rows);
        seal();

        QueryModel window = QueryModel.hop(rows, 1, 60);
        QueryModel above = window.groupBy(List.of("feeder"), group -> Map.of("own", medianOf(group)))
                .join(
                        window.groupBy(List.of(), group -> Map.of("m", medianOf(group))),
                        List.of(),
                        false,
                        row -> (Long) row.get("own") > (Long) row.get("m"));
        Map.of("one", List.of("f3"), "other", List.of("f1", "f2", "f3"))
                .forEach((task, leftOut) -> check(
                        task, above.then(all -> all.filter(row -> !leftOut.contains((String) row.get("feeder"))))));
    }

    private static long medianOf(List<Map<String, Object>> group) {
        return valuesOf(group).sorted().toArray()[(group.size() - 1) / 2];
    }

    /** As 33647a59 planned them. */
    @Test
    void storedPlansFailAloudOnlyIfTheyAreWrong() {
        start(1);
        Manifest stored = Json.MAPPER.readValue(Path.of("src/test/plans/0.3.0.json"), Manifest.class);
        grid.simulation.await(grid.cluster.gateway(0).apply(stored, false));
        sendSparsely();

        Map.of("unread", "INTEGRAL", "of_unread", "INTEGRAL", "halves", "divides", "alert", "differs in case")
                .forEach((task, fault) -> assertThatThrownBy(() -> grid.results(task, T + 1, T + 1))
                        .as(task)
                        .hasStackTraceContaining(fault));
        for (String sound : List.of("held", "undivided", "other_alert")) {
            assertThat(grid.results(sound, T + 1, T + SECONDS)).as(sound).hasSize(SECONDS);
        }
    }

    private void start(long seed) {
        grid = new Grid(seed, 3);
        random = new SplittableRandom(seed);
        grid.declare("clock: manual, ahead: 1m, partitions: 1");
        moveClocks(T);
    }

    private void add(String name, String sql) {
        grid.apply("tasks: {%s: {sql: \"%s\", contract: {ceiling: 6s}}}".formatted(name, sql));
    }

    private long edge() {
        return List.of(Long.MIN_VALUE, Long.MAX_VALUE, -1L, 0L, 1L << 31, 1L << 53)
                .get(random.nextInt(6));
    }

    private void sendSparsely() {
        List<Map<String, Object>> rows = new ArrayList<>();
        for (long slot = 0; slot < 16 * SECONDS; slot += random.nextInt(1, 9)) {
            rows.add(Map.of(
                    "ts",
                    (T + slot / 16) * 1000 + random.nextInt(1, 1_000),
                    "home",
                    slot / 2 % 8,
                    "plug",
                    slot % 2,
                    "a",
                    edge()));
        }
        grid.send("readings", rows);
        grid.send(
                "homes",
                LongStream.range(0, 8)
                        .mapToObj(home -> Map.<String, Object>of("ts", T * 1000, "home", home, "fuse", 1L))
                        .toList());
        seal();
    }

    private void seal() {
        grid.run(3);
        moveClocks(T + SECONDS + Grid.LATENESS_SECONDS);
        grid.run(3);
    }

    private void moveClocks(long second) {
        List.of("readings", "meters", "homes")
                .forEach(name -> grid.simulation.await(grid.cluster.gateway(0).advanceClock(name, second * 1000)));
    }

    private QueryModel readings(long windowSeconds) {
        return QueryModel.hop(grid.streams.get("readings"), 1, windowSeconds);
    }

    private static LongStream valuesOf(List<Map<String, Object>> group) {
        return group.stream().mapToLong(row -> (Long) row.get("a"));
    }

    private void check(String task, QueryModel model) {
        List<JsonNode> results = grid.results(task, T + 1, T + SECONDS);
        assertThat(results)
                .hasSize(SECONDS)
                .anyMatch(result -> !result.get("rows").isEmpty());
        for (JsonNode result : results) {
            assertThat(Grid.rowsOf(result))
                    .as("%s at %s", task, result.get("window_end"))
                    .containsExactlyInAnyOrderElementsOf(
                            model.at(result.get("window_end").asLong()).stream()
                                    .map(row -> QueryModel.only(List.of("home", "plug", "feeder", "a", "d"), row))
                                    .toList());
        }
    }
}
