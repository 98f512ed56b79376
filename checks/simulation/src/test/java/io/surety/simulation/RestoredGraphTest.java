package io.surety.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus.TaskStatus;
import io.surety.control.ControlSnapshot;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The labels of joins and readers, after a restore. */
class RestoredGraphTest {
    private static final String SECONDS = "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)";
    private static final String JOIN = """
            streams: {readings: {columns: {ts: TIMESTAMP, home: BIGINT, a: BIGINT}, key: [home], time: ts, lateness: 1s, clock: %s}}
            tables: {homes: {columns: {ts: TIMESTAMP, home: BIGINT, feeder: VARCHAR}, key: [home], time: ts, lateness: 1s, clock: %s}}
            tasks:
              joined:
                sql: SELECT feeder, SUM(a) AS a FROM %s AS r JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home GROUP BY window_end, feeder
                contract: {ceiling: 10m}
            """;

    private final Grid grid = new Grid(1, 3);

    @ParameterizedTest
    @CsvSource({"manual, wall, readings", "wall, manual, homes"})
    void aJoinHasJustTheGapOfItsLiveSide(String ofReadings, String ofHomes, String manual) {
        grid.apply(JOIN.formatted(ofReadings, ofHomes, SECONDS));
        advance(manual);
        grid.run(20);
        long backedUp = now();
        grid.restore(5);
        grid.run(20);
        advance(manual);

        assertThat(grid.results("joined", backedUp - 10, backedUp - 5))
                .noneMatch(result -> result.get("quality").has("gap"));
        assertThat(grid.results("joined", backedUp + 2, backedUp + 14))
                .allMatch(result -> result.get("quality").has("gap"));
    }

    @Test
    void aJoinIsInDoubtWhileItsTableLacksAChange() {
        grid.apply(JOIN.formatted("wall", "wall", SECONDS));
        sendForHome("homes", "feeder", "north");
        BackupMachine operator = new BackupMachine(grid.simulation);
        operator.backUp(grid.cluster);
        sendForHome("homes", "feeder", "south");
        grid.moveTo(operator.restore(3));
        grid.run(30);
        long end = now() + 1;
        sendForHome("readings", "a", 1L);

        JsonNode result = grid.results("joined", end, end).getFirst();
        assertThat(Grid.rowsOf(result).getFirst()).containsEntry("feeder", "north");
        assertThat(Results.doubtsOf(result)).containsExactly("restored_table homes");
        assertThat(result.get("quality").has("gap")).isFalse();
    }

    private void sendForHome(String stream, String column, Object value) {
        grid.send(stream, List.of(Map.of("ts", grid.simulation.nowMs(), "home", 17L, column, value)));
        grid.run(5);
    }

    @Test
    void theStatusCountsTheRecentResultsThatHaveAGap() {
        grid.apply(JOIN.formatted("wall", "wall", SECONDS));
        grid.run(70);
        grid.restore(5);
        grid.run(20);
        TaskStatus task = grid.cluster.status(0).tasks().getFirst();

        assertThat(grid.results("joined", task.newest() - 59, task.newest()))
                .filteredOn(result -> result.get("quality").has("gap"))
                .isNotEmpty()
                .hasSize(task.recent().withGap());
    }

    /** The slow network has a result decided between any two of the snapshots. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600, 800})
    void aReaderHasTheRowsThatItsInputEndsUpWith(int phaseMs) {
        grid.declare("max_rate: 100");
        grid.apply("""
                tasks:
                  early:
                    sql: SELECT MEDIAN(a) AS a FROM HOP(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND) GROUP BY window_end
                    contract: {quality: {rank_error: 0.49}, ceiling: 1s}
                  copy: {sql: SELECT a FROM early, contract: {ceiling: 6s, fallback: {inherit: true}}}
                  second: {sql: SELECT a FROM copy, contract: {ceiling: 6s, fallback: {inherit: true}}}
                  third: {sql: SELECT a FROM second, contract: {ceiling: 6s, fallback: {inherit: true}}}
                """);
        grid.goLive();
        IntStream.range(0, 3)
                .forEach(node -> grid.simulation
                        .network()
                        .delaySending(grid.cluster.machine(node).address(), 30));
        grid.simulation.runFor(20_000 + phaseMs);
        long at = now();
        grid.restore(1);
        grid.run(15);

        assertThat(grid.results("copy", at - 3, at + 3))
                .map(Grid::rowsOf)
                .isEqualTo(grid.results("early", at - 3, at + 3).stream()
                        .map(Grid::rowsOf)
                        .toList());
    }

    /** The node that takes the snapshots stalls once it has asked for the control group's, and results go on meanwhile. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void soItHasIfRowsAreWithheldInTheMiddleOfTheBackup(int nodesPastTheController) {
        grid.declare("partitions: 1");
        grid.apply("""
                streams:
                  readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT}, key: [home, plug], time: ts,
                    lateness: 3s, remember: 20s, partitions: 1, outage: {below: 0.95, lateness: 5m, keys: silent}}
                tasks:
                  sums:
                    sql: SELECT home, SUM(a) AS a FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND) GROUP BY window_end, home
                    contract: {ceiling: 4s, fallback: {min_coverage: 0.5}}
                  copy: {sql: "SELECT home, a FROM sums", contract: {ceiling: 6s, fallback: {inherit: true}}}
                """);
        grid.steady = true;
        grid.goLive();
        grid.run(30);
        grid.silent = home -> home < 6;
        grid.run(12);
        BackupMachine operator = new BackupMachine(grid.simulation);
        operator.firstNode = (grid.cluster.indexOf(grid.cluster.status(0).controller()) + nodesPastTheController) % 3;
        grid.simulation.runFor(1_900 - grid.simulation.nowMs() % 1_000);
        AtomicInteger stalls = new AtomicInteger();
        grid.simulation.network().eavesdrop((_, message) -> {
            if (new String(message, ISO_8859_1).contains(ControlSnapshot.TAKE.name())
                    && stalls.getAndIncrement() == 0) {
                grid.simulation.schedule(
                        0, () -> grid.cluster.machine(operator.firstNode).pause(1_000));
            }
        });
        long at = now();
        operator.backUp(grid.cluster);
        JsonNode published = grid.results("sums", at - 2, at - 2).getFirst();
        grid.moveTo(operator.restore(3));
        grid.run(15);

        assertThat(published.get("rows")).hasSize(18);
        for (String task : List.of("sums", "copy")) {
            assertThat(grid.results(task, at - 2, at - 2).getFirst().get("rows"))
                    .as(task)
                    .hasSize(24);
        }
    }

    private void advance(String stream) {
        grid.simulation.await(grid.cluster.gateway(0).advanceClock(stream, grid.simulation.nowMs()));
    }

    private long now() {
        return grid.simulation.nowMs() / 1000;
    }
}
