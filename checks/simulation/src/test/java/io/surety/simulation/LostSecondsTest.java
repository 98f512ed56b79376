package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Two replicas are lost of a partition that no task reads directly. The control nodes keep their majority. */
class LostSecondsTest {
    private static final long START = 1_700_000_000;
    private static final String TERMS = "key: [home], time: ts, lateness: 1s, ahead: 10m, clock: manual, partitions: 1";
    private static final String HOMES = "{homes: {columns: {ts: TIMESTAMP, home: BIGINT, feeder: BIGINT}, " + TERMS;
    private static final String JOIN = "SELECT feeder, SUM(a) AS a FROM " + window("readings")
            + " AS r JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home GROUP BY window_end, feeder";

    private final Grid grid = new Grid(1, 5);

    /** With no wait, the controller never learns that those seconds had closed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void aJoinHasAGapOverItsTablesLostSeconds(int secondsBeforeTheLoss) {
        start("tables: " + HOMES + "}}");
        addTask(JOIN);
        changeAHomeAndLoseTwo(true, secondsBeforeTheLoss);

        assertThat(gapAt(5)).isEmpty();
        assertThat(gapAt(12)).containsExactly(5L, 9L);
    }

    @Test
    void butNoneIfTheThirdCopyIsWhole() {
        start("tables: " + HOMES + "}}");
        addTask(JOIN);
        changeAHomeAndLoseTwo(false, 10);

        assertThat(gapAt(12)).isEmpty();
        assertThat(Grid.rowsOf(grid.results("t", START + 12, START + 12).getFirst()))
                .containsExactly(Map.of("feeder", 2L, "a", 1L));
    }

    @Test
    void soHasATaskThatIsAddedLaterToAStreamThatHadNone() {
        start("streams: " + HOMES + ", retain: 1h}}");
        changeAHomeAndLoseTwo(true, 10);
        addTask("SELECT COUNT(*) AS a FROM " + window("homes") + " GROUP BY window_end");

        assertThat(gapAt(12)).containsExactly(5L, 9L);
    }

    /** The third replica is only cut off, so it has no doubt of its own disk. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLiveGapReachesReadingsThatWereSentAhead(boolean removedFirst) {
        start("streams: " + HOMES.replace("10m, clock: manual", "1m") + "}}");
        addTask("SELECT COUNT(*) AS a FROM " + window("homes") + " GROUP BY window_end");
        grid.run(10);
        int third = thirdReplica();
        grid.simulation.network().isolate(grid.cluster.machine(third).address());
        grid.run(3);
        long second = grid.simulation.nowMs() / 1000 + 55;
        grid.send("homes", List.of(Map.of("ts", second * 1000, "home", 17L, "feeder", 2L)));
        grid.run(5);
        grid.simulation.schedule(1_000, grid.simulation.network()::healAll);
        if (removedFirst) {
            assertThat(TwoLostNodes.loseAndRemoveFirst(grid, third, 3, 4))
                    .anyMatch(warning -> warning.contains("homes") && warning.contains("if n4 returns on an empty"));
        } else {
            TwoLostNodes.loseAndRecover(grid, third, 3, 4);
        }
        grid.run(40);

        JsonNode result = grid.results("t", second + 5, second + 5).getFirst();
        assertThat(Grid.rowsOf(result)).doesNotContain(Map.of("a", 1L));
        assertThat(result.get("quality").has("gap")).as("%s", result).isTrue();
    }

    @Test
    void aRemovalThatIsOverGivesNoGapWhenAllNodesStartAndOneIsEmpty() {
        grid.apply("streams: " + HOMES.replace("10m, clock: manual, partitions: 1", "5s, partitions: 4") + "}}");
        addTask("SELECT COUNT(*) AS a FROM " + window("homes") + " GROUP BY window_end");
        grid.cluster.machine(4).kill();
        grid.run(TwoLostNodes.REMOVAL_AFTER_SECONDS);
        grid.simulation.await(grid.cluster.gateway(0).removeNode(grid.cluster.id(4)));
        grid.run(30);
        long stopped = grid.simulation.nowMs() / 1000;
        IntStream.range(0, 4).forEach(node -> grid.cluster.machine(node).kill());
        grid.cluster.machine(3).disk().wipe();
        IntStream.range(0, 4).forEach(grid.cluster::restart);
        grid.run(20);

        assertThat(grid.results("t", stopped - 10, stopped + 15))
                .noneMatch(result -> result.get("quality").has("gap"));
    }

    /** The second change would let the first terms be forgotten. */
    @Test
    void aLiveGapReachesReadingsThatWereSentBeforeAheadWasShortened() {
        String live = "streams: " + HOMES.replace("10m, clock: manual", "%s, remember: 1s") + "}}";
        start(live.formatted("5m"));
        addTask("SELECT COUNT(*) AS a FROM " + window("homes") + " GROUP BY window_end");
        grid.run(10);
        long second = grid.simulation.nowMs() / 1000 + 290;
        grid.apply(live.formatted("10s"));
        grid.apply(live.formatted("5s"));
        grid.run(200);
        TwoLostNodes.loseAndRecover(grid, thirdReplica(), 3, 4);
        grid.run(150);

        assertThat(gapAt(second - START)).isNotEmpty();
        assertThat(gapAt(second - START + 60)).isEmpty();
    }

    private void start(String homes) {
        grid.apply("streams: {readings: {columns: {ts: TIMESTAMP, home: BIGINT, a: BIGINT}, " + TERMS + "}}");
        grid.apply(homes);
    }

    private void addTask(String sql) {
        grid.apply("tasks: {t: {sql: \"" + sql + "\", contract: {ceiling: 6s}}}");
    }

    private void changeAHomeAndLoseTwo(boolean thirdLags, int secondsBeforeTheLoss) {
        advance(0, "homes", "readings");
        grid.send("homes", List.of(Map.of("ts", START * 1000, "home", 17L, "feeder", 1L)));
        grid.send("readings", List.of(Map.of("ts", (START + 8) * 1000, "home", 17L, "a", 1L)));
        grid.run(3);
        advance(6, "homes", "readings");
        grid.run(5);
        int third = thirdReplica();
        if (thirdLags) {
            grid.cluster.machine(third).kill();
        }
        grid.send("homes", List.of(Map.of("ts", (START + 7) * 1000, "home", 17L, "feeder", 2L)));
        grid.run(8);
        advance(10, "homes");
        grid.run(secondsBeforeTheLoss);
        TwoLostNodes.loseAndRecover(grid, third, 3, 4);
        advance(30, "homes", "readings");
    }

    private int thirdReplica() {
        List<String> replicas = grid.cluster.status(0).streams().stream()
                .filter(stream -> stream.name().equals("homes"))
                .flatMap(stream -> stream.partitions().getFirst().replicas().stream())
                .toList();
        assertThat(replicas).contains("n4", "n5");
        return grid.cluster.indexOf(Collections.min(replicas));
    }

    private List<Long> gapAt(long second) {
        return grid.results("t", START + second, START + second).getFirst().at("/quality/gap").values().stream()
                .map(edge -> edge.asLong() - START)
                .toList();
    }

    private void advance(long second, String... streams) {
        grid.advance(START + second, streams);
    }

    private static String window(String stream) {
        return "HOP(TABLE " + stream + ", DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)";
    }
}
