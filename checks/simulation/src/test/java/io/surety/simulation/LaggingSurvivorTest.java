package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus.StreamStatus;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** One node is stopped for a while, two others are then lost, and the manual's steps are followed. Labels are held against rows. */
class LaggingSurvivorTest {
    private static final int WINDOW = 10;
    private static final String TASKS = """
            tasks:
              total: {sql: "SELECT SUM(a) AS a FROM $w GROUP BY window_end", contract: {ceiling: 6s}}
              sums: {sql: "SELECT home, SUM(a) AS a FROM $w GROUP BY window_end, home", contract: {ceiling: 6s}}
              joined:
                sql: SELECT feeder, SUM(a) AS a FROM $w AS r LEFT JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home GROUP BY window_end, feeder
                contract: {ceiling: 6s}
              early:
                sql: SELECT MEDIAN(a) AS a FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND) GROUP BY window_end
                contract: {quality: {rank_error: 0.4}, ceiling: 1s}
              copy: {sql: SELECT a FROM early, contract: {ceiling: 6s, fallback: {inherit: true}}}
            """.replace(
                    "$w", "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '" + WINDOW + "' SECOND)");
    private static final String JOINED =
            "tasks:\n" + TASKS.substring(TASKS.indexOf("  joined:"), TASKS.indexOf("  early:"));
    private static final long START = 1_700_000_000;

    private Grid grid = new Grid(1, 5);

    /** The first three nodes are the control nodes. */
    @ParameterizedTest
    @CsvSource({"2, 0, 1", "0, 3, 4", "2, 3, 4", "3, 1, 2", "4, 0, 1"})
    void theClusterServesAgainWithTrueLabels(int lagging, int emptied, int removed) {
        runLive();
        long from = now() - 5;
        grid.cluster.machine(lagging).kill();
        grid.run(15);
        TwoLostNodes.loseAndRecover(grid, lagging, emptied, removed);
        // The sums that are checked do not depend on the table's rows.
        grid.confirm("homes");
        grid.run(35);
        grid.cluster.awaitServing();

        long until = now() - 8;
        for (String task : List.of("total", "sums", "joined")) {
            List<JsonNode> results = grid.results(task, from, until);
            assertThat(results).hasSize((int) (until - from + 1));
            assertThat(results.getLast().get("quality").has("gap"))
                    .as("%s", results.getLast())
                    .isFalse();
            results.stream().filter(result -> !result.get("quality").has("gap")).forEach(this::assertSumIsTrue);
        }
        assertThat(grid.results("copy", from, until))
                .map(Grid::rowsOf)
                .isEqualTo(grid.results("early", from, until).stream()
                        .map(Grid::rowsOf)
                        .toList());
    }

    private void assertSumIsTrue(JsonNode result) {
        long end = result.get("window_end").asLong();
        assertThat(sumOf(Grid.rowsOf(result).stream()))
                .as("%s", result)
                .isEqualTo(sumOf(grid.streams.get("readings").stream()
                        .filter(row ->
                                (Long) row.get("ts") >= (end - WINDOW) * 1000 && (Long) row.get("ts") < end * 1000)));
    }

    private static long sumOf(Stream<Map<String, Object>> rows) {
        return rows.mapToLong(row -> (Long) row.getOrDefault("a", 0L)).sum();
    }

    @Test
    void ofThreeNodesNoneIsLeftToSayWhatTheSurvivorMissed() {
        grid = new Grid(1, 3);
        theClusterServesAgainWithTrueLabels(2, 0, 1);

        assertThat(grid.cluster.status(2).streams())
                .flatMap(stream -> stream.partitions())
                .allSatisfy(partition -> assertThat(partition.replicas()).hasSize(2));
    }

    @Test
    void aJoinForgetsTheRowsThatItsTableHasLost() {
        assertThat(Grid.rowsOf(joinAfterItsTableLostAChange())).containsExactly(Map.of("feeder", "north", "a", 1L));
    }

    @Test
    void aJoinHasAGapWhereItsTableHasLostAChange() {
        assertThat(joinAfterItsTableLostAChange().get("quality").has("gap")).isTrue();
    }

    @Test
    void theGapEndsWithTheWindowsThatSawTheTableBeforeItWasConfirmed() {
        JsonNode doubtful = joinAfterItsTableLostAChange();
        grid.apply("tasks: {copy: {sql: 'SELECT feeder, a FROM joined', contract: {ceiling: 6s}}}");
        grid.apply(JOINED.replace("joined:", "later:").replace("LEFT JOIN", "JOIN"));
        grid.advance(START + 50, "homes", "readings");
        assertThat(tablesInDoubt()).containsExactly("homes");

        grid.send("homes", List.of(Map.of("ts", (START + 50) * 1000, "home", 17L, "feeder", "south")));
        grid.send("readings", List.of(Map.of("ts", (START + 55) * 1000, "home", 17L, "a", 1L)));
        grid.run(3);
        grid.confirm("homes");
        grid.advance(START + 70, "homes", "readings");
        grid.confirm("homes");

        assertThat(tablesInDoubt()).isEmpty();
        assertThat(grid.results("joined", START + 25, START + 25)).containsExactly(doubtful);
        for (String task : List.of("joined", "copy", "later")) {
            List<JsonNode> results = grid.results(task, START + 60, START + 61);
            assertThat(results)
                    .as(task)
                    .map(result -> result.get("quality").has("gap"))
                    .containsExactly(true, false);
            assertThat(Grid.rowsOf(results.getLast())).containsExactly(Map.of("feeder", "south", "a", 1L));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theDoubtOutlivesARestore(boolean fromDirectories) {
        var _ = joinAfterItsTableLostAChange();
        if (fromDirectories) {
            grid.salvage();
        } else {
            grid.restore(1);
        }
        grid.advance(START + 70, "homes", "readings");

        assertThat(tablesInDoubt()).containsExactly("homes");
        assertThat(grid.results("joined", START + 60, START + 60)
                        .getFirst()
                        .get("quality")
                        .has("gap"))
                .isTrue();
    }

    private Stream<String> tablesInDoubt() {
        return grid.cluster.status(grid.contact()).streams().stream()
                .filter(StreamStatus::inDoubt)
                .map(StreamStatus::name);
    }

    private JsonNode joinAfterItsTableLostAChange() {
        String terms = "key: [home], time: ts, lateness: 1s, ahead: 10m, clock: manual, partitions: 1";
        grid.apply("streams: {readings: {columns: {ts: TIMESTAMP, home: BIGINT, a: BIGINT}, " + terms + "}}");
        grid.apply("tables: {homes: {columns: {ts: TIMESTAMP, home: BIGINT, feeder: VARCHAR}, " + terms + "}}");
        grid.apply(JOINED);
        grid.advance(START, "homes", "readings");
        grid.send("homes", List.of(Map.of("ts", START * 1000, "home", 17L, "feeder", "north")));
        grid.send("readings", List.of(Map.of("ts", (START + 20) * 1000, "home", 17L, "a", 1L)));
        grid.run(3);
        grid.advance(START + 6, "homes", "readings");
        grid.run(5);
        int lagging = grid.cluster.indexOf(Collections.min(grid.cluster.status(0).streams().stream()
                .filter(stream -> stream.name().equals("homes"))
                .findFirst()
                .orElseThrow()
                .partitions()
                .getFirst()
                .replicas()));
        grid.cluster.machine(lagging).kill();
        grid.send("homes", List.of(Map.of("ts", (START + 7) * 1000, "home", 17L, "feeder", "south")));
        grid.run(8);
        grid.advance(START + 10, "homes");
        grid.run(15);

        TwoLostNodes.loseAndRecover(grid, lagging, 3, 4);
        // Only the replicas that ran all along are left to answer.
        grid.cluster.machine(lagging).kill();
        grid.run(3);
        grid.advance(START + 30, "homes", "readings");

        return grid.results("joined", START + 25, START + 25).getFirst();
    }

    @Test
    void aResultThatOnlyTheLostControlNodesHadSaysThatItIsDecidedAgain() {
        runLive();
        grid.cluster.machine(2).kill();
        grid.run(15);
        long end = now() - 8;
        JsonNode published = grid.results("early", end, end).getFirst();

        TwoLostNodes.loseAndRecover(grid, 2, 0, 1);

        assertThat(Results.doubtsOf(published)).isEmpty();
        grid.run(10);
        for (String task : List.of("early", "copy", "total")) {
            assertThat(grid.results(task, end, end)
                            .getFirst()
                            .at("/quality/doubts")
                            .values())
                    .as(task)
                    .anyMatch(doubt -> doubt.get("cause").asString().equals("decided_again")
                            && doubt.get("from").asLong() < end
                            && end <= doubt.get("to").asLong());
            assertThat(Results.doubtsOf(grid.results(task, end - 20, end - 20).getFirst()))
                    .isEmpty();
            assertThat(Results.doubtsOf(grid.results(task, now() - 8, now() - 8).getFirst()))
                    .doesNotContain("decided_again");
        }
    }

    private void runLive() {
        grid.declare("max_rate: 100, partitions: 2");
        grid.apply(TASKS);
        // Readings come a second or two late, so that an early median differs from the exact one.
        grid.silent = _ -> now() % 2 == 0;
        grid.goLive();
        grid.run(30);
    }

    private long now() {
        return grid.simulation.nowMs() / 1000;
    }
}
