package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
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
    @ExpectedToFail(
            value = "a derived stream does not follow its source's retain",
            withExceptions = AssertionError.class)
    void aTaskThatSharesAStepSkipsNoHistory() {
        grid.declare("clock: manual, retain: 1h");
        add("first", query("plug", "MEDIAN(a)"));
        grid.simulation.await(node.advanceClock("readings", T * 1000));
        grid.simulation.await(node.advanceClock("readings", (T + 1_800) * 1000));
        grid.run(20);

        assertThat(add("second", query("plug", "COUNT(DISTINCT a)"))).isLessThanOrEqualTo(T + 60);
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
