package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus.PartitionStatus;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Two of a partition's nodes are lost, and the third has missed more than a few readings. */
class OldSurvivorTest {
    private static final int HOMES = 10;
    private static final String STREAM = """
            streams:
              %s: {columns: {ts: TIMESTAMP, home: BIGINT}, time: ts, key: [home], lateness: 3s, remember: 1s, clock: %s, partitions: %d}
            """;
    private static final String TASK = """
            tasks:
              n:
                sql: SELECT home, COUNT(*) AS n FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '%d' SECOND) GROUP BY window_end, home
                contract: {ceiling: 9s}
            """;

    private final Grid grid = new Grid(1, 5);
    private final NavigableSet<Long> fed = new TreeSet<>();
    private String clock = "";
    private int homes = HOMES;

    @Test
    void itHasMissedItsSplit() {
        startAndStopOne("wall", 100);
        grid.apply(STREAM.formatted("readings", clock, 2));
        feed(45);
        assertThat(first().state()).isEqualTo("retired");

        recover(100);
    }

    /** The loss comes before its children have closed past the fence, or soon after. */
    @ParameterizedTest
    @CsvSource({"wall, 0", "wall, 8", "manual, 0", "manual, 12"})
    void itHasJustMissedItsSplit(String kind, int secondsLater) {
        startAndStopOne(kind, 20);
        grid.apply(STREAM.formatted("readings", clock, 2));
        for (int second = 0; second < 45 && !first().state().equals("retired"); second++) {
            feed(1);
        }
        assertThat(first().state()).isEqualTo("retired");
        feed(secondsLater);

        recover(20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"wall", "manual"})
    void allItsBlocksAreBelowTheFloor(String kind) {
        startAndStopOne(kind, 1);
        feed(70);

        recover(1);
    }

    /** A start of all control nodes forgets how far the table was seen to be closed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTablesGapBeginsBeforeItsLostChange(boolean controlRestarts) {
        grid.apply(STREAM.formatted("other", "wall", 1));
        grid.apply("tables: {homes: {columns: {ts: TIMESTAMP, home: BIGINT, feeder: BIGINT}, time: ts, key: [home],"
                + " lateness: 3s, remember: 1s, partitions: 1}}");
        grid.apply(
                "tasks: {n: {sql: \"SELECT feeder, COUNT(*) AS n FROM HOP(TABLE other, DESCRIPTOR(ts), INTERVAL '1' SECOND,"
                        + " INTERVAL '1' SECOND) AS r JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home"
                        + " GROUP BY window_end, feeder\", contract: {ceiling: 9s}}}");
        grid.run(8);
        grid.cluster.machine(0).kill();
        grid.run(4);
        long changed = now();
        grid.send("homes", List.of(Map.of("ts", changed * 1000, "home", 1L, "feeder", 2L)));
        grid.run(85);
        if (controlRestarts) {
            grid.cluster.machine(1).kill();
            grid.cluster.machine(2).kill();
        }
        TwoLostNodes.loseAndRecover(grid, 0, 3, 4);
        grid.run(10);
        JsonNode result = grid.results("n", now() - 8, now() - 8).getFirst();
        assertThat(result.at("/quality/gap/0").asLong()).as("%s", result).isBetween(changed - 10, changed);
    }

    /** No reading enters or leaves the window after the loss, and each pause has other replicas answer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theReplicasOfARangeAgreeOnWhatWasCountedBeforeTheLoss(boolean oneRestarts) {
        clock = "wall";
        grid.apply(STREAM.formatted("readings", clock, 5));
        grid.apply("tasks: {n: {sql: \"SELECT COUNT(*) AS n, MEDIAN(home) AS d FROM HOP(TABLE readings, DESCRIPTOR(ts),"
                + " INTERVAL '1' SECOND, INTERVAL '1' HOUR) GROUP BY window_end\", contract: {ceiling: 9s}}}");
        homes = 200;
        feed(20);
        grid.cluster.machine(0).kill();
        feed(20);
        grid.run(2);
        if (oneRestarts) {
            grid.simulation.schedule(TwoLostNodes.REMOVAL_AFTER_SECONDS * 1_000 + 500, grid.cluster.machine(1)::kill);
        }
        TwoLostNodes.loseAndRecover(grid, 0, 3, 4);
        long from = now() - 8;
        IntStream.range(0, 4).forEach(node -> grid.upset(node, 0, 4));
        assertThat(grid.results("n", from, now() - 5).stream().map(Grid::rowsOf).distinct())
                .hasSize(1);
    }

    private void startAndStopOne(String kind, int window) {
        clock = kind;
        // It takes the first three nodes, so that two control nodes have no copy of the other.
        grid.apply(STREAM.formatted("other", clock, 1));
        grid.apply(STREAM.formatted("readings", clock, 1) + TASK.formatted(window));
        feed(8);
        assertThat(first().replicas()).map(grid.cluster::indexOf).containsExactlyInAnyOrder(0, 3, 4);
        grid.cluster.machine(0).kill();
        feed(6);
    }

    private void recover(int window) {
        TwoLostNodes.loseAndRecover(grid, 0, 3, 4);
        if (clock.equals("manual")) {
            // As the manual asks: the gap covers only closed seconds.
            fed.tailSet(fed.last() - 3).forEach(this::send);
        }
        long resumed = now();
        feed(window + 15);

        grid.cluster.awaitServing();
        assertThat(grid.cluster.status(1).decisions())
                .filteredOn(decision -> decision.action().startsWith("gave up readings"))
                .map(decision -> decision.action())
                .doesNotHaveDuplicates();
        for (JsonNode result : grid.results("n", fed.first() + 1, resumed + window)) {
            long end = result.get("window_end").asLong();
            long sent = fed.subSet(end - window, end).size();
            if (!result.get("quality").has("gap")) {
                assertThat(Grid.rowsOf(result))
                        .as("%s", result)
                        .hasSize(sent == 0 ? 0 : HOMES)
                        .allMatch(row -> Objects.equals(row.get("n"), sent));
            }
        }
        JsonNode whole =
                grid.results("n", resumed + window + 5, resumed + window + 5).getFirst();
        assertThat(whole.get("quality").has("gap")).isFalse();
        assertThat(Grid.rowsOf(whole)).hasSize(HOMES).map(row -> row.get("n")).containsOnly((long) window);
    }

    private void feed(int seconds) {
        for (long second = now(), end = second + seconds; second < end; second++) {
            long timeMs = second * 1000;
            if (clock.equals("manual")) {
                grid.advance(second, "readings");
            }
            send(second);
            fed.add(second);
            grid.simulation.runFor(Math.max(1, timeMs + 1000 - grid.simulation.nowMs()));
        }
    }

    private void send(long second) {
        grid.send(
                "readings",
                LongStream.range(0, homes)
                        .mapToObj(home -> Map.<String, Object>of("ts", second * 1000, "home", home))
                        .toList());
    }

    private PartitionStatus first() {
        return grid.cluster.status(1).streams().stream()
                .filter(stream -> stream.name().equals("readings"))
                .findFirst()
                .orElseThrow()
                .partitions()
                .getFirst();
    }

    private long now() {
        return grid.simulation.nowMs() / 1000;
    }
}
