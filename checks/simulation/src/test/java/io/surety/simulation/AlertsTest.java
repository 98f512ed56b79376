package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Alerts whose answers are worked out by hand. {@link RandomGraphsTest} holds random ones against the reference. */
class AlertsTest {
    private static final long T = 1_700_000_000;
    private static final String SECONDS = "TUMBLE(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND)";
    private static final String WATTS =
            "SELECT feeder, MAX(CASE WHEN a <> 7 THEN a END) AS watts FROM " + SECONDS + " GROUP BY window_end, feeder";
    private static final String OVERLOAD = "when: watts > 250, for: 2s, clear: watts < 230, clear_for: 1s";

    private Grid grid = new Grid(1, 3);

    /** A 7 is a row with a null, and a dash is no row. */
    @Test
    void absentRowsAndNullsCountNeitherWay() {
        start(WATTS, OVERLOAD + ", forget: 4s");

        assertThat(after("260 260 240 260 - 7 270 280 220 240 220 7 - 220 260"))
                .isEqualTo("- - - - - - - 280@8 280@8 280@8 280@8 280@8 280@8 - -");
    }

    @Test
    void aKeyIsForgottenWithItsCount() {
        start(WATTS, OVERLOAD + ", forget: 2s");

        assertThat(after("260 260 - - 260 - 260 290 - 7 - - 260"))
                .isEqualTo("- - - - - - - 290@8 290@8 290@8 290@8 - -");
    }

    @Test
    void clearIsFalseWhileWhenIsTrue() {
        start(WATTS, "when: watts > 250, clear: watts > 0");

        assertThat(after("260 270 100 280")).isEqualTo("260@1 260@1 - 280@4");
    }

    @Test
    void aFailedSlideFailsItsResultAndCountsNeitherWay() {
        start(WATTS, "when: 1000 / watts < 4, for: 1s");

        send(0, "260 0 270 0 300 100");

        assertThat(shown(5, 6)).isEqualTo("270@3 -");
        assertThat(shown(3, 3)).isEqualTo("270@3");
        assertThatThrownBy(() -> shown(4, 4)).hasMessageContaining("division by zero");
    }

    @Test
    void aGlobalQueryHasOneKey() {
        start(
                "SELECT 'all' AS feeder, MEDIAN(a) AS watts FROM " + SECONDS + " GROUP BY window_end",
                "when: watts > 250");

        assertThat(after("100 260 - 270 100")).isEqualTo("- 260@2 260@2 260@2 -");
        assertThat(grid.results("t", T + 1, T + 5))
                .allMatch(result -> result.get("globals").isEmpty());
    }

    @Test
    void firingKeysCarryOverAndCountsDoNot() {
        start(WATTS, OVERLOAD);
        send(0, "260 260 260 220");
        SuretyException same =
                catchThrowableOfType(SuretyException.class, () -> grid.apply(task(WATTS, "when: watts > 900", 1)));
        assertThat(same.code()).isEqualTo(ErrorCode.CONFLICT);
        assertThat(same).hasMessageContaining("the alert of task t cannot change within revision 1");

        grid.apply(task(WATTS, "when: watts > 900", 2));
        grid.apply(task(WATTS, "when: watts > 900, clear: watts < 100, clear_for: 1s", 3));
        send(4, "50 500 50 50 950");

        assertThat(shown(1, 9)).isEqualTo("- - 260@3 260@3 260@3 260@3 260@3 - 950@9");
        String inForce = ManifestCompiler.render(
                grid.simulation.await(grid.cluster.gateway(0).manifest()));
        Gateway gateway = grid.cluster.gateway(0);
        assertThat(grid.simulation
                        .await(gateway.apply(
                                ManifestCompiler.compile(inForce, grid.simulation.await(gateway.manifest())), false))
                        .tasks())
                .allMatch(change -> change.action().equals("unchanged"));
    }

    /** By the time of the faults, the readings that it fired on and the revision that fired are long deleted. */
    @Test
    void itOutlastsItsReadingsItsRevisionAndEveryDisk() {
        grid.declare("clock: wall, partitions: 1");
        grid.apply(task(WATTS, OVERLOAD, 1).replace("revision", "retain: 5s, revision"));
        grid.run(3);
        long first = now();
        for (int second = 0; second < 3; second++) {
            List<Map<String, Object>> rows = new ArrayList<>();
            for (int feeder = 0; feeder < 8; feeder++) {
                rows.add(Map.of("ts", (first + second) * 1000, "feeder", "f" + feeder, "a", 260L + feeder));
            }
            grid.send("meters", second < 2 ? rows : rows.subList(1, rows.size()));
            grid.run(1);
        }
        grid.run(5);
        grid.apply(task(WATTS, OVERLOAD, 2).replace("revision", "retain: 5s, revision"));
        grid.run(100);
        assertThat(grid.cluster.status(0).decisions())
                .map(ClusterStatus.Decision::action)
                .contains("deleted revision 1 of task t");

        grid.declare("clock: wall, partitions: 3");
        IntStream.range(0, 3).forEach(node -> grid.upset(node, 3, 2));
        grid.stopAll(3, Grid.Return.SAME_DISKS);
        grid.restore(2);
        grid.run(20);

        assertThat(grid.cluster.status(0).streams())
                .allMatch(stream -> stream.partitions().size() >= 3);
        assertThat(Grid.rowsOf(grid.results("t", now() - 5, now() - 5).getFirst()))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(1, 8)
                        .mapToObj(feeder -> Map.<String, Object>of(
                                "feeder", "f" + feeder, "watts", 260L + feeder, "since", first + 3))
                        .toList());
    }

    /** The reading that would have cleared the key is lost, and the window that lacks it is a second long. */
    @ParameterizedTest
    @CsvSource({"true, gap", "false, doubts"})
    void itKeepsTheLabelOfALossUntilItsSourceIsConfirmed(boolean restored, String label) {
        grid.declare("clock: wall, ahead: 2s, partitions: 1");
        grid.apply(task(WATTS, "when: watts > 250, clear: watts < 230", 1));
        grid.run(3);
        grid.send("meters", List.of(reading(now(), 260)));
        grid.run(8);
        assertThat(labelsOf("t")).doesNotContain(label);
        if (restored) {
            grid.restore(3);
        } else {
            grid.stopAll(3, Grid.Return.COPIES);
        }
        grid.run(20);
        grid.apply(task(WATTS, "when: watts > 250", 1).replace("{t:", "{later:"));
        grid.apply(task(WATTS, "when: watts > 250, clear: watts < 220", 2));
        grid.run(20);
        assertThat(labelsOf("t")).contains(label);
        assertThat(labelsOf("later")).doesNotContain(label);

        grid.confirm("readings");
        grid.run(8);
        assertThat(labelsOf("t")).contains(label);
        long before = now() - 5;
        grid.confirm("meters");
        grid.run(8);
        assertThat(labelsOf("t")).doesNotContain(label);
        assertThat(grid.results("t", before, before).getFirst().get("quality").propertyNames())
                .contains(label);
    }

    private Collection<String> labelsOf(String task) {
        return grid.results(task, now() - 5, now() - 5)
                .getFirst()
                .get("quality")
                .propertyNames();
    }

    /** The last control node's log lacks the revision. Its node's peers have retired the one before, or deleted it. */
    @ParameterizedTest
    @CsvSource({"14, 1h", "25, 5s"})
    void itGoesOnAfterTheLossOfTwoControlNodes(int cutOffSeconds, String retain) {
        grid = new Grid(1, 5);
        // It takes the control nodes, so that the readings lose only one replica.
        grid.apply(
                "streams: {first: {columns: {ts: TIMESTAMP, k: BIGINT}, time: ts, key: [k], lateness: 3s, partitions: 1}}");
        grid.declare("partitions: 1, retain: 10m");
        String terms = "retain: " + retain + ", revision";
        grid.apply(task(WATTS, "when: watts >= 0", 1).replace("revision", terms));
        grid.goLive();
        grid.run(10);
        grid.apply(task(WATTS, "when: watts >= 0", 2).replace("revision", terms));
        grid.simulation.network().isolate(grid.cluster.machine(2).address());
        grid.run(cutOffSeconds);

        grid.simulation.schedule(100, grid.simulation.network()::healAll);
        TwoLostNodes.loseAndRecover(grid, 2, 0, 1);
        grid.run(20);

        JsonNode result = grid.results("t", now() - 5, now() - 5).getFirst();
        assertThat(result.get("rows")).hasSize(5);
        assertThat(result.get("revision").asInt()).isEqualTo(2);
    }

    @Test
    void localDaysCountAsOneSlideEach() {
        grid.declare("clock: manual, ahead: 7d");
        grid.apply(task(
                WATTS.replace("'1' SECOND", "'1' DAY, 'Europe/Berlin'"), "when: watts > 250, for: 1d, forget: 2d", 1));
        // The second of these days has 25 hours.
        long midnight = 1_729_893_600;
        grid.advance(midnight, "meters");
        grid.send("meters", List.of(reading(midnight + 100, 260), reading(midnight + 90_000, 270)));
        grid.run(2);
        grid.advance(midnight + 5 * 86_400, "meters");

        long since = midnight + 49 * 3_600;
        assertThat(grid.results("t", midnight + 1, since + 2 * 86_400))
                .map(result -> result.get("rows").toString())
                .containsExactly("[]", "[[\"f\",270," + since + "]]", "[[\"f\",270," + since + "]]", "[]");
    }

    @Test
    @ExpectedToFail(value = "its state is stored again at each result", withExceptions = AssertionError.class)
    void emptyTimeMovesNoRowsWhileAKeyCounts() {
        start(WATTS, OVERLOAD);
        assertThat(after("260")).isEqualTo("-");

        grid.advance(T + 20, "meters");

        assertThat(grid.results("t", T + 2, T + 10))
                .allMatch(result -> result.get("slide_readings").asLong() == 0);
    }

    private void start(String sql, String alert) {
        grid.declare("clock: manual, ahead: 10m, partitions: 2");
        grid.apply(task(sql, alert, 1));
        grid.advance(T, "meters");
    }

    private String after(String values) {
        send(0, values);
        return shown(1, values.split(" ", -1).length);
    }

    /** One value for each second past some, which it then closes. */
    private void send(int after, String values) {
        String[] each = values.split(" ", -1);
        grid.send(
                "meters",
                IntStream.range(0, each.length)
                        .filter(index -> !each[index].equals("-"))
                        .mapToObj(index -> reading(T + after + index, Long.parseLong(each[index])))
                        .toList());
        grid.run(2);
        grid.advance(T + after + each.length + Grid.LATENESS_SECONDS, "meters");
    }

    private String shown(int from, int through) {
        List<String> shown = new ArrayList<>();
        for (JsonNode result : grid.results("t", T + from, T + through)) {
            JsonNode row = result.at("/rows/0");
            shown.add(row.isMissingNode() ? "-" : row.get(1) + "@" + (row.get(2).asLong() - T));
        }
        return String.join(" ", shown);
    }

    private static Map<String, Object> reading(long second, long value) {
        return Map.of("ts", second * 1000, "feeder", "f", "a", value);
    }

    private static String task(String sql, String alert, int revision) {
        return "tasks: {t: {sql: \"%s\", contract: {ceiling: 6s}, revision: %d, alert: {%s}}}"
                .formatted(sql, revision, alert);
    }

    private long now() {
        return grid.simulation.nowMs() / 1000;
    }
}
