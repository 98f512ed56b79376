package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.reference.QueryModel;
import io.surety.reference.Reading;
import io.surety.reference.Series;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** ARG_MIN, ARG_MAX, INCREASE and INTEGRAL on a cluster, against the reference. Set surety.energy to FIRST-LAST for other seeds. */
class EnergyTest {
    private static final long RISE_MS = 25_000;
    /** Longer than the minute of readings that is kept beyond any task's need. */
    private static final long HOLD_MS = 95_500;

    private static final String BY_PLUG = """
            SELECT window_end, home, plug, ARG_MIN($X, ts) AS earliest, ARG_MAX($X, ts) AS a, \
            INCREASE($X, INTERVAL '25' SECOND) AS rise, CAST(1000 * INTEGRAL($X, INTERVAL '95.5' SECOND) AS BIGINT) AS area \
            FROM $FROM GROUP BY window_end, plug, home""";
    private static final String HOP = "HOP(TABLE counters, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '9' SECOND)";
    private static final String TUMBLE = "TUMBLE(TABLE counters, DESCRIPTOR(ts), INTERVAL '5' SECOND)";

    private final List<Map<String, Object>> saved = new ArrayList<>();
    private final Map<String, LongFunction<List<Map<String, Object>>>> truths = new LinkedHashMap<>();
    private final long[] counters = new long[24];
    private Grid grid;
    private Random random;

    static LongStream seeds() {
        String[] range = System.getProperty("surety.energy", "1-2").split("-", -1);
        return LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1]));
    }

    /** The later tasks begin once the floor has moved, and read further back than the first. */
    @ParameterizedTest
    @MethodSource("seeds")
    void liveThroughFaultsAndASplit(long seed) {
        start(seed, "clock: wall, partitions: 2");
        apply("short", "SELECT home, COUNT(*) AS n FROM " + HOP + " GROUP BY window_end, home", "");
        grid.goLive();
        goLive();
        grid.run(90);
        addTasks();
        int splitAt = random.nextInt(3, 7);
        for (int round = 0; round < 8; round++) {
            if (round == splitAt) {
                declare("clock: wall, partitions: 4");
            }
            grid.run(3);
            grid.upset(random.nextInt(grid.cluster.size()), round % 4, random.nextInt(8));
        }
        grid.run(80);
        check(grid.simulation.nowMs() / 1000 - 8);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void underAManualClockThatJumpsAndThroughARestore(long seed) {
        start(-seed, "clock: manual, ahead: 1m");
        addTasks();
        long nowMs = 1_700_000_000_000L;
        moveClocks(nowMs);
        for (long jumpMs : List.of(200_000L, 30_000L, 13_000L, 60_000L)) {
            for (int second = 0; second < 12; second++) {
                grid.sendAt(nowMs + second * 1_000L);
                sendAt(nowMs + second * 1_000L);
            }
            grid.run(3);
            if (jumpMs == 13_000) {
                grid.restore(0);
            }
            nowMs += jumpMs;
            moveClocks(nowMs);
        }
        check(nowMs / 1000 - Grid.LATENESS_SECONDS);
    }

    @Test
    void silentHomesAreWithheldAndThenCountInFull() {
        start(1, "clock: wall");
        grid.apply("""
                streams:
                  readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT}, key: [home, plug], time: ts,
                    lateness: 3s, remember: 20s, outage: {below: 0.95, lateness: 5m, keys: silent}}
                """);
        apply("early", byPlug("a", HOP.replace("counters", "readings")), ", fallback: {min_coverage: 0.5}");
        grid.steady = true;
        grid.goLive();
        grid.run(40);
        grid.silent = home -> home < 4;
        grid.run(15);
        grid.upset(1, 1, 3);
        grid.silent = home -> home < 2;
        grid.run(15);
        grid.silent = _ -> false;
        grid.run(50);

        List<JsonNode> results = grid.results("early", ResultQuery.FIRST, grid.simulation.nowMs() / 1000 - 8);
        assertThat(results).anyMatch(result -> result.get("rows").size() == 40);
        for (JsonNode result : results) {
            var truth = truth(
                    grid.streams.get("readings"),
                    EnergyTest::valueOf,
                    9,
                    result.get("window_end").asLong());
            assertThat(Grid.rowsOf(result)).as("%s", result).isSubsetOf(truth);
            assertThat(result.get("rows").size() == truth.size())
                    .as("%s", result)
                    .isEqualTo(result.at("/quality/complete").asBoolean());
        }
    }

    private void addTasks() {
        add("plugs", byPlug("a", HOP), end -> truth(saved, EnergyTest::valueOf, 9, end));
        add(
                "odd",
                byPlug("CASE WHEN MOD(a, 2) = 1 THEN a END", TUMBLE),
                end -> truth(saved, row -> valueOf(row) % 2 == 1 ? valueOf(row) : null, 5, end));
        add(
                "by_home",
                "SELECT home, SUM(area) AS area FROM (" + byPlug("a", TUMBLE) + ") GROUP BY window_end, home",
                end -> truth(saved, EnergyTest::valueOf, 5, end).stream()
                        .collect(Collectors.groupingBy(
                                row -> row.get("home"), Collectors.summingLong(row -> (Long) row.get("area"))))
                        .entrySet()
                        .stream()
                        .map(home -> Map.of("home", home.getKey(), "area", home.getValue()))
                        .toList());
        add(
                "joined",
                byPlug(
                                "CASE WHEN feeder = 'f1' THEN a ELSE 0 END",
                                HOP + " AS r LEFT JOIN homes FOR SYSTEM_TIME AS OF r.ts USING (home)")
                        .replace(", ts)", ", r.ts)"),
                end -> truth(
                        QueryModel.hop(saved, 1, 120)
                                .joinAsOf(grid.tables.get("homes"), true, _ -> true)
                                .at(end),
                        row -> "f1".equals(row.get("feeder")) ? valueOf(row) : Long.valueOf(0),
                        9,
                        end));
        String medians = "SELECT window_end, MEDIAN(a) AS m FROM " + HOP.replace("'9' SECOND", "'2' MINUTE")
                + " GROUP BY window_end, plug";
        add(
                "shuffled",
                "SELECT p.* FROM (" + byPlug("a", HOP) + ") AS p JOIN (SELECT window_end, MIN(m) AS m FROM (" + medians
                        + ") GROUP BY window_end) USING (window_end) WHERE m >= 0",
                truths.get("plugs"));
        apply("total", "SELECT SUM(a) AS a FROM " + TUMBLE + " GROUP BY window_end", "");
        QueryModel total = QueryModel.hop(saved, 5, 5)
                .groupBy(
                        List.of(),
                        rows -> Map.of(
                                "a",
                                rows.stream().mapToLong(EnergyTest::valueOf).sum()));
        add(
                "of_total",
                overRowsOf("total").replace(", home, plug", "").replace(", plug, home", ""),
                end -> truth(total.hopOverRows(1, 120).at(end), EnergyTest::valueOf, 9, end));
        Map<Long, List<Map<String, Object>>> odd = new HashMap<>();
        add("of_rows", overRowsOf("odd"), end -> {
            List<Map<String, Object>> rows = new ArrayList<>();
            for (long result = end / 5 * 5; result > end - 120; result -= 5) {
                for (Map<String, Object> row : odd.computeIfAbsent(result, truths.get("odd")::apply)) {
                    row.put("ts", result * 1000 - 1);
                    rows.add(row);
                }
            }
            return truth(rows, EnergyTest::valueOf, 9, end);
        });
    }

    private static List<Map<String, Object>> truth(
            List<Map<String, Object>> readings, Function<Map<String, Object>, Long> x, long seconds, long end) {
        List<Map<String, Object>> rows = new ArrayList<>();
        readings.stream()
                .collect(Collectors.groupingBy(row -> QueryModel.only(List.of("home", "plug"), row)))
                .forEach((key, own) -> {
                    Series series = seriesOf(own, x, seconds, end);
                    Map<String, Object> row = new HashMap<>(key);
                    series.first().ifPresent(value -> row.put("earliest", value));
                    series.last().ifPresent(value -> row.put("a", value));
                    series.increase(RISE_MS).ifPresent(value -> row.put("rise", value.longValueExact()));
                    series.integral(HOLD_MS).ifPresent(value -> row.put("area", value.longValueExact()));
                    if (row.containsKey("area")
                            || seriesOf(own, _ -> 0L, seconds, end).first().isPresent()) {
                        rows.add(row);
                    }
                });
        return rows;
    }

    private static Series seriesOf(
            List<Map<String, Object>> rows, Function<Map<String, Object>, Long> x, long seconds, long end) {
        return new Series(
                rows.stream()
                        .filter(row -> x.apply(row) != null)
                        .map(row -> new Reading(
                                List.of(), (Long) row.get("ts"), (Long) row.getOrDefault("seq", 0L), x.apply(row)))
                        .toList(),
                (end - seconds) * 1000,
                end * 1000);
    }

    private static Long valueOf(Map<String, Object> row) {
        return (Long) row.get("a");
    }

    private static String byPlug(String x, String from) {
        return BY_PLUG.replace("$X", x).replace("$FROM", from);
    }

    private static String overRowsOf(String task) {
        return byPlug("a", HOP.replace("counters", task)).replace("ts)", "window_time)");
    }

    private void start(long seed, String terms) {
        grid = new Grid(seed, 3 + Math.floorMod(seed, 3));
        random = new Random(seed);
        grid.streams.put("counters", saved);
        declare(terms);
    }

    private void declare(String terms) {
        grid.declare(terms);
        grid.apply("""
                streams:
                  counters: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, seq: BIGINT, a: BIGINT}, key: [home, plug],
                    time: ts, sequence: seq, lateness: 3s, remember: 20s, %s}
                """.formatted(terms));
    }

    private void add(String name, String sql, LongFunction<List<Map<String, Object>>> truth) {
        apply(name, sql, "");
        truths.put(name, truth);
    }

    private void apply(String name, String sql, String terms) {
        grid.apply("tasks: {%s: {sql: \"%s\", contract: {ceiling: 5s%s}}}".formatted(name, sql, terms));
    }

    private void goLive() {
        sendAt(grid.simulation.nowMs() - 500);
        grid.simulation.schedule(1_000, this::goLive);
    }

    /** Plugs report from every second to once in 100, up to three times in one millisecond, and their counters reset now and then. */
    private void sendAt(long timeMs) {
        List<Map<String, Object>> rows = new ArrayList<>();
        for (int plug = 0; plug < counters.length; plug++) {
            long ts = timeMs + 250L * random.nextInt(4);
            for (long left = random.nextInt(plug * plug / 5 + 1) == 0 ? random.nextInt(1, 4) : 0; left > 0; left--) {
                counters[plug] = (random.nextInt(8) == 0 ? 0 : counters[plug]) + random.nextInt(50);
                rows.add(Map.of("ts", ts, "home", plug % 8L, "plug", plug / 8L, "seq", 2 - left, "a", counters[plug]));
            }
        }
        Collections.shuffle(rows, random);
        grid.send("counters", rows);
    }

    private void moveClocks(long nowMs) {
        for (String name : List.of("counters", "homes", "readings", "meters", "feeders")) {
            grid.simulation.await(grid.cluster.gateway(grid.contact()).advanceClock(name, nowMs));
        }
        grid.run(8);
    }

    private void check(long through) {
        truths.forEach((task, truth) -> {
            List<JsonNode> results = grid.results(task, ResultQuery.FIRST, through);
            assertThat(results)
                    .as(task)
                    .filteredOn(result -> !result.get("rows").isEmpty())
                    .hasSizeGreaterThan(5);
            for (JsonNode result : results) {
                long end = result.get("window_end").asLong();
                assertThat(Grid.rowsOf(result))
                        .as("seed %d: %s at %d", grid.simulation.seed(), task, end)
                        .containsExactlyInAnyOrderElementsOf(truth.apply(end));
                assertThat(result.at("/quality/level").asString()).isEqualTo("exact");
            }
        });
    }
}
