package io.surety.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.api.Webhooks;
import io.surety.query.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Some homes report only to two nodes, which are lost once the homes' rows have been published. */
class RevisedRowsTest {
    private static final int FIRST_LOST_HOME = 100;
    private static final String MANIFEST = """
            tasks:
              peaks: {sql: "$peaks", contract: {ceiling: 6s}}
              last: {sql: "SELECT MAX(home) AS home FROM peaks GROUP BY window_end", contract: {ceiling: 8s}}
            webhooks: {hook: {task: peaks, receiver: pager}}
            """.replace(
                    "$peaks",
                    "SELECT home, MAX(a) AS a FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND) GROUP BY window_end, home");

    private final Grid grid = new Grid(1, 5);

    RevisedRowsTest() {
        // Every five minutes the feeds have every row, which would hide a stale one.
        grid.simulation.runFor(Math.floorMod(-grid.simulation.nowMs(), 300_000));
        grid.declare("partitions: 5");
        grid.apply(MANIFEST);
        grid.goLive();
        grid.run(20);
    }

    @Test
    void subscribersAndReadersThatStayOnLetGoOfThem() {
        List<JsonNode> whole = follow("peaks", ResultQuery.Rows.ALL);
        List<JsonNode> changes = follow("peaks", ResultQuery.Rows.CHANGES);

        loseHomes(0, 3, 4);
        grid.run(40);

        long end = grid.simulation.nowMs() / 1000 - 8;
        assertThat(whole.getLast().get("window_end").asLong()).isGreaterThan(end);
        assertThat(whole).anyMatch(line -> line.get("quality").has("gap"));
        assertThat(homesAfter(List.of(whole.getLast()))).isNotEmpty().allMatch(home -> home < FIRST_LOST_HOME);
        assertThat(homesAfter(changes)).isEqualTo(homesAfter(List.of(whole.getLast())));
        assertThat(homesAfter(grid.results("last", end, end))).singleElement().matches(home -> home < FIRST_LOST_HOME);
    }

    /** The first three nodes are the control nodes. */
    @ParameterizedTest
    @CsvSource({"0, 3, 4", "2, 0, 1"})
    void aWebhookBeginsANewGenerationWithEveryRow(int lagging, int emptied, int removed) {
        Webhooks.Duty before = duty();
        Webhooks.Cursor sent = new Webhooks.Cursor(before.cursor().windowEnd() + 5, true, null, null);
        grid.simulation.await(
                grid.cluster.gateway(4).webhooks().report(List.of(new Webhooks.Report(before.id(), sent, false))));

        loseHomes(lagging, emptied, removed);

        assertThat(duty().id()).isGreaterThan(before.id());
        assertThat(duty().cursor()).isEqualTo(Webhooks.Cursor.before(sent.owedFrom()));
    }

    private void loseHomes(int lagging, int emptied, int removed) {
        grid.cluster.machine(lagging).kill();
        for (int second = 0; second < 15; second++) {
            long nowMs = grid.simulation.nowMs();
            grid.send(
                    "readings",
                    LongStream.range(FIRST_LOST_HOME, FIRST_LOST_HOME + 40)
                            .mapToObj(home -> Map.<String, Object>of("ts", nowMs, "home", home, "plug", 0L, "a", 1L))
                            .toList());
            grid.run(1);
        }
        TwoLostNodes.loseAndRecover(grid, lagging, emptied, removed);
    }

    private Webhooks.Duty duty() {
        return IntStream.range(0, grid.cluster.size())
                .filter(node -> grid.cluster.machine(node).isUp())
                .mapToObj(node -> grid.simulation.await(
                        grid.cluster.gateway(node).webhooks().duties()))
                .flatMap(List::stream)
                .findFirst()
                .orElseThrow();
    }

    private List<JsonNode> follow(String task, ResultQuery.Rows rows) {
        List<JsonNode> lines = new ArrayList<>();
        ResultQuery query = new ResultQuery(null, null, rows, Long.MAX_VALUE, 1, List.of(), false);
        readOn(grid.simulation.await(grid.cluster.gateway(1).subscribe(task, query)), lines);
        return lines;
    }

    private static void readOn(Subscription subscription, List<JsonNode> lines) {
        var _ = subscription.next().thenAccept(bytes -> {
            new String(bytes, UTF_8).lines().forEach(line -> lines.add(Json.MAPPER.readTree(line)));
            readOn(subscription, lines);
        });
    }

    private static Set<Long> homesAfter(List<JsonNode> lines) {
        Set<Long> homes = new TreeSet<>();
        for (JsonNode line : lines) {
            line.path("rows").forEach(row -> homes.add(row.get(0).asLong()));
            line.path("removed").forEach(key -> homes.remove(key.get(0).asLong()));
        }
        return homes;
    }
}
