package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus.StreamStatus;
import io.surety.api.Ticket;
import io.surety.simulation.Grid.Return;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** When each doubt begins and ends, in a task, a join and their readers. */
class DoubtsTest {
    private static final String TASKS =
            """
            tasks:
              brief: {sql: "SELECT SUM(a) AS a FROM $w '5' SECOND) GROUP BY window_end", contract: {ceiling: 6s}}
              hourly: {sql: "SELECT home, SUM(a) AS a FROM $w '1' HOUR) GROUP BY window_end, home", contract: {ceiling: 6s}}
              joined:
                sql: SELECT feeder, SUM(a) AS a FROM $w '5' SECOND) AS r JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home GROUP BY window_end, feeder
                contract: {ceiling: 6s}
              reader:
                sql: SELECT feeder, MAX(a) AS a FROM HOP(TABLE joined, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '10' SECOND) GROUP BY window_end, feeder
                contract: {ceiling: 7s}
            """.replace("$w", "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL");
    private static final String HELD = "ahead: 2s, outage: {below: 0.95, lateness: 30s}";

    private final Grid grid = new Grid(1, 3);

    /** The disks cannot tell these apart. */
    @ParameterizedTest
    @EnumSource(names = {"SAME_DISKS", "COPIES"})
    void aStopIsInEveryWindowThatOverlapsIt(Return how) {
        start();
        long stopped = now();
        JsonNode before = at("brief", stopped - 8);
        grid.stopAll(15, how);
        grid.run(40);

        assertThat(at("brief", stopped - 8)).isEqualTo(before);
        JsonNode stop = at("hourly", now() - 6).at("/quality/doubts/0");
        long to = stop.get("to").asLong();
        assertThat(stop.get("from").asLong()).isBetween(stopped - 8, stopped);
        assertThat(to).isBetween(stopped + 17, stopped + 25);
        assertThat(grid.results("brief", stopped, to + 4))
                .map(Results::doubtsOf)
                .containsOnly(List.of("stop readings"));
        assertThat(at("brief", to + 5).get("quality").propertyNames()).doesNotContain("doubts", "gap");
        assertThat(Results.doubtsOf(at("reader", to + 13))).containsExactly("stop homes", "stop readings");
        assertThat(Results.doubtsOf(at("reader", to + 14))).isEmpty();
        assertThat(grid.cluster.status(0).tasks())
                .filteredOn(task -> task.name().equals("hourly"))
                .allMatch(task -> task.recent().withDoubts() > 40);
    }

    /** They are decided before a survey has found its end. */
    @Test
    void theFirstResultsAfterItNameAllItsTime() {
        start();
        long stopped = now();
        grid.stopAll(15, Return.SAME_DISKS);
        grid.run(20);

        assertThat(grid.results("brief", stopped, stopped + 15))
                .map(result -> result.at("/quality/doubts/0/to").asLong())
                .allMatch(to -> to >= stopped + 15);
    }

    /** No reading that a stop could have lost was saved under those terms. */
    @Test
    void itDoesNotReachAsFarAsAnEarlierAheadDid() {
        grid.declare("ahead: 1d");
        grid.run(2);
        start();
        grid.stopAll(5, Return.SAME_DISKS);
        grid.run(30);

        assertThat(Results.doubtsOf(at("hourly", now() - 5))).containsExactly("stop readings");
        assertThat(Results.doubtsOf(at("brief", now() - 5))).isEmpty();
    }

    @Test
    void aConfirmationEndsItForLaterResultsOnly() {
        start();
        grid.stopAll(5, Return.SAME_DISKS);
        grid.run(15);
        long end = now() - 5;
        JsonNode doubtful = at("hourly", end);
        grid.confirm("readings");
        grid.upset(grid.cluster.indexOf(grid.cluster.status(0).controller()), 1, 2);

        assertThat(Results.doubtsOf(doubtful)).containsExactly("stop readings");
        assertThat(at("hourly", end)).isEqualTo(doubtful);
        assertThat(Results.doubtsOf(at("hourly", end + 6))).isEmpty();
    }

    @Test
    void butNotIfItWasMadeBeforeTheStop() {
        start();
        Ticket early = grid.simulation.await(grid.cluster.gateway(0).ticket());
        grid.stopAll(5, Return.SAME_DISKS);

        assertThatThrownBy(() -> grid.simulation.await(grid.cluster.gateway(0).confirmTable("readings", early)))
                .hasMessageContaining("since this request was made");
        grid.run(10);
        assertThat(Results.doubtsOf(at("hourly", now() - 5))).containsExactly("stop readings");
    }

    @Test
    void manyStopsAreAllRemembered() {
        start();
        long first = now();
        IntStream.range(0, 6).forEach(_ -> {
            grid.stopAll(1, Return.SAME_DISKS);
            grid.run(6);
        });

        JsonNode stop = at("hourly", now() - 4).at("/quality/doubts/0");
        assertThat(stop.get("from").asLong()).isLessThan(first);
        assertThat(stop.get("to").asLong()).isGreaterThan(now() - 6);
    }

    @Test
    void secondsThatAreHeldAndFilledLeaveNone() {
        startWithOutage();
        long stopped = now();
        grid.stopAll(12, Return.SAME_DISKS);
        grid.run(50);

        assertThat(grid.results("hourly", stopped - 5, now() - 5))
                .map(Results::doubtsOf)
                .containsOnly(List.of());
        assertThat(Results.doubtsOf(at("joined", stopped + 5))).containsExactly("stop homes");
    }

    /** Senders have had their verdicts, and send nothing again. */
    @Test
    void butAHoldThatRunsOutDoes() {
        startWithOutage();
        long stopped = now();
        grid.stopAll(12, Return.COPIES);
        grid.run(50);

        assertThat(grid.results("hourly", stopped + 2, now() - 5))
                .map(Results::doubtsOf)
                .containsOnly(List.of("stop readings"));
    }

    @Test
    void soDoesOneThatIsGivenUp() {
        startWithOutage();
        long stopped = now();
        grid.stopAll(12, Return.COPIES);
        grid.run(4);
        grid.declare("ahead: 2s");
        grid.run(15);

        assertThat(grid.results("hourly", stopped + 2, now() - 5))
                .map(Results::doubtsOf)
                .containsOnly(List.of("stop readings"));
    }

    /** Its word covers readings that had their verdicts from the disks that are gone. */
    @Test
    void andOneThatASendersProgressEndsWithNoBacklog() {
        declareOutage(HELD.replace("below: 0.95", "senders: declared"));
        goLive();
        runDeclaring(5);
        long stopped = now();
        grid.stopAll(12, Return.COPIES);
        runDeclaring(20);

        assertThat(grid.results("hourly", stopped + 2, now() - 5))
                .map(Results::doubtsOf)
                .containsOnly(List.of("stop readings"));
    }

    @Test
    void orThatSenderHadSentNothingBeforeTheCopies() {
        declareOutage(HELD.replace("below: 0.95", "senders: declared"));
        grid.apply(TASKS);
        runDeclaring(10);
        long stopped = now();
        grid.stopAll(12, Return.COPIES);
        runDeclaring(20);

        assertThat(grid.results("hourly", stopped + 2, now() - 5))
                .map(Results::doubtsOf)
                .containsOnly(List.of("stop readings"));
    }

    @Test
    void butNotOneThatASenderFillsBeforeItPasses() {
        declareOutage(HELD.replace("below: 0.95", "senders: declared"));
        goLive();
        runDeclaring(5);
        long stopped = now();
        grid.stopAll(12, Return.SAME_DISKS);
        grid.run(3);
        runDeclaring(20);

        assertThat(grid.results("hourly", stopped - 5, now() - 5))
                .map(Results::doubtsOf)
                .containsOnly(List.of());
    }

    /** A stream with so little history expects nothing, and so holds nothing. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void andSoDoSecondsThatAreNeverHeld(int secondsOfReadings) {
        declareOutage(HELD);
        grid.apply(TASKS);
        grid.run(10);
        IntStream.range(0, secondsOfReadings).forEach(_ -> grid.sendAt(grid.simulation.nowMs()));
        grid.run(2);
        long stopped = now();
        grid.stopAll(12, Return.COPIES);
        grid.run(20);

        assertThat(grid.results("hourly", stopped + 2, now() - 5))
                .map(Results::doubtsOf)
                .containsOnly(List.of("stop readings"));
    }

    /** No leader holds these seconds at all, since they come due long after its return. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4, 9})
    void andThoseOfASparseStreamWithALongLateness(int everySeconds) {
        grid.declare("ahead: 2s");
        grid.apply("streams: {readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT},"
                + " key: [home, plug], time: ts, lateness: 30s, ahead: 2s, outage: {below: 0.95, lateness: 15m}}}");
        grid.apply(
                "tasks: {each: {sql: \"SELECT SUM(a) AS a FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)"
                        + " GROUP BY window_end\", contract: {ceiling: 32s}}}");
        runSending(20, everySeconds);
        long stopped = now();
        grid.stopAll(8, Return.SAME_DISKS);
        runSending(55, everySeconds);

        assertThat(grid.results("each", stopped + 2, stopped + 8))
                .map(Results::doubtsOf)
                .containsOnly(List.of("stop readings"));
    }

    private void runSending(int seconds, int everySeconds) {
        for (int second = 0; second < seconds; second++) {
            if (everySeconds > 0 && second % everySeconds == everySeconds - 1) {
                grid.sendAt(grid.simulation.nowMs());
            }
            grid.run(1);
        }
    }

    @Test
    void aDeclaredReturnLeavesTablesInDoubt() {
        start();
        grid.stopAll(5, Return.DECLARED_COPIES);
        assertJoinsAreInDoubtUntilConfirmed();
    }

    @Test
    void soDoesARestore() {
        start();
        grid.restore(5);
        assertJoinsAreInDoubtUntilConfirmed();
        assertThat(Results.doubtsOf(at("hourly", now() - 5))).isEmpty();
    }

    private void assertJoinsAreInDoubtUntilConfirmed() {
        grid.run(35);
        assertThat(grid.cluster.status(0).streams())
                .filteredOn(StreamStatus::inDoubt)
                .map(StreamStatus::name)
                .containsExactlyInAnyOrder("homes", "feeders");
        assertThat(Results.doubtsOf(at("brief", now() - 5))).isEmpty();
        long confirmed = now() + 1;
        grid.confirm("homes");
        grid.run(22);

        assertThat(Results.doubtsOf(at("joined", confirmed + 4))).containsExactly("restored_table homes");
        assertThat(Results.doubtsOf(at("joined", confirmed + 6))).isEmpty();
        assertThat(Results.doubtsOf(at("reader", confirmed + 13))).containsExactly("restored_table homes");
        assertThat(Results.doubtsOf(at("reader", confirmed + 15))).isEmpty();
    }

    /** Each restarted node may be elected before it has joined. */
    @Test
    void faultsThatAMajoritySurvivesLeaveNone() {
        start();
        long from = now();
        for (int turn = 0; turn < 6; turn++) {
            grid.upset(grid.cluster.indexOf(grid.cluster.status(0).controller()), 1 + turn % 3, turn / 3);
        }

        assertThat(grid.results("reader", from, now() - 6))
                .map(Results::doubtsOf)
                .containsOnly(List.of());
    }

    private void start() {
        grid.declare("ahead: 2s");
        goLive();
    }

    private void startWithOutage() {
        declareOutage(HELD);
        goLive();
    }

    private void declareOutage(String fields) {
        grid.declare("ahead: 2s");
        grid.apply("streams: {readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT},"
                + " key: [home, plug], time: ts, lateness: 3s, remember: 20s, " + fields + "}}");
        grid.steady = true;
    }

    private void goLive() {
        grid.apply(TASKS);
        grid.goLive();
        grid.run(20);
    }

    private void runDeclaring(int seconds) {
        for (int second = 0; second < seconds; second++) {
            grid.simulation.await(grid.cluster.gateway(0).declareProgress("readings", "gateway", now() - 1));
            grid.run(1);
        }
    }

    private JsonNode at(String task, long windowEnd) {
        return grid.results(task, windowEnd, windowEnd).getFirst();
    }

    private long now() {
        return grid.simulation.nowMs() / 1000;
    }
}
