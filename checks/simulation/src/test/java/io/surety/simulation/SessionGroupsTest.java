package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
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
import io.surety.api.MqttSessions.Release;
import io.surety.api.MqttSessions.Reply;
import io.surety.api.MqttSessions.Stamp;
import io.surety.api.MqttSessions.Stamped;
import io.surety.api.MqttSessions.Status;
import io.surety.api.MqttSessions.Step;
import io.surety.api.MqttSessions.Wish;
import io.surety.api.Redundancy;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The times that MQTT sessions have given outlive their nodes. */
class SessionGroupsTest {
    private static final FileSizes SNAPSHOT_OFTEN = new FileSizes(256 << 10, 1 << 10, FileSizes.DEFAULT.feeds());

    private enum Fate {
        COUNTED,
        COUNTED_AND_KEPT,
        RESEND,
        RESEND_AND_KEPT
    }

    private SimulatedCluster cluster = new SimulatedCluster(1, 3, SNAPSHOT_OFTEN);
    private int groups =
            cluster.simulation().await(cluster.gateway(0).sessions().groups(true));
    private final List<Stamp> given = new ArrayList<>();
    private long connections;

    /** Until a stop of all nodes, a removal or a restore, no message may be kept. */
    private boolean mayDoubt;

    private Reply take(int node, int client, Step step) {
        return cluster.simulation()
                .await(cluster.gateway(node).sessions().take(client % groups, List.of(step)))
                .getFirst();
    }

    /** Every earlier client sends its message again, and some new ones send their first. All have one key. */
    private void publishThrough(int node) {
        assertThat(cluster.simulation().await(cluster.gateway(node).sessions().groups(true)))
                .isEqualTo(groups);
        int earlier = given.size();
        for (int client = 0; client < earlier + 3 * groups; client++) {
            Connection connection = new Connection(client, ++connections, 3_600_000);
            Opened opened = (Opened) take(node, client, new Open(connection, true));
            Bind bind = new Bind(
                    new Packet(1, 1, 42, true), new Wish(7, BitSet.valueOf(new long[] {1}), List.of(5), 0), false);
            Reply reply = take(node, client, new InSession(new Caller(connection, opened.turn(), 1), bind));
            Stamped times = (Stamped) (mayDoubt && reply instanceof Guessed guessed ? guessed.reply() : reply);
            assertThat(opened.resumed()).isEqualTo(client < earlier);
            if (client < earlier) {
                assertThat(times.stamps()).containsExactly(given.get(client));
            } else {
                given.addAll(times.stamps());
            }
        }
        assertThat(given).doesNotHaveDuplicates();
    }

    @Test
    void theyOutliveEachNodeAndItsDisk() {
        publishThrough(0);
        for (int node = 0; node < cluster.size(); node++) {
            cluster.machine(node).kill();
            cluster.simulation().runFor(3_000);
            publishThrough((node + 1) % cluster.size());
            cluster.machine(node).disk().wipe();
            cluster.restart(node);
            cluster.awaitServing();
            publishThrough(node);
        }
        restartAll();
        mayDoubt = true;
        publishThrough(0);
        cluster.simulation().requireNoHalt();
    }

    private void restartAll() {
        restartAll(_ -> {});
    }

    private void restartAll(IntConsumer whileDown) {
        for (int node = 0; node < cluster.size(); node++) {
            cluster.machine(node).kill();
        }
        for (int node = 0; node < cluster.size(); node++) {
            whileDown.accept(node);
            cluster.restart(node);
        }
        cluster.awaitServing();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "40000, false"})
    void aResendIsKnownAfterAllRestart(int packetId, boolean repeated) {
        assertThat(publish(packetId, false)).isEqualTo(Fate.COUNTED);
        restartAll();

        assertThat(publish(packetId, repeated)).isEqualTo(Fate.RESEND_AND_KEPT);
    }

    @Test
    void soItIsAfterEachNodeInTurnMovesToACopyOfItsDirectory() {
        assertThat(publish(1, false)).isEqualTo(Fate.COUNTED);
        for (int node = 0; node < cluster.size(); node++) {
            cluster.machine(node).kill();
            moveToACopy(node);
            cluster.simulation().runFor(3_000);
            cluster.restart(node);
            cluster.awaitServing();
            assertThat(publish(1, false)).isEqualTo(Fate.RESEND);
        }
        restartAll();

        assertThat(publish(1, false)).isEqualTo(Fate.RESEND_AND_KEPT);
    }

    @Test
    void soItIsAfterARemovalThatLosesNothing() {
        assertThat(publish(1, false)).isEqualTo(Fate.COUNTED);
        cluster.addNode();
        cluster.awaitServing();
        cluster.machine(1).kill();
        cluster.simulation().runFor(5_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(1)));
        cluster.simulation().runFor(5_000);

        assertThat(publish(1, false)).isEqualTo(Fate.RESEND_AND_KEPT);
    }

    /** The idle stream closes no second that would show the removal to be over. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void soItIsWhenAllStartWithOneEmptyLongAfterARemoval(long seed) {
        cluster = new SimulatedCluster(seed, 4, SNAPSHOT_OFTEN);
        groups = cluster.simulation().await(cluster.gateway(0).sessions().groups(true));
        Manifest idle = LiveCluster.manifest("clock: manual", "t priority: 0");
        cluster.simulation().await(cluster.gateway(0).apply(idle, false));
        cluster.simulation()
                .await(cluster.gateway(0).advanceClock(idle.streams().getFirst().name(), 1_700_000_000_000L));
        cluster.machine(3).kill();
        cluster.simulation().runFor(10_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(3)));
        cluster.simulation().runFor(60_000);
        assertThat(publish(1, false)).isEqualTo(Fate.COUNTED);

        IntStream.range(0, 3).forEach(node -> cluster.machine(node).kill());
        cluster.machine(2).disk().wipe();
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.simulation().runFor(20_000);

        assertThat(publish(1, true)).isEqualTo(Fate.RESEND_AND_KEPT);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "33, false"})
    void aNewMessageCountsOnceAfterADeclaredReturn(int packetId, boolean repeated) {
        forgetTheReleaseOf(packetId, (disk, copy) -> {
            disk.restore(copy);
            disk.breakSeal();
        });
        assertThat(publish(packetId, repeated)).isEqualTo(Fate.COUNTED_AND_KEPT);
        restartAll();
        assertThat(publish(packetId, repeated)).isEqualTo(Fate.RESEND_AND_KEPT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anyControlNodeCanDeclareIt(int declaring) {
        forgetTheReleaseOf(1, (disk, copy) -> {
            disk.restore(copy);
            if (disk.equals(cluster.machine(declaring).disk())) {
                disk.breakSeal();
            }
        });

        assertThat(publish(1, false)).isEqualTo(Fate.COUNTED_AND_KEPT);
    }

    @Test
    void itIsKeptAfterAnUndeclaredReturn() {
        forgetTheReleaseOf(1, SimulatedDisk::restore);

        assertThat(publish(1, false)).isEqualTo(Fate.RESEND_AND_KEPT);
        release(1, 1);
        assertThat(publish(1, true)).isEqualTo(Fate.COUNTED);
        assertThat(publish(1, true)).isEqualTo(Fate.RESEND);
    }

    @Test
    void soItIsIfOnlyRemovedNodesKnewOfTheRelease() {
        giveUpTwoReplicasAfter(() -> release(1, 33));

        assertThat(publish(33, true)).isEqualTo(Fate.RESEND_AND_KEPT);
    }

    @Test
    void aResendIsKnownAfterMostReplicasAreGivenUp() {
        giveUpTwoReplicasAfter(() -> {});

        assertThat(publish(33, true)).isEqualTo(Fate.RESEND_AND_KEPT);
    }

    @Test
    void oneThatOnlyTheyKnewOfIsKeptEvenOnALaterConnection() {
        giveUpTwoReplicasAfter(() -> publish(1, 34, false));

        assertThat(publish(35, false)).isEqualTo(Fate.COUNTED);
        assertThat(publish(34, true)).isEqualTo(Fate.COUNTED_AND_KEPT);
    }

    /** The survivor has a message with the id 33, and misses the last step. */
    private void giveUpTwoReplicasAfter(Runnable lastStep) {
        assertThat(publish(33, false)).isEqualTo(Fate.COUNTED);
        cluster.simulation().runFor(5_000);
        cluster.machine(0).kill();
        cluster.simulation().runFor(3_000);
        lastStep.run();
        cluster.machine(1).kill();
        cluster.machine(2).kill();
        cluster.machine(1).disk().wipe();
        cluster.restart(0);
        cluster.restart(1);
        cluster.simulation().runFor(10_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(2)));
        cluster.simulation().runFor(10_000);
    }

    @Test
    void aResendIsKnownAfterAllNodesMoveToCopiesAtOnce() {
        publish(1, false);
        restartAll(this::moveToACopy);

        assertThat(publish(1, true)).isEqualTo(Fate.RESEND_AND_KEPT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aResendIsKnownIfOnlySomeMoveAtEachStop(int moved) {
        publish(1, false);
        for (int stop = 0; stop < cluster.size(); stop++) {
            int shift = stop;
            restartAll(node -> {
                if ((node + shift) % cluster.size() < moved) {
                    moveToACopy(node);
                }
            });
            assertThat(publish(1, true)).isEqualTo(Fate.RESEND_AND_KEPT);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anEmptyDirectoryDoesNotHideThatTheOthersWentBack(int emptied) {
        forgetTheReleaseOf(1, (disk, copy) -> {
            if (disk.equals(cluster.machine(emptied).disk())) {
                disk.wipe();
            } else {
                disk.restore(copy);
                disk.breakSeal();
            }
        });

        assertThat(publish(1, true)).isEqualTo(Fate.COUNTED_AND_KEPT);
    }

    private void moveToACopy(int node) {
        SimulatedDisk disk = cluster.machine(node).disk();
        disk.restore(disk.copy());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 45_000})
    void aCleanStartThatItsGroupCouldNotTakeEndsTheSession(long resumedAfterMs) {
        cluster = new SimulatedCluster(1, 5, SNAPSHOT_OFTEN);
        groups = cluster.simulation().await(cluster.gateway(0).sessions().groups(true));
        assertThat(publish(1, false)).isEqualTo(Fate.COUNTED);
        cluster.simulation().runFor(1_000);
        cluster.machine(0).pause(3_000);
        cluster.simulation().runFor(2_000);
        defer(0, 1);
        cluster.machine(4).kill();
        cluster.simulation().runFor(resumedAfterMs);
        cluster.simulation().await(cluster.gateway(0).updateStreams());

        assertThat(publish(1, true)).isEqualTo(Fate.COUNTED);
    }

    @Test
    void theMapHoldsSoManyCleanStartsAndOnlyUntilTheirGroupHasThem() {
        assertThat(publish(1, false)).isEqualTo(Fate.COUNTED);
        defer(1, 4097);
        defer(1, 2);
        cluster.simulation().runFor(25_000);
        defer(4097, 8193);
        assertThat(publish(1, true)).isEqualTo(Fate.RESEND);
        defer(8193, 8194);
        assertThat(publish(1, true)).isEqualTo(Fate.RESEND_AND_KEPT);
        cluster.simulation().requireNoHalt();
    }

    /** Each also ends the session that 0.3.0 named after its token, in another group. */
    @Test
    void itHoldsAsManyOfClientsWithTokens() {
        assertThat(publish(1, false)).isEqualTo(Fate.COUNTED);
        defer(1, 1, 4097, client -> new Connection(~client, 1, 0));
        defer(0, 1, 4097, client -> new Connection(client, 1, 0, ~client));
        assertThat(publish(1, true)).isEqualTo(Fate.RESEND);

        defer(0, 1, 2, client -> new Connection(client, 2, 0, 1));
        assertThat(publish(1, true)).isEqualTo(Fate.RESEND_AND_KEPT);
    }

    @Test
    void aLargerFleetStartsCleanWhileItsGroupIsDown() {
        assertThat(publish(1, false)).isEqualTo(Fate.COUNTED);
        defer(0, 10_000);

        assertThat(publish(1, true)).isEqualTo(Fate.RESEND_AND_KEPT);
    }

    private void defer(long firstClient, long endClient) {
        defer(0, firstClient, endClient, client -> new Connection(client, ++connections, 0));
    }

    private void defer(int group, long firstClient, long endClient, LongFunction<Connection> connectionOf) {
        long nowMs = cluster.simulation().nowMs();
        List<Open> starts = LongStream.range(firstClient, endClient)
                .mapToObj(client -> new Open(connectionOf.apply(client), false, nowMs, nowMs))
                .toList();
        cluster.simulation()
                .await(cluster.gateway(cluster.size() - 1).sessions().defer(group, starts));
    }

    /** Takes every disk back to between a message's PUBREC and its PUBREL. */
    private void forgetTheReleaseOf(int packetId, BiConsumer<SimulatedDisk, SimulatedDisk.Copy> goBack) {
        assertThat(publish(packetId, false)).isEqualTo(Fate.COUNTED);
        List<SimulatedDisk.Copy> copies = new ArrayList<>();
        restartAll(node -> copies.add(cluster.machine(node).disk().copy()));
        release(1, packetId);
        restartAll(node -> goBack.accept(cluster.machine(node).disk(), copies.get(node)));
    }

    private void release(int node, int packetId) {
        Connection connection = new Connection(0, ++connections, 3_600_000);
        long turn = ((Opened) take(node, 0, new Open(connection, true))).turn();
        assertThat(take(node, 0, new InSession(new Caller(connection, turn, 1), new Release(packetId, 0))))
                .isEqualTo(Status.DONE);
    }

    private Fate publish(int packetId, boolean repeated) {
        return publish(0, packetId, repeated);
    }

    private Fate publish(int node, int packetId, boolean repeated) {
        Connection connection = new Connection(0, ++connections, 3_600_000);
        long turn = ((Opened) take(node, 0, new Open(connection, true))).turn();
        Packet packet = new Packet(packetId, 1, 42, repeated);
        Bind bind = new Bind(packet, new Wish(7, rows(1), List.of(5), 0), false);
        long sequence = 0;
        Reply reply = take(node, 0, new InSession(new Caller(connection, turn, ++sequence), bind));
        while (Status.AGAIN.equals(reply)) {
            cluster.simulation().runFor(500);
            reply = take(node, 0, new InSession(new Caller(connection, turn, ++sequence), bind));
        }
        take(node, 0, new InSession(new Caller(connection, turn, ++sequence), new Answer(packet, true, true)));
        return switch (reply) {
            case Stamped times when !times.inherited() -> Fate.COUNTED;
            case Guessed(Guess guess, Stamped times)
            when guess == Guess.NEW_MESSAGE && !times.inherited() -> Fate.COUNTED_AND_KEPT;
            case Status.SETTLED -> Fate.RESEND;
            case Guessed(Guess guess, Status status)
            when guess == Guess.RESEND && status == Status.SETTLED -> Fate.RESEND_AND_KEPT;
            default -> throw new AssertionError(reply);
        };
    }

    @Test
    void onceTwoLossesAreToBeSurvivedTheyOutliveTwoDisks() {
        cluster = new SimulatedCluster(1, 5, SNAPSHOT_OFTEN);
        groups = cluster.simulation().await(cluster.gateway(0).sessions().groups(true));
        publishThrough(0);
        cluster.simulation().runFor(3_000);
        cluster.simulation().await(cluster.gateway(0).survive(Redundancy.TWO));
        while (cluster.status(4).canLose() < 2) {
            assertThat(cluster.simulation().elapsedMs()).isLessThan(60_000);
            cluster.simulation().runFor(100);
        }

        cluster.machine(0).kill();
        cluster.machine(1).kill();
        cluster.simulation().runFor(3_000);

        publishThrough(4);
    }

    @Test
    void theyMoveOffEveryNodeThatIsDrained() {
        publishThrough(0);
        for (int old = 0; old < 3; old++) {
            cluster.addNode();
            cluster.awaitServing();
            cluster.simulation().await(cluster.gateway(3).drainNode(cluster.id(old), true));
            while (!cluster.status(3).nodes().get(old).state().equals("drained")) {
                assertThat(cluster.simulation().elapsedMs()).isLessThan(300_000);
                cluster.simulation().runFor(1_000);
            }
            publishThrough(old);
        }
        cluster.machine(0).kill();
        cluster.machine(1).kill();
        cluster.simulation().runFor(3_000);
        publishThrough(5);
        cluster.simulation().requireNoHalt();
    }

    @Test
    void theyOutliveTheRemovalOfEveryNodeThatFirstHeldThem() {
        publishThrough(0);
        for (int old = 0; old < 3; old++) {
            cluster.addNode();
            cluster.awaitServing();
            cluster.machine(old).kill();
            cluster.simulation().runFor(5_000);
            cluster.simulation().await(cluster.gateway(3).removeNode(cluster.id(old)));
            mayDoubt = true;
            publishThrough(3);
            cluster.simulation().runFor(20_000);
            assertThat(cluster.status(3).missingReplicas()).isEmpty();
        }
        publishThrough(5);
        cluster.simulation().requireNoHalt();
    }

    /** A packet id may have been freed since the backup, and would then hide a new reading. */
    @Test
    void aRestoredClusterHasNoneAndPlacesItsOwn() {
        publishThrough(0);
        BackupMachine operator = new BackupMachine(cluster.simulation());
        operator.backUp(cluster);
        for (int node = 0; node < cluster.size(); node++) {
            cluster.machine(node).kill();
        }
        cluster = operator.restore(4);
        groups = 4;
        given.clear();
        mayDoubt = true;
        publishThrough(0);
        publishThrough(3);
        cluster.simulation().requireNoHalt();
    }

    @Test
    void itKeepsAResendWhoseReadingTheBackupMayHave() {
        cluster.simulation()
                .await(cluster.gateway(0).apply(LiveCluster.manifest("clock: wall", "t priority: 0"), false));
        cluster.simulation().runFor(5_000);
        assertThat(publish(1, false)).isEqualTo(Fate.COUNTED);
        BackupMachine operator = new BackupMachine(cluster.simulation());
        operator.backUp(cluster);
        IntStream.range(0, cluster.size()).forEach(node -> cluster.machine(node).kill());
        cluster = operator.restore(3);
        groups = cluster.simulation().await(cluster.gateway(0).sessions().groups(true));

        assertThat(publish(1, true)).isEqualTo(Fate.COUNTED_AND_KEPT);
        assertThat(publish(2, false)).isEqualTo(Fate.COUNTED);
    }

    @Test
    void theyLearnWhatBecameOfAnUnansweredMessageBeforeItsPartitionsForget() {
        Simulation simulation = cluster.simulation();
        simulation.await(cluster.gateway(0)
                .apply(ManifestCompiler.compile("""
                streams:
                  s: {columns: {ts: TIMESTAMP, id: BIGINT, w: BIGINT}, time: ts, key: [id], lateness: 5s, remember: 20s, partitions: 3}
                """, new Manifest(List.of(), List.of())), false));
        simulation.runFor(3_000);
        StreamRoute route = simulation.await(cluster.gateway(0).route("s"));
        ReadingBatch readings = new ReadingBatch(route.schema(), 8);
        for (int id = 0; id < 8; id++) {
            readings.longs(1)[readings.addRow()] = id;
        }
        byte[] timeless = readings.encode();
        IntFunction<Stamped> publishAt = node -> {
            Connection connection = new Connection(0, ++connections, 3_600_000);
            Opened opened = (Opened) take(node, 0, new Open(connection, true));
            Wish wish = new Wish(route.id(), rows(0xFF), List.of(5), simulation.nowMs());
            Bind bind = new Bind(new Packet(1, 1, 42, true), wish, false, timeless);
            return (Stamped) take(node, 0, new InSession(new Caller(connection, opened.turn(), 1), bind));
        };
        long firstMs = publishAt.apply(0).stamps().getFirst().timeMs();
        Arrays.fill(readings.longs(0), firstMs);
        readings.truncate(4);
        simulation.await(cluster.gateway(0).ingest(route.id(), 0, readings.encode()));

        cluster.machine(0).kill();
        simulation.runFor(40_000);

        List<Stamp> stamps = publishAt.apply(1).stamps();
        assertThat(stamps).hasSize(2).startsWith(new Stamp(route.id(), rows(0x0F), firstMs, true));
        assertThat(stamps.getLast().rows()).isEqualTo(rows(0xF0));
        assertThat(stamps.getLast().timeMs()).isGreaterThan(firstMs + 30_000);
        simulation.requireNoHalt();
    }

    @Test
    void theStatusSaysWhenAGroupIsFull() {
        for (int node = 0; node < cluster.size(); node++) {
            cluster.machine(node).kill();
            cluster.machine(node).setHeapBytes(192 << 20);
            cluster.restart(node);
        }
        cluster.awaitServing();
        Bind bind = new Bind(new Packet(1, 1, 42, false), new Wish(7, rows(1), List.of(), 0), false);
        List<Step> crowd = LongStream.range(0, 10_000)
                .<Step>mapToObj(client -> new InSession(new Caller(new Connection(client, 1, 3_600_000), 1, 1), bind))
                .toList();
        assertThat(cluster.simulation().await(cluster.gateway(0).sessions().take(0, crowd)))
                .contains(Status.FULL);
        cluster.simulation().runFor(1_000);
        assertThat(cluster.status(1).decisions())
                .filteredOn(decision -> decision.toString().contains("sessions is full"))
                .hasSize(1);
    }

    private static BitSet rows(long bits) {
        return BitSet.valueOf(new long[] {bits});
    }
}
