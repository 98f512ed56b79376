package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus.TaskStatus;
import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.Ticket;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.sql.ManifestCompiler;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Where a task that reads another starts, and which changes to either it can live with. */
class ReadersTest {
    private static final long DAY = 86_400;
    private static final long FEBRUARY = Instant.parse("2026-02-01T00:00:00Z").getEpochSecond();
    private static final long MARCH = FEBRUARY + 28 * DAY;
    private static final String EXACT = "contract: {ceiling: 6s}";
    private static final String INHERITS = "contract: {ceiling: 6s, fallback: {inherit: true}}";
    private static final String ROUGH = "contract: {quality: {rank_error: 0.3}, ceiling: 1s}";

    private final Grid grid = new Grid(1, 3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void windowsOverATaskThatWasMovedHoldItsEarlierResults(boolean joined) {
        String perSecond = "SELECT SUM(a) AS a FROM " + hop("%s", "ts", 1) + " GROUP BY window_end";
        String input = joined ? "both" : "t";
        String total = "SELECT SUM(a) AS a FROM " + hop(input, "window_time", 20) + " GROUP BY window_end";
        String sql = joined
                ? "WITH both_ AS (SELECT x.window_time, x.a * y.a AS a FROM still AS x JOIN t AS y USING (window_end)) "
                        + total.replace("both", "both_")
                : total;
        declareOnes("first");
        apply(task("t", perSecond.formatted("first"), EXACT), task("still", perSecond.formatted("first"), EXACT));
        long start = now() + 2;
        grid.run(30);
        declareOnes("second");
        grid.run(3);
        apply(task("t", perSecond.formatted("second"), EXACT + ", revision: 2"));
        grid.run(10);
        assertThat(status("t").revision()).isEqualTo(2);

        apply(task("total", sql, EXACT));
        grid.run(8);

        long first = status("total").first();
        assertThat(first).isLessThan(now() - 5);
        assertThat(rows(grid.results("total", first, first + 1))).containsExactly("[[20]]", "[[20]]");
        assertThat(rows(query(sql, first, first))).containsExactly("[[20]]");
        assertThat(rows(query("SELECT a FROM t", start + 1, start + 2))).containsExactly("[[1]]", "[[1]]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retainedResultsCanBeReadOnceTheirReadingsHaveExpired(boolean split) {
        grid.declare("clock: manual, ahead: 7d, partitions: 1");
        apply(task("days", sums("'1' DAY"), EXACT + ", retain: 30d"));
        grid.advance(FEBRUARY, "readings");
        LongStream.range(0, 3).forEach(day -> sendOne(FEBRUARY + day * DAY));
        grid.advance(FEBRUARY + DAY + 10, "readings");
        grid.declare("clock: manual, ahead: 7d, partitions: " + (split ? 2 : 1));
        grid.run(15);
        grid.advance(FEBRUARY + 5 * DAY, "readings");
        grid.run(15);

        String sql = "SELECT home, a FROM days";
        assertThat(rows(query(sql, FEBRUARY + DAY, FEBRUARY + 3 * DAY)))
                .containsOnly("[[1,1]]")
                .hasSize(3);
        apply(task("copy", sql, EXACT + ", from: " + (FEBRUARY + DAY)));
        assertThat(rows(grid.results("copy", FEBRUARY + DAY, FEBRUARY + 3 * DAY)))
                .containsOnly("[[1,1]]");
    }

    @Test
    void aReadersFromDoesNotDelayItsInput() {
        grid.declare("clock: manual, ahead: 1d");
        apply(
                task("days", sums("'1' DAY, 'UTC'"), EXACT + ", retain: 30d"),
                task("later", "SELECT home, a FROM days", EXACT + ", from: " + (FEBRUARY + 20 * DAY)));
        grid.advance(FEBRUARY + 10, "readings");

        assertThat(status("days").first()).isEqualTo(FEBRUARY + DAY);
        assertThat(status("later").first()).isEqualTo(FEBRUARY + 20 * DAY);
    }

    @Test
    void norDoesARevisionDelayANewTaskThatSharesItsSteps() {
        grid.declare("clock: manual, ahead: 1d, retain: 30d");
        apply(task("t", sums("'1' DAY, 'UTC'").replace("SUM(a)", "MAX(a)"), EXACT));
        grid.advance(FEBRUARY + 10, "readings");
        grid.advance(FEBRUARY + 10 * DAY, "readings");

        apply(task("t", sums("'1' DAY, 'UTC'"), EXACT + ", revision: 2"), task("days", sums("'1' DAY, 'UTC'"), EXACT));

        assertThat(status("days").first()).isEqualTo(FEBRUARY + DAY);
    }

    /** Each is added on the last day of January, a few minutes before it ends, to a stream that retains nothing. */
    @ParameterizedTest
    @ValueSource(strings = {"'1' MONTH, 'UTC'", "'1' DAY, 'UTC'", "'1' DAY"})
    void aReaderStartsWithItsInputsFirstResult(String period) {
        grid.declare("clock: manual, ahead: 1d, partitions: 1");
        grid.advance(FEBRUARY - 90 * DAY, "readings", "homes");
        grid.advance(FEBRUARY - 300, "readings", "homes");
        grid.run(10);

        apply(
                task("plain", sums(period), EXACT),
                task("alarm", sums(period), EXACT + ", alert: {when: a > 0}"),
                task(
                        "joined",
                        "SELECT b.home, a FROM (" + sums(period).replace("SELECT", "SELECT window_end,")
                                + ") AS b LEFT JOIN homes FOR SYSTEM_TIME AS OF b.window_end AS h ON b.home = h.home",
                        EXACT));
        sendOne(FEBRUARY - 1);
        sendOne(FEBRUARY);
        long end = period.contains("MONTH") ? MARCH : FEBRUARY + DAY;
        grid.advance(end + 10, "readings", "homes");

        for (String task : List.of("plain", "joined", "alarm")) {
            assertThat(status(task).first()).as(task).isEqualTo(end);
            assertThat(rows(grid.results(task, end, end)).getFirst()).startsWith("[[1,1");
        }
    }

    @Test
    void aRevisionBeforeTheClockStartsMustSuitItsReadersToo() {
        String bill = sums("'1' DAY").replace(" AS a", " AS a, %s AS net");
        String due = "SELECT home, net FROM bill";
        grid.declare("clock: manual, ahead: 1d");
        apply(task("bill", bill.formatted("SUM(a)"), EXACT), task("due", due, EXACT));
        String revised = task("bill", bill.formatted("SUM(a) - 10"), EXACT + ", revision: 2");

        refused("task due cannot read both revisions 1 and 2", revised);

        apply(revised, task("due", due, EXACT + ", revision: 2"));
        grid.advance(FEBRUARY, "readings");
        sendOne(FEBRUARY);
        grid.advance(FEBRUARY + DAY + 10, "readings");
        assertThat(rows(grid.results("due", FEBRUARY + DAY, FEBRUARY + DAY))).containsExactly("[[1,-9]]");
    }

    @Test
    void soMustOneThatServesOnBecauseItsSuccessorIsCalledOff() {
        String bill = "SELECT home, SUM(a) AS a, %s AS net FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' DAY,"
                + " INTERVAL '%d' DAY) GROUP BY window_end, home";
        grid.declare("clock: manual");
        apply(task("bill", bill.formatted("SUM(a) - 10", 1), EXACT));
        grid.advance(FEBRUARY - 90 * DAY, "readings");
        grid.advance(FEBRUARY + 100, "readings");
        grid.run(10);
        apply(task("bill", bill.formatted("SUM(a)", 3), EXACT + ", revision: 2"));
        apply(task("due", "SELECT home, net FROM bill", EXACT));

        refused(
                "task due cannot read both revisions 1 and 2",
                task("bill", bill.formatted("SUM(a)", 9), EXACT + ", revision: 3"));
    }

    @Test
    void everyRevisionThatServesKeepsItsContract() {
        String median = "SELECT MEDIAN(a) AS a FROM %s GROUP BY window_end";
        String now = median.formatted(hop("readings", "ts", 5));
        String slow = median.formatted(hop("readings", "ts", 3_600));
        String alert = ", alert: {when: a > 0}";
        grid.declare("max_rate: 100, partitions: 1");
        apply(
                task("rough", now, ROUGH),
                task("reader", "SELECT a FROM rough", INHERITS),
                task("sure", now, EXACT),
                task("alarm", "SELECT a FROM sure", EXACT + alert));
        grid.run(100);
        apply(task("rough", slow, EXACT + ", revision: 2"), task("alarm", slow, EXACT + alert + ", revision: 2"));

        refused("revision 1 of task reader would break", task("reader", "SELECT a FROM rough", EXACT));
        refused("revision 1 of task added would break", task("added", "SELECT a FROM rough", EXACT));
        refused("revision 1 of task alarm would break", task("sure", now, ROUGH));
        refused("whose ceiling is 9s", task("sure", now, "contract: {ceiling: 9s}"));
        refused(
                "revision 1 of task rough would break",
                "}, streams: {readings: {columns: {ts: TIMESTAMP, home: BIGINT,"
                        + " plug: BIGINT, a: BIGINT}, key: [home, plug], time: ts, lateness: 3s, remember: 20s, partitions: 1}");
        apply(task("added", "SELECT a FROM rough", INHERITS));
    }

    @Test
    void aRevisionWhoseTrialFailsDoesNotTakeOver() {
        String sql = "SELECT SUM(a) / (COUNT(*) - %d) AS a FROM " + hop("first", "ts", 1) + " GROUP BY window_end, k";
        declareOnes("first");
        apply(task("t", sql.formatted(0), EXACT));
        grid.run(10);

        apply(task("t", sql.formatted(1), EXACT + ", revision: 2"));
        grid.run(20);

        assertThat(status("t").revision()).isEqualTo(1);
        assertThat(status("t").nextRevision().state()).isEqualTo("failing");
        assertThat(status("t").nextRevision().cause()).contains("division by zero");
        apply(task("t", sql.formatted(2), EXACT + ", revision: 3"));
        grid.run(15);
        assertThat(status("t").revision()).isEqualTo(3);
    }

    @Test
    @ExpectedToFail(value = "a manual clock's switch is fixed with no trial", withExceptions = SuretyException.class)
    void norDoesOneThatFailsUnderAManualClock() {
        String sql = sums("'1' DAY").replace("SUM(a)", "SUM(a) / (COUNT(*) - %d)");
        grid.declare("clock: manual, ahead: 1d");
        apply(task("t", sql.formatted(0), EXACT));
        grid.advance(FEBRUARY + 10, "readings");
        apply(task("t", sql.formatted(1), EXACT + ", revision: 2"));
        sendOne(FEBRUARY + 20);
        grid.advance(FEBRUARY + DAY + 10, "readings");

        assertThat(rows(grid.results("t", FEBRUARY + DAY, FEBRUARY + DAY))).containsExactly("[[1,1]]");
    }

    @Test
    void aShareEndsAtARevisionThatSharesRowsOutByAnotherColumn() {
        String sql = "SELECT r.plug, r.home, MAX(a) AS a FROM " + hop("readings", "ts", 2)
                + " AS r %s GROUP BY window_end, r.plug, r.home";
        grid.declare("clock: manual, ahead: 1m");
        apply(task("t", sql.formatted(""), EXACT));
        grid.advance(FEBRUARY, "readings", "homes");
        grid.advance(FEBRUARY + 10, "readings", "homes");
        apply(task(
                "t",
                sql.formatted("LEFT JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.plug = h.home"),
                EXACT + ", revision: 2"));
        grid.advance(FEBRUARY + 30, "readings", "homes");

        assertThatThrownBy(() -> readAShare(FEBRUARY, FEBRUARY + 20)).hasMessageContaining("by another key column");
        assertThat(readAShare(FEBRUARY + 19, FEBRUARY + 20)).hasSize(2);
    }

    private List<JsonNode> readAShare(long from, long until) {
        ResultQuery all = Homes.query(from, until, ResultQuery.Rows.ALL);
        HashRange half = new HashRange(0, HashRange.ALL.width() / 2);
        return Results.read(
                grid.cluster,
                0,
                "t",
                new ResultQuery(
                        from, until, all.rows(), all.limit(), 1, List.of(), false, half, all.tracking(), false));
    }

    /** A live stream with one reading of 1 in each of the next seconds. */
    private void declareOnes(String name) {
        grid.apply("streams: {" + name + ": {columns: {ts: TIMESTAMP, k: BIGINT, a: BIGINT}, time: ts, key: [k],"
                + " lateness: 2s, ahead: 5m, partitions: 1}}");
        grid.streams.put(name, new ArrayList<>());
        grid.send(
                name,
                LongStream.range(now(), now() + 100)
                        .mapToObj(second -> Map.<String, Object>of("ts", second * 1000, "k", 1L, "a", 1L))
                        .toList());
    }

    private void sendOne(long second) {
        grid.send("readings", List.of(Map.of("ts", second * 1000, "home", 1L, "plug", 0L, "a", 1L)));
        grid.run(1);
    }

    private static String sums(String period) {
        return "SELECT home, SUM(a) AS a FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL " + period
                + ") GROUP BY window_end, home";
    }

    private static String hop(String table, String time, int seconds) {
        return "HOP(TABLE %s, DESCRIPTOR(%s), INTERVAL '1' SECOND, INTERVAL '%d' SECOND)"
                .formatted(table, time, seconds);
    }

    private static String task(String name, String sql, String terms) {
        return "%s: {sql: \"%s\", %s}".formatted(name, sql, terms);
    }

    private void apply(String... tasks) {
        grid.apply("{tasks: {" + String.join(", ", tasks) + "}}");
    }

    private void refused(String reason, String... tasks) {
        assertThatThrownBy(() -> apply(tasks))
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT))
                .hasMessageContaining(reason);
    }

    private List<JsonNode> query(String sql, long from, long until) {
        Gateway gateway = grid.cluster.gateway(0);
        Ticket ticket = grid.simulation.await(gateway.ticket());
        var task = ManifestCompiler.compileQuery(sql, grid.simulation.await(gateway.manifest()), ticket.id());
        return Results.readAll(grid.simulation, grid.simulation.await(gateway.query(task, from, until, ticket)));
    }

    private static List<String> rows(List<JsonNode> results) {
        return results.stream().map(result -> result.get("rows").toString()).toList();
    }

    private TaskStatus status(String name) {
        return grid.cluster.status(0).tasks().stream()
                .filter(task -> task.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private long now() {
        return grid.simulation.nowMs() / 1000;
    }
}
