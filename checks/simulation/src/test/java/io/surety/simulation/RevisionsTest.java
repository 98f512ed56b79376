package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.surety.api.Applied;
import io.surety.api.ClusterStatus;
import io.surety.api.ClusterStatus.TaskStatus;
import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.ResultsGoneException;
import io.surety.api.Subscription;
import io.surety.api.Ticket;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A revised task is held against two that have run all along, one with each revision's SQL. */
class RevisionsTest {
    private static final String HOP = "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '%d' SECOND)";

    /** Rows come and go in both, and the second has another window, other counts and no odd homes. */
    private static final String OLD = outliers(4, "0.5", "TRUE");

    private static final String NEW = outliers(8, "0.3", "a > -20 AND MOD(home, 2) = 0");
    private static final String TOP = "SELECT home, SUM(a) AS a FROM " + HOP.formatted(3)
            + " GROUP BY window_end, home ORDER BY a DESC, home LIMIT 5";
    private static final String READER =
            "SELECT home, SUM(a) AS a FROM HOP(TABLE t, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '3' SECOND) GROUP BY window_end, home";

    private Grid grid = new Grid(1, 3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void liveSubscribersCrossTheSwitchWithChanges(boolean toATop) {
        String revised = toATop ? TOP : NEW;
        start("partitions: 3", revised);
        grid.apply(task("reader", READER, 1, ""));
        grid.run(8);
        long from = now() - 4;
        List<ResultQuery> queries = List.of(
                changes(from, 1, false),
                changes(from, 3, false),
                changes(from - 18, 1, true, "3"),
                changes(from, 1, false, "4"));
        List<List<JsonNode>> heard = queries.stream().map(this::follow).toList();
        long id = status().id();

        Applied.Change change = apply(task("t", revised, 2, ""), false);
        assertThat(change.fromSlide()).isNull();
        assertThat(status().nextRevision().state()).isEqualTo("warming_up");
        grid.run(30);

        long through = now() - 5;
        long first = check(from, through, "before", "after").get(2);
        assertThat(first).isBetween(change.notBefore(), change.notBefore() + 12);
        assertThat(status().nextRevision()).isNull();
        assertThat(status().revision()).isEqualTo(2);
        assertThat(status().id()).isEqualTo(id);
        assertThat(apply(task("t", revised, 2, ""), false).fromSlide()).isEqualTo(first);
        for (int index = 0; index < queries.size(); index++) {
            checkChanges(queries.get(index), heard.get(index));
        }
        assertThat(grid.results("t", from, through))
                .noneMatch(result -> result.at("/quality/delayed").asBoolean());
        for (long end = from + 3; end <= through; end++) {
            Map<Object, Long> sums = new HashMap<>();
            grid.results("t", end - 2, end)
                    .forEach(result -> Grid.rowsOf(result)
                            .forEach(row -> sums.merge(row.get("home"), (Long) row.get("a"), Long::sum)));
            assertThat(Grid.rowsOf(grid.results("reader", end, end).getFirst()).stream()
                            .collect(Collectors.toMap(row -> row.get("home"), row -> row.get("a"))))
                    .isEqualTo(sums);
        }
        TaskStatus status = status();
        assertThat(status.results().values().stream().mapToLong(count -> count).sum())
                .isBetween(status.newest() - status.first() - 3, status.newest() - status.first() + 1);
    }

    /** Each fault strikes between the apply and the switch. */
    @ParameterizedTest
    @CsvSource({"controller, 1100", "controller, 3300", "all, 2500", "restore, 0", "restore, 2500"})
    void aResultKeepsItsRevision(String fault, int afterMs) {
        start("partitions: 2", NEW);
        long from = now() - 6;
        grid.apply(task("t", NEW, 2, ""));
        grid.simulation.runFor(afterMs);
        List<JsonNode> decided = grid.results("t", from, status().newest());
        switch (fault) {
            case "controller" ->
                grid.upset(grid.cluster.indexOf(grid.cluster.status(0).controller()), 2, 5);
            case "all" -> grid.stopAll(3, Grid.Return.SAME_DISKS);
            default -> grid.restore(0);
        }
        grid.run(30);
        assertThat(grid.results("t", from, from + decided.size() - 1)).isEqualTo(decided);
        assertThat(check(from, now() - 5, "before", "after")).containsOnlyKeys(1, 2);
    }

    /** The last control node is cut off for a while, and its log may lack the revision, the switch, or the old one's last results. */
    @ParameterizedTest
    @CsvSource({"0, 1", "0, 14", "2, 12", "14, 1"})
    void itOutlivesTwoOfThreeControlNodes(int cutOffAfter, int forSeconds) {
        grid = new Grid(1, 5);
        // It takes the control nodes, so that the readings lose only one replica.
        grid.apply(
                "streams: {first: {columns: {ts: TIMESTAMP, k: BIGINT}, time: ts, key: [k], lateness: 3s, partitions: 1}}");
        start("partitions: 1, retain: 10m", NEW);
        grid.apply(task("t", NEW, 2, ""));
        grid.run(cutOffAfter);
        grid.simulation.network().isolate(grid.cluster.machine(2).address());
        grid.run(forSeconds);
        TaskStatus published = status();
        Map<Integer, Long> before = check(published.first(), published.newest(), "before", "after");
        grid.simulation.schedule(100, grid.simulation.network()::healAll);
        TwoLostNodes.loseAndRecover(grid, 2, 0, 1);
        grid.run(20);

        long from = published.first();
        try {
            var _ = grid.results("t", from, from);
        } catch (ResultsGoneException givenUp) {
            from = givenUp.oldest();
            assertThat(from).isEqualTo(before.get(2));
        }
        Map<Integer, Long> after = check(from, now() - 6, "before", "after");
        assertThat(after.get(2))
                .isGreaterThan(before.containsKey(2) ? 0 : published.newest())
                .isEqualTo(before.getOrDefault(2, after.get(2)));
    }

    @Test
    void aLongStepSwitchesAtItsNextResultAndCanBeCalledOffUntilThen() {
        String sql =
                "SELECT home, %d * COUNT(*) AS a FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' MINUTE, INTERVAL '%d' MINUTE) GROUP BY window_end, home";
        grid.declare("partitions: 2");
        grid.apply(task("t", sql.formatted(1, 1), 1, ""));
        grid.steady = true;
        grid.goLive();
        long end = now() - now() % 60 + 240;
        grid.run((int) (end - 45 - now()));
        grid.apply(task("t", sql.formatted(2, 1), 2, ""));
        grid.run(10);
        assertThat(status().nextRevision().from()).isEqualTo(end);

        // This one needs more readings than are kept, so the first revision must go on.
        grid.apply(task("t", sql.formatted(3, 3), 3, ""));
        grid.run(5);
        assertThat(status().nextRevision().notBefore()).isEqualTo(end + 60);
        grid.run(110);
        assertThat(grid.results("t", end - 60, end + 60))
                .map(result -> result.get("revision") + " " + result.at("/rows/0"))
                .containsExactly("1 [0,120]", "1 [0,120]", "3 [0,1080]");
    }

    @Test
    void itWaitsOutHeldSeconds() {
        grid.declare("partitions: 2");
        grid.apply(
                "streams: {readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT}, key: [home, plug], time: ts, lateness: 3s, remember: 20s, partitions: 2, outage: {below: 0.95, lateness: 5m}}}");
        grid.steady = true;
        goLive(NEW);
        grid.run(20);
        long from = now() - 5;
        grid.silent = home -> home < 12;
        grid.run(6);
        assertThat(grid.cluster.status(0).streams().getFirst().held()).isNotNull();
        grid.apply(task("t", NEW, 2, ""));
        grid.run(10);
        grid.silent = _ -> false;
        grid.run(25);
        assertThat(check(from, now() - 5, "before", "after")).containsOnlyKeys(1, 2);
    }

    @Test
    void aRetiredRevisionHoldsNothingAndGoesWithItsResults() {
        start("partitions: 2", NEW);
        grid.apply(task("t", OLD, 1, ", retain: 1h") + "\nwebhooks: {h: {task: t, receiver: pager}}");
        delete("before");
        long first = status().first();
        long ranges = grid.cluster.status(0).streams().getFirst().valueRanges().size();
        grid.apply(task("t", NEW, 2, ""));
        grid.run(150);
        assertThat(grid.cluster.status(0).streams().getFirst().valueRanges()).hasSize((int) ranges - 3);
        assertThat(catchThrowableOfType(
                        SuretyException.class, () -> grid.apply(task("past", OLD, 1, ", from: " + (first + 40)))))
                .hasMessageContaining("not all retained");
        assertThat(grid.results("t", first, first).getFirst().get("revision").asInt())
                .isEqualTo(1);
        assertThatThrownBy(() -> grid.apply(task("t", NEW, 2, ", retain: 1m")))
                .hasMessageContaining("results of t from " + first);

        Gateway gateway = grid.cluster.gateway(0);
        Manifest shorter = compile(task("t", NEW, 2, ", retain: 1m"));
        grid.simulation.await(Ticket.renewing(gateway::ticket, ticket -> gateway.apply(shorter, false, true, ticket)));
        grid.run(10);
        ClusterStatus cluster = grid.cluster.status(0);
        assertThat(cluster.decisions()).anyMatch(decision -> decision.action().equals("deleted revision 1 of task t"));
        assertThat(cluster.webhooks()).hasSize(1);
        assertThat(status().first()).isEqualTo(first);
        assertThat(catchThrowableOfType(ResultsGoneException.class, () -> grid.results("t", first, first))
                        .oldest())
                .isBetween(now() - 70, now() - 60);
        assertThat(check(now() - 50, now() - 5, "after", "after")).containsOnlyKeys(2);
    }

    @Test
    void underAManualClockTheReplyNamesTheSwitchAndAHigherRevisionReplacesIt() {
        long start = 1_700_000_000;
        grid.declare("clock: manual, ahead: 10m");
        grid.apply(task("t", OLD, 1, ""));
        grid.apply(task("before", OLD, 1, ""));
        grid.apply(task("after", NEW, 1, ""));
        grid.advance(start, "readings");
        LongStream.range(start, start + 200).forEach(second -> grid.sendAt(second * 1000));
        grid.run(3);
        grid.advance(start + 150, "readings");
        grid.run(10);

        String longer = outliers(120, "0.5", "a > 0");
        long far = apply(task("t", longer, 2, ""), true).fromSlide();
        assertThat(far).isGreaterThan(start + 160);
        assertThat(status().nextRevision()).isNull();
        assertThat(apply(task("t", longer, 2, ""), false).fromSlide()).isEqualTo(far);
        assertThat(status().nextRevision().from()).isEqualTo(far);
        grid.advance(start + 160, "readings");
        assertThat(apply(task("t", NEW, 5, ""), false).fromSlide()).isEqualTo(start + 158);
        grid.advance(start + 200, "readings");
        assertThat(check(start, start + 197, "before", "after")).isEqualTo(Map.of(1, start, 5, start + 158));
    }

    @Test
    void aSalvageDoesNotGiveEarlierResultsToTheNewestRevision() {
        start("retain: 10m", NEW);
        long from = now() - 5;
        grid.apply(task("t", NEW, 2, ""));
        grid.run(20);
        long first = check(from, now() - 5, "before", "after").get(2);
        grid.salvage();
        grid.run(20);
        assertThat(status().first()).isGreaterThanOrEqualTo(first);
        assertThat(status().revision()).isEqualTo(2);
    }

    @Test
    void whatCannotFollowIsRefusedWithTheWayOut() {
        start("partitions: 2", NEW);
        grid.apply(task("t", NEW, 3, ""));
        refused(task("t", OLD, 3, ""), "cannot change within revision 3; apply it with `revision: 4`");
        refused(task("t", NEW, 2, ""), "is at revision 3");
        refused(
                task("t", NEW.replace("AS a", "AS b"), 4, ""),
                "cannot change its columns, from (home BIGINT, a BIGINT) to (home BIGINT, b BIGINT)");
        refused(
                task("t", TOP.replace("'1' SECOND", "'3' SECOND"), 4, ""),
                "cannot change its slide, from every 1 s to every 3 s");
        refused(
                task(
                        "t",
                        "SELECT home, SUM(a) AS a FROM " + HOP.formatted(3) + " GROUP BY window_end, home, plug",
                        4,
                        ""),
                "cannot change its key");
        grid.apply(task("reader", READER, 1, ""));
        refused(
                task("t", "SELECT home, home AS a FROM " + HOP.formatted(3) + " GROUP BY window_end, home", 4, ""),
                "task reader cannot read both revisions 3 and 4");
        assertThat(ManifestCompiler.render(
                        grid.simulation.await(grid.cluster.gateway(0).manifest())))
                .containsOnlyOnce("\"t\"")
                .contains("\"revision\" : 3");
        delete("reader");
        delete("t");
        assertThat(grid.cluster.status(0).tasks()).map(TaskStatus::name).containsExactly("before", "after");
    }

    private static String outliers(int seconds, String quantile, String condition) {
        return ("WITH plugs AS (SELECT window_end, home, plug, MEDIAN(a) AS m FROM %1$s WHERE %3$s GROUP BY window_end, home, plug),"
                        + " fleet AS (SELECT window_end, PERCENTILE_DISC(%2$s) WITHIN GROUP (ORDER BY a) AS fleet FROM %1$s WHERE %3$s GROUP BY window_end)"
                        + " SELECT home, COUNT(*) AS a FROM plugs JOIN fleet USING (window_end) WHERE m > fleet GROUP BY window_end, home")
                .formatted(HOP.formatted(seconds), quantile, condition);
    }

    private void start(String terms, String revised) {
        grid.declare(terms);
        goLive(revised);
    }

    private void goLive(String revised) {
        grid.apply(task("t", OLD, 1, ""));
        grid.apply(task("before", OLD, 1, ""));
        grid.apply(task("after", revised, 1, ""));
        grid.goLive();
        grid.run(20);
    }

    /** Returns the first window_end of each revision. */
    private Map<Integer, Long> check(long from, long through, String first, String later) {
        ResultQuery query = Homes.query(from, through, ResultQuery.Rows.ALL);
        List<JsonNode> results = Results.read(grid.cluster, 0, "t", query);
        List<JsonNode> before = Results.read(grid.cluster, 0, first, query);
        List<JsonNode> after = Results.read(grid.cluster, 0, later, query);
        assertThat(results).hasSize((int) (through - from + 1));
        assertThat(results.stream().map(result -> result.get("revision").asInt()))
                .isSorted();
        Map<Integer, Long> firsts = new TreeMap<>();
        for (int index = 0; index < results.size(); index++) {
            int revision = results.get(index).get("revision").asInt();
            firsts.putIfAbsent(revision, from + index);
            JsonNode expected = (revision == 1 ? before : after).get(index);
            for (String field : List.of("window_end", "rows", "globals", "slide_readings")) {
                assertThat(results.get(index).get(field)).isEqualTo(expected.get(field));
            }
        }
        return firsts;
    }

    private void checkChanges(ResultQuery query, List<JsonNode> lines) {
        assertThat(lines.stream()
                        .map(line -> line.get("revision").asInt())
                        .distinct()
                        .toList())
                .as("%s: %s", query, lines)
                .startsWith(1)
                .hasSizeLessThan(3);
        Map<JsonNode, JsonNode> held = new HashMap<>();
        Iterator<JsonNode> next = List.copyOf(lines).iterator();
        JsonNode line = next.next();
        for (JsonNode whole : grid.results("t", query.from(), now() - 7)) {
            long end = whole.get("window_end").asLong();
            if (line != null && line.get("window_end").asLong() == end) {
                line.path("removed")
                        .forEach(key -> assertThat(held.remove(key.get(0))).isNotNull());
                line.get("rows")
                        .forEach(row -> assertThat(held.put(row.get(0), row)).isNotEqualTo(row));
                line = next.hasNext() ? next.next() : null;
            } else if ((end - query.from()) % query.step() != 0) {
                continue;
            } else {
                assertThat(query.skipEmpty()).isTrue();
            }
            assertThat(held.values())
                    .as("%s at %d", query, end)
                    .containsExactlyInAnyOrderElementsOf(whole.get("rows")
                            .valueStream()
                            .filter(row -> query.key().isEmpty()
                                    || query.key().contains(row.get(0).toString()))
                            .toList());
        }
    }

    private static ResultQuery changes(long from, long step, boolean skipEmpty, String... key) {
        return new ResultQuery(from, null, ResultQuery.Rows.CHANGES, Long.MAX_VALUE, step, List.of(key), skipEmpty);
    }

    private List<JsonNode> follow(ResultQuery query) {
        List<JsonNode> lines = new ArrayList<>();
        follow(grid.simulation.await(grid.cluster.gateway(grid.contact()).subscribe("t", query)), lines);
        return lines;
    }

    private void follow(Subscription subscription, List<JsonNode> lines) {
        var _ = subscription.next().whenComplete((bytes, failure) -> {
            if (failure != null) {
                lines.add(Json.MAPPER.valueToTree(Map.of("revision", -1, "error", failure.toString())));
                return;
            }
            new String(bytes, StandardCharsets.UTF_8).lines().forEach(line -> lines.add(Json.MAPPER.readTree(line)));
            grid.simulation.schedule(0, () -> follow(subscription, lines));
        });
    }

    private void refused(String manifest, String reason) {
        SuretyException refusal = catchThrowableOfType(SuretyException.class, () -> grid.apply(manifest));
        assertThat(refusal).hasMessageContaining(reason);
        assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT);
    }

    private void delete(String task) {
        Gateway gateway = grid.cluster.gateway(0);
        grid.simulation.await(gateway.deleteTask(task, grid.simulation.await(gateway.ticket())));
    }

    private static String task(String name, String sql, int revision, String more) {
        return "tasks: {%s: {sql: \"%s\", contract: {ceiling: 4s}, revision: %d%s}}"
                .formatted(name, sql, revision, more);
    }

    private Manifest compile(String manifest) {
        return ManifestCompiler.compile(
                manifest, grid.simulation.await(grid.cluster.gateway(0).manifest()));
    }

    private Applied.Change apply(String manifest, boolean dryRun) {
        return grid.simulation
                .await(grid.cluster.gateway(0).apply(compile(manifest), dryRun))
                .tasks()
                .getFirst();
    }

    private TaskStatus status() {
        return grid.cluster.status(0).tasks().stream()
                .filter(task -> task.name().equals("t"))
                .findFirst()
                .orElseThrow();
    }

    private long now() {
        return grid.simulation.nowMs() / 1000;
    }
}
