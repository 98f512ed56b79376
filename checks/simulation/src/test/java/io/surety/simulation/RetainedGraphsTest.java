package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Under {@code retain}, a new task that reads through vertices should start as early as one that does not. */
class RetainedGraphsTest {
    private static final long T = 1_700_000_040;
    private static final String QUERY =
            "SELECT window_end, $K, $A AS v FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY window_end, $K";

    private final Grid grid = new Grid(1, 3);
    private final Gateway node = grid.cluster.gateway(0);

    @Test
    void aNewJoinSkipsNoWindow() {
        grid.declare("clock: wall, retain: 1h");
        grid.goLive();
        grid.run(130);
        String homes = query("home", "SUM(a)");

        long joined = add(
                "joined",
                "SELECT x.v FROM (%s) AS x JOIN (%s) AS y USING (window_end, home)"
                        .formatted(query("home, plug", "SUM(a)"), homes));

        assertThat(joined).isEqualTo(add("plain", homes));

        grid.run(65);
        assertThat(sumOf("joined", joined)).isNotZero().isEqualTo(sumOf("plain", joined));
    }

    @Test
    void aTaskThatSharesAStepSkipsNoHistory() {
        grid.declare("clock: manual, retain: 1h");
        add("first", query("plug", "MEDIAN(a)"));
        grid.simulation.await(node.advanceClock("readings", T * 1000));
        grid.simulation.await(node.advanceClock("readings", (T + 1_800) * 1000));
        grid.run(20);

        assertThat(add("second", query("plug", "COUNT(DISTINCT a)"))).isLessThanOrEqualTo(T + 60);
    }

    @Test
    void aTaskThatSharesASideOfAJoinSkipsNoHistory() {
        grid.declare("clock: manual, retain: 1h");
        String join = " AS v FROM (%s) AS x JOIN (%s) AS y USING (window_end, home)"
                .formatted(query("home, plug", "SUM(a)"), query("home", "SUM(a)"));
        add("first", "SELECT y.v" + join);
        add("plain", query("home", "SUM(a)"));
        grid.simulation.await(node.advanceClock("readings", T * 1000));
        grid.sendAt(T * 1000);
        grid.run(2);
        grid.simulation.await(node.advanceClock("readings", (T + 1_800) * 1000));
        grid.run(20);

        assertThat(add("second", "SELECT x.v" + join)).isLessThanOrEqualTo(T + 60);
        grid.run(20);
        assertThat(sumOf("second", T + 60)).isNotZero().isEqualTo(sumOf("plain", T + 60));
    }

    @Test
    void aLongerWindowOverARunningJoinStartsAtOnce() {
        grid.declare("clock: wall, retain: 1h");
        String sql = """
                WITH j AS (SELECT r.ts, r.a, h.feeder FROM readings AS r LEFT JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home) \
                SELECT SUM(a) AS v FROM HOP(TABLE j, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '%s' SECOND) GROUP BY window_end, feeder""";
        add("first", sql.formatted(10));
        grid.goLive();
        grid.run(200);

        long first = add("longer", sql.formatted(180));

        assertThat(first)
                .isEqualTo(add(
                        "plain",
                        sql.formatted(180).replace("TABLE j", "TABLE readings").replace(", feeder", ", home")));
        grid.run(20);
        assertThat(sumOf("longer", first)).isNotZero().isEqualTo(sumOf("plain", first));
    }

    private long sumOf(String task, long end) {
        JsonNode result = grid.results(task, end, end).getFirst();
        assertThat(result.at("/quality/delayed").asBoolean()).isFalse();
        return Grid.rowsOf(result).stream()
                .mapToLong(row -> (Long) row.getOrDefault("v", 0L))
                .sum();
    }

    private static String query(String keys, String aggregate) {
        return QUERY.replace("$K", keys).replace("$A", aggregate);
    }

    /** Returns its first window_end. */
    private Long add(String name, String sql) {
        Manifest task = ManifestCompiler.compile(
                "tasks: {%s: {sql: \"%s\", contract: {ceiling: 6s}}}".formatted(name, sql),
                grid.simulation.await(node.manifest()));
        return grid.simulation.await(node.apply(task, false)).tasks().getFirst().fromSlide();
    }
}
