package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ResultQuery;
import io.surety.protocol.HashRange;
import io.surety.protocol.Routing;
import io.surety.reference.QueryModel;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a task's results say when those that it read were not exact. */
class ComposedLabelsTest {
    private static final int WINDOW = 8;
    private static final String SECONDS = "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)";
    private static final String RECENT =
            "HOP(TABLE input, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '" + WINDOW + "' SECOND)";
    private static final String SUMS = "SELECT window_end, home, SUM(a) AS a FROM %s GROUP BY window_end, home";
    private static final String INHERITS = "ceiling: 6s, fallback: {inherit: true}";

    private final Grid grid = new Grid(1, 3);
    private final QueryModel input = sums(QueryModel.hop(grid.streams.get("readings"), 1, 1), "home");

    @Test
    void aWithheldRowWithholdsAllThatItMightHaveGoneIntoAndHoldsUpNothing() {
        grid.declare("partitions: 3");
        grid.apply(
                "streams: {readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT}, key: [home, plug], time: ts, lateness: 3s, outage: {below: 0.9, lateness: 1m}}}");
        add("input", SUMS.formatted(SECONDS), "ceiling: 4s, fallback: {min_coverage: 0.1}");
        add("by_home", SUMS.formatted(RECENT), INHERITS);
        add("total", "SELECT SUM(a) AS a FROM " + RECENT + " GROUP BY window_end", INHERITS);
        add(
                "second_hand",
                "SELECT home, x.a FROM by_home AS y JOIN (" + SUMS.formatted(RECENT)
                        + ") AS x USING (window_end, home)",
                INHERITS);
        grid.steady = true;
        grid.goLive();
        grid.run(30);
        grid.silent = home -> HashRange.ALL.part(0, 3).contains(Routing.hashOf(home));
        grid.run(15);
        grid.silent = _ -> false;
        grid.run(40);

        List<JsonNode> read = results("input");
        assertThat(read).anyMatch(result -> !isExact(result));
        QueryModel recent = input.hopOverRows(1, WINDOW);
        Map.of("by_home", sums(recent, "home"), "second_hand", sums(recent, "home"), "total", sums(recent))
                .forEach((task, truth) -> {
                    for (JsonNode result : results(task)) {
                        long end = endOf(result);
                        JsonNode quality = result.get("quality");
                        assertThat(isExact(result))
                                .as("%s", result)
                                .isEqualTo(inWindow(read, end).allMatch(ComposedLabelsTest::isExact));
                        assertThat(quality.get("delayed").asBoolean())
                                .as("%s", result)
                                .isFalse();
                        if (isExact(result)) {
                            assertThat(Grid.rowsOf(result)).containsExactlyInAnyOrderElementsOf(rowsOf(truth, end));
                            continue;
                        }
                        assertThat(Grid.rowsOf(result)).isSubsetOf(rowsOf(truth, end));
                        assertThat(result.get("rows").isEmpty())
                                .as("%s", result)
                                .isEqualTo(task.equals("total"));
                        assertThat(result.get("globals").values()).allMatch(JsonNode::isNull);
                        assertThat(quality.toString())
                                .contains(
                                        "\"rank_error\":0,\"complete\":false,\"coverage\":0",
                                        "\"degraded\":true",
                                        task.equals("second_hand")
                                                ? "\"inputs\":[\"by_home\",\"input\"]"
                                                : "\"inputs\":[\"input\"]");
                    }
                });
    }

    @Test
    void noBoundSurvivesAnApproximateQuantile() {
        grid.declare("max_rate: 100");
        add(
                "input",
                "SELECT MEDIAN(a) AS a FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE) GROUP BY window_end",
                "quality: {rank_error: 0.3}, ceiling: 1s");
        add("copy", "SELECT a FROM input", INHERITS);
        grid.goLive();
        grid.run(50);

        JsonNode read = results("input").getLast();
        JsonNode copy = grid.results("copy", endOf(read), endOf(read)).getFirst();
        assertThat(read.at("/quality/rank_error").asDouble()).isPositive();
        assertThat(copy.get("rows")).isEqualTo(read.get("rows"));
        assertThat(copy.get("quality").toString())
                .startsWith(
                        "{\"level\":\"approximate\",\"rank_error\":null,\"complete\":true,\"coverage\":1,\"degraded\":true,\"delayed\":false,\"inputs\":[\"input\"]");
    }

    @Test
    void aFailedSlideFailsJustTheResultsThatNeedItWhoeverIsTheController() {
        grid.declare("clock: wall");
        add(
                "input",
                "SELECT home, SUM(a) + 0 / MOD(TIMESTAMPDIFF(SECOND, TIMESTAMP '1970-01-01 00:00:00', window_end), 13) AS a FROM "
                        + SECONDS + " GROUP BY window_end, home",
                "ceiling: 4s");
        add("by_home", SUMS.formatted(RECENT), "ceiling: 6s");
        grid.goLive();
        long first = grid.simulation.nowMs() / 1000 + WINDOW + 1;
        for (int restart = 0; restart < 9; restart++) {
            grid.run(6);
            grid.cluster.machine(restart % 3).kill();
            grid.run(1);
            grid.cluster.restart(restart % 3);
            grid.cluster.awaitServing();
        }
        QueryModel truth = sums(input.hopOverRows(1, WINDOW), "home");
        for (long end : LongStream.range(first, first + 45).toArray()) {
            if (end % 13 < WINDOW) {
                assertThatThrownBy(() -> grid.results("by_home", end, end)).hasMessageContaining("task input failed: ");
            } else {
                assertThat(Grid.rowsOf(grid.results("by_home", end, end).getFirst()))
                        .containsExactlyInAnyOrderElementsOf(rowsOf(truth, end));
            }
        }
    }

    @Test
    void aRestoresGapReachesTheResultsThatAreMadeFromIt() {
        grid.declare("clock: wall");
        add(
                "input",
                SUMS.formatted("HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND)"),
                "ceiling: 4s");
        add("by_home", SUMS.formatted(RECENT), "ceiling: 6s");
        grid.goLive();
        grid.run(20);
        grid.restore(20);
        grid.run(40);

        List<JsonNode> read = results("input");
        assertThat(read).anyMatch(ComposedLabelsTest::hasGap);
        for (JsonNode result : results("by_home")) {
            assertThat(hasGap(result))
                    .as("%s", result)
                    .isEqualTo(inWindow(read, endOf(result)).anyMatch(ComposedLabelsTest::hasGap));
        }
    }

    /** Grouping by plug needs a derived stream, which is made after the restore. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewDerivedStreamHasTheGapOfItsSource(boolean salvaged) {
        String window = "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND)";
        String byPlug = "SELECT plug, SUM(a) AS a FROM " + window + " GROUP BY window_end, plug";
        grid.declare("clock: wall");
        add("input", SUMS.formatted(window), "ceiling: 4s");
        grid.goLive();
        grid.run(10);
        if (salvaged) {
            add("by_plug", byPlug, "ceiling: 5s");
            grid.run(5);
            grid.salvage();
        } else {
            grid.restore(5);
            add("by_plug", byPlug, "ceiling: 5s");
        }
        long from = grid.simulation.nowMs() / 1000;
        // The gap reaches `ahead` past the restore, and then stays in the window.
        grid.run(60);

        assertThat(grid.results("by_plug", from, from + 50))
                .map(ComposedLabelsTest::hasGap)
                .contains(true, false)
                .isEqualTo(grid.results("input", from, from + 50).stream()
                        .map(ComposedLabelsTest::hasGap)
                        .toList());
    }

    private void add(String name, String sql, String contract) {
        grid.apply("tasks: {" + name + ": {sql: \"" + sql + "\", contract: {" + contract + "}}}");
    }

    private List<JsonNode> results(String task) {
        return grid.results(task, ResultQuery.FIRST, grid.simulation.nowMs() / 1000 - 8);
    }

    private static QueryModel sums(QueryModel rows, String... keys) {
        return rows.groupBy(
                List.of(keys),
                group -> Map.of(
                        "a",
                        group.stream().mapToLong(row -> (Long) row.get("a")).sum()));
    }

    private static List<Map<String, Object>> rowsOf(QueryModel truth, long end) {
        return truth.at(end).stream()
                .map(row -> QueryModel.only(List.of("home", "a"), row))
                .toList();
    }

    private static Stream<JsonNode> inWindow(List<JsonNode> results, long end) {
        return results.stream().filter(result -> endOf(result) > end - WINDOW && endOf(result) <= end);
    }

    private static long endOf(JsonNode result) {
        return result.get("window_end").asLong();
    }

    private static boolean isExact(JsonNode result) {
        return result.at("/quality/level").asString().equals("exact");
    }

    private static boolean hasGap(JsonNode result) {
        return result.get("quality").has("gap");
    }
}
