package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus.StreamStatus;
import io.surety.api.MqttSessions.Answer;
import io.surety.api.MqttSessions.Bind;
import io.surety.api.MqttSessions.Caller;
import io.surety.api.MqttSessions.Connection;
import io.surety.api.MqttSessions.Guess;
import io.surety.api.MqttSessions.Guessed;
import io.surety.api.MqttSessions.InSession;
import io.surety.api.MqttSessions.Open;
import io.surety.api.MqttSessions.Opened;
import io.surety.api.MqttSessions.Packet;
import io.surety.api.MqttSessions.Reply;
import io.surety.api.MqttSessions.Stamped;
import io.surety.api.MqttSessions.Status;
import io.surety.api.MqttSessions.Step;
import io.surety.api.MqttSessions.Wish;
import io.surety.platform.sim.SimulatedDisk;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** n5 is lost and removed. Each other step happens to n4, and their order must not decide what is labelled. */
class RemovalOrdersTest {
    private static final String TERMS =
            "{columns: {ts: TIMESTAMP, home: BIGINT, a: BIGINT}, key: [home], time: ts, lateness: 1s, partitions: %d}";

    private final Grid grid = new Grid(1, 5);
    private final SimulatedCluster cluster = grid.cluster;
    private int groups;
    private long connections;
    private long lostAt;

    static List<String> withItsDiskLost() {
        return List.of(
                "wipe start remove",
                "wipe remove start",
                "wipe start stop remove start",
                "wipe start stop start remove",
                "wipe start remove stop start",
                "wipe remove start stop start",
                "wipe start cut remove heal",
                "wipe start stop wipe remove start",
                "start stop remove wipe start");
    }

    @ParameterizedTest
    @MethodSource("withItsDiskLost")
    void whatBothHeldIsLabelledAndNothingElse(String steps) {
        declareSpared();
        declareShared();
        List<Integer> shared = loseBoth();
        follow(steps);

        assertThat(hasGap("wide")).isTrue();
        assertThat(hasGap("spared")).isFalse();
        assertThat(inDoubt()).containsExactly("homes");
        assertThat(knowingOfALoss()).isEqualTo(shared);
    }

    @ParameterizedTest
    @MethodSource("withItsDiskLost")
    void sessionsKnowOfTheirLossThoughNoStreamLostAnything(String steps) {
        declareSpared();
        List<Integer> shared = loseBoth();
        follow(steps);

        assertThat(hasGap("spared")).isFalse();
        assertThat(knowingOfALoss()).isEqualTo(shared);
    }

    /** Some of these join after the removal is planned, and before it is committed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20, 40, 80, 160, 320})
    void soTheyDoIfTheEmptyNodeStartsDuringTheRemoval(int aheadMs) {
        declareSpared();
        List<Integer> shared = loseBoth();
        cluster.machine(3).disk().wipe();
        cluster.restart(3);
        grid.simulation.runFor(aheadMs);
        follow("remove");

        assertThat(knowingOfALoss()).isEqualTo(shared);
    }

    /** Its disk is sound, but an old one would look the same. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "start remove",
                "remove start",
                "start stop remove start",
                "start cut remove heal",
                "start leave start remove"
            })
    void aRestartThatHasNotCaughtUpCountsAsALoss(String steps) {
        returnToALiveCopy(_ -> {}, steps);
    }

    @ParameterizedTest
    @ValueSource(strings = {"remove", "cut remove heal", "leave start remove", "remove stop wipe start"})
    void nothingIsLabelledIfItHasCaughtUpSinceItsStart(String steps) {
        declareSpared();
        declareShared();
        follow("stop wipe start");
        holdAMessageInEachGroup();
        lostAt = grid.simulation.nowMs() / 1000;
        cluster.machine(4).kill();
        grid.run(TwoLostNodes.REMOVAL_AFTER_SECONDS);
        follow(steps);
        assertNothingIsLabelled();
    }

    @ParameterizedTest
    @ValueSource(strings = {"start remove", "remove start", "start stop start remove", "start stop remove start"})
    void aCopyOfItsRunningDirectoryCountsAsALoss(String steps) {
        returnToALiveCopy(cluster.machine(3).disk()::restore, steps);
    }

    private void returnToALiveCopy(Consumer<SimulatedDisk.Copy> goBack, String steps) {
        declareSpared();
        declareShared();
        grid.run(5);
        SimulatedDisk.Copy copy = cluster.machine(3).disk().copy();
        List<Integer> shared = loseBoth();
        goBack.accept(copy);
        follow(steps);

        assertThat(hasGap("wide")).isTrue();
        assertThat(hasGap("spared")).isFalse();
        assertThat(inDoubt()).containsExactly("homes");
        assertThat(knowingOfALoss()).isEqualTo(shared);
    }

    @Test
    void soDoesACopyFromACleanStop() {
        declareSpared();
        declareShared();
        follow("leave");
        SimulatedDisk.Copy copy = cluster.machine(3).disk().copy();
        follow("start");
        loseBoth();
        cluster.machine(3).disk().restore(copy);
        follow("start remove");
        assertThat(hasGap("wide")).isTrue();
        assertThat(hasGap("spared")).isFalse();
    }

    private void assertNothingIsLabelled() {
        assertThat(hasGap("wide")).isFalse();
        assertThat(grid.results("of_wide", lostAt, grid.simulation.nowMs() / 1000))
                .flatMap(Results::doubtsOf)
                .isEmpty();
        assertThat(inDoubt()).isEmpty();
        assertThat(knowingOfALoss()).isEmpty();
    }

    /** Its one partition is on the control nodes. */
    private void declareSpared() {
        declareCounted("spared", 1);
        groups = grid.simulation.await(cluster.gateway(0).sessions().groups(true));
    }

    private void declareShared() {
        declareCounted("wide", 5);
        grid.apply("tables: {homes: " + TERMS.formatted(5) + "}");
    }

    private void declareCounted(String stream, int partitions) {
        grid.apply("streams: {" + stream + ": " + TERMS.formatted(partitions) + "}");
        grid.apply("tasks: {of_" + stream + ": {sql: \"SELECT COUNT(*) AS a FROM HOP(TABLE " + stream
                + ", DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' SECOND) GROUP BY window_end\","
                + " contract: {ceiling: 6s}}}");
    }

    /** Returns the groups of sessions that were on both. */
    private List<Integer> loseBoth() {
        holdAMessageInEachGroup();
        grid.run(5);
        lostAt = grid.simulation.nowMs() / 1000;
        cluster.machine(3).kill();
        cluster.machine(4).kill();
        grid.run(TwoLostNodes.REMOVAL_AFTER_SECONDS);
        List<String> atRisk = grid.simulation.await(cluster.gateway(0).removeNodes(List.of("n5"), true));
        List<Integer> shared = IntStream.range(0, groups)
                .filter(group -> atRisk.stream().anyMatch(line -> line.startsWith("group " + group + " of the MQTT")))
                .boxed()
                .toList();
        assertThat(shared).hasSizeBetween(1, groups - 1);
        return shared;
    }

    private void follow(String steps) {
        for (String step : steps.split(" ", -1)) {
            switch (step) {
                case "wipe" -> cluster.machine(3).disk().wipe();
                case "start" -> cluster.restart(3);
                case "stop" -> cluster.machine(3).kill();
                case "leave" -> {
                    grid.simulation.await(cluster.leave(3));
                    cluster.machine(3).kill();
                }
                case "cut" ->
                    grid.simulation.network().isolate(cluster.machine(3).address());
                case "heal" -> grid.simulation.network().healAll();
                case "remove" -> grid.simulation.await(cluster.gateway(0).removeNode("n5"));
                default -> throw new IllegalArgumentException(step);
            }
            grid.run(TwoLostNodes.REMOVAL_AFTER_SECONDS);
        }
    }

    private boolean hasGap(String stream) {
        return grid.results("of_" + stream, lostAt, grid.simulation.nowMs() / 1000).stream()
                .anyMatch(result -> result.get("quality").has("gap"));
    }

    private List<String> inDoubt() {
        return cluster.status(0).streams().stream()
                .filter(StreamStatus::inDoubt)
                .map(StreamStatus::name)
                .toList();
    }

    /** Sends each group the same message every time, and never releases it. */
    private void holdAMessageInEachGroup() {
        IntStream.range(0, groups).forEach(group -> assertThat(resend(group, 1)).isInstanceOf(Stamped.class));
    }

    /** The groups that have a resend kept if they know nothing of it. They must doubt the one that they know, too. */
    private List<Integer> knowingOfALoss() {
        List<Integer> knowing = IntStream.range(0, groups)
                .filter(group -> resend(group, 2) instanceof Guessed)
                .boxed()
                .toList();
        for (int group = 0; group < groups; group++) {
            Reply doubted = new Guessed(Guess.RESEND, Status.SETTLED);
            assertThat(resend(group, 1)).isIn(doubted, knowing.contains(group) ? doubted : Status.SETTLED);
        }
        return knowing;
    }

    private Reply resend(int group, int packetId) {
        Connection connection = new Connection(group, ++connections, 3_600_000);
        long turn = ((Opened) take(group, new Open(connection, true))).turn();
        Packet packet = new Packet(packetId, 1, 42, true);
        Bind bind = new Bind(packet, new Wish(7, BitSet.valueOf(new long[] {1}), List.of(5), 0), false);
        Reply reply = take(group, new InSession(new Caller(connection, turn, 1), bind));
        take(group, new InSession(new Caller(connection, turn, 2), new Answer(packet, true, true)));
        return reply;
    }

    private Reply take(int group, Step step) {
        return grid.simulation
                .await(cluster.gateway(0).sessions().take(group, List.of(step)))
                .getFirst();
    }
}
