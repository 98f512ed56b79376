package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus.StreamStatus;
import io.surety.api.Ticket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Labels after a loss that also took the control state's latest changes, or its receipts. */
class LostStateTest {
    private static final long T = 1_700_000_000;
    private static final String TASK = """
            tasks:
              n:
                sql: SELECT COUNT(*) AS n FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end
                contract: {ceiling: 6s}
            """;

    private final Grid grid = new Grid(1, 3);

    @Test
    void aTableIsInDoubtThoughOnlyOpenSecondsOfItsManualClockWereLost() {
        start("clock: manual");
        grid.advance(T, "homes");
        grid.run(6);
        loseTwoAfter(() -> grid.send("homes", List.of(Map.of("ts", T * 1000, "home", 1L, "feeder", "f2", "fuse", 1L))));

        assertThat(inDoubt()).contains("homes");
        grid.confirm("homes");
        grid.run(1);
        assertThat(inDoubt()).doesNotContain("homes");
    }

    @Test
    @ExpectedToFail(value = "the doubt ends at the survivor's old time", withExceptions = AssertionError.class)
    void resultsThatAManualClockDecidesAgainSaySo() {
        start("clock: manual, ahead: 1m");
        grid.advance(T, "readings");
        grid.run(6);
        loseTwoAfter(() -> {
            sendReading(T + 5);
            grid.run(2);
            grid.advance(T + 20, "readings");
        });
        grid.advance(T + 20, "readings");

        assertOneReadingOrALabel(T + 5);
    }

    @Test
    @ExpectedToFail(value = "the gap ends at the survivor's old ahead", withExceptions = AssertionError.class)
    void aGapReachesAsFarAsALostAheadDid() {
        start("ahead: 1s");
        long second = now() + 45;
        loseTwoAfter(() -> {
            grid.declare("ahead: 5m, partitions: 1");
            grid.run(4);
            sendReading(second);
        });
        grid.run(30);

        assertOneReadingOrALabel(second);
    }

    @Test
    @ExpectedToFail(value = "a table's lost change has no version", withExceptions = AssertionError.class)
    void aConfirmationFromBeforeARemovalEndsNothing() {
        start("ahead: 1s");
        Ticket early = grid.simulation.await(grid.cluster.gateway(2).ticket());
        TwoLostNodes.loseAndRecover(grid, 2, 0, 1);
        grid.run(3);

        assertStaysInDoubtThrough(early);
    }

    @Test
    @ExpectedToFail(value = "a ticket does not name its cluster", withExceptions = AssertionError.class)
    void norDoesOneFromBeforeARestore() {
        start("ahead: 1s");
        BackupMachine operator = new BackupMachine(grid.simulation);
        operator.backUp(grid.cluster);
        grid.run(6);
        Ticket early = grid.simulation.await(grid.cluster.gateway(0).ticket());
        grid.moveTo(operator.restore(3));

        assertStaysInDoubtThrough(early);
    }

    @Test
    @ExpectedToFail(value = "keys owe nothing until they report again", withExceptions = AssertionError.class)
    void theSecondsPastARestoresGapAreHeldOrLabelled() {
        start("ahead: 1s");
        grid.apply(
                "streams: {readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT}, key: [home, plug],"
                        + " time: ts, lateness: 3s, remember: 20s, ahead: 1s, partitions: 1, outage: {below: 0.95, lateness: 5m}}}");
        grid.steady = true;
        grid.goLive();
        grid.run(25);
        grid.silent = _ -> true;
        grid.restore(0);
        grid.run(20);
        long second = now() - 8;
        grid.silent = _ -> false;
        grid.run(15);

        JsonNode result = grid.results("n", second, second).getFirst();
        assertThat(isLabelled(result) || result.at("/rows/0/0").asLong(0) > 0)
                .as("%s", result)
                .isTrue();
    }

    private void start(String terms) {
        grid.declare(terms + ", partitions: 1");
        grid.apply(TASK);
        grid.run(6);
    }

    /** The third node is away while something happens. */
    private void loseTwoAfter(Runnable change) {
        grid.cluster.machine(2).kill();
        grid.run(2);
        change.run();
        grid.run(3);
        TwoLostNodes.loseAndRecover(grid, 2, 0, 1);
    }

    private void sendReading(long second) {
        grid.send("readings", List.of(Map.of("ts", second * 1000, "home", 1L, "plug", 1L, "a", 1L)));
    }

    private void assertOneReadingOrALabel(long second) {
        JsonNode result = grid.results("n", second + 1, second + 1).getFirst();
        assertThat(isLabelled(result) || result.at("/rows/0/0").asLong(0) == 1)
                .as("%s", result)
                .isTrue();
    }

    private void assertStaysInDoubtThrough(Ticket early) {
        var _ = grid.simulation.await(
                grid.cluster.gateway(2).confirmTable("homes", early).handle((_, _) -> true));
        grid.run(1);
        assertThat(inDoubt()).contains("feeders").contains("homes");
    }

    private static boolean isLabelled(JsonNode result) {
        return result.get("quality").has("gap") || result.get("quality").has("doubts");
    }

    private List<String> inDoubt() {
        return grid.cluster.status(2).streams().stream()
                .filter(StreamStatus::inDoubt)
                .map(StreamStatus::name)
                .toList();
    }

    private long now() {
        return grid.simulation.nowMs() / 1000;
    }
}
