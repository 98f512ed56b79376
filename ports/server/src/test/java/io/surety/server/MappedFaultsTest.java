package io.surety.server;

import static io.netty.handler.codec.mqtt.MqttQoS.AT_LEAST_ONCE;
import static io.netty.handler.codec.mqtt.MqttQoS.EXACTLY_ONCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.surety.api.MqttSessions;
import io.surety.protocol.Routing;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.query.manifest.Manifest;
import io.surety.server.access.Access;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Mapped messages that meet a change of their mapping, the close of their second, or the end of their connection. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MappedFaultsTest {
    private static final String BY_ARRIVAL = "{topic: meter, csv: [home, load], time: arrival}";

    private final FakeGateway gateway = new FakeGateway();
    private final List<AutoCloseable> open = new ArrayList<>();
    private Server server;
    private Server other;
    private MqttClient client;

    @BeforeEach
    void start() throws IOException {
        map(BY_ARRIVAL);
        setClock(7_000);
        server = startNode();
        other = startNode();
        client = connect(server);
    }

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable each : open.reversed()) {
            each.close();
        }
    }

    private Server startNode() {
        Server node = Server.start(gateway, Access.OPEN, "127.0.0.1", 0, 0, 0);
        open.add(node);
        return node;
    }

    private void stop(Server node) {
        open.remove(node);
        node.close();
    }

    private void awaitTimesGiven(int count) throws InterruptedException {
        while (gateway.sessions.replies.stream()
                        .filter(MqttSessions.Stamped.class::isInstance)
                        .count()
                < count) {
            Thread.sleep(1);
        }
    }

    private MqttClient connect(Server node) throws IOException {
        return connect(node, false);
    }

    private MqttClient connect(Server node, boolean cleanStart) throws IOException {
        MqttClient connected = new MqttClient(node.mqttPort(), MqttVersion.MQTT_5, "plug", cleanStart);
        open.add(connected);
        return connected;
    }

    private void map(String mapping) {
        String manifest = """
                streams:
                  readings:
                    columns: {ts: TIMESTAMP, home: BIGINT, load: "DECIMAL(9,3)"}
                    time: ts
                    key: [home]
                    lateness: 5s
                    mqtt: [%s]
                """.formatted(mapping);
        gateway.mappings = ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of()))
                .streams()
                .getFirst()
                .mqtt();
        gateway.streamsVersion.incrementAndGet();
    }

    private void setClock(long clockMs) {
        gateway.horizonMs = clockMs + FakeGateway.SCHEMA.aheadMs();
    }

    private void closeAllBefore(long clockMs) {
        setClock(clockMs);
        gateway.closedBeforeMs = clockMs;
    }

    /** The first attempt saves home 1's load of 1 at 7 s, and its reply is lost. */
    private void loseFirstReply(Runnable meanwhile) {
        gateway.beforeIngest = () -> {
            gateway.beforeIngest = () -> completedFuture(null);
            gateway.saved.put(List.of(7_000L, 1L), 1_000L);
            meanwhile.run();
            return failedFuture(SuretyException.unavailable("the reply was lost"));
        };
    }

    /** Returns once the node has taken the packets sent so far. */
    private void ping(MqttClient sender) throws IOException {
        sender.send(MqttMessage.PINGREQ);
        assertThat(sender.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PINGRESP);
    }

    private void assertSaved(MqttClient sender) throws IOException {
        assertThat(sender.readAck().reasonCode()).isZero();
    }

    @Test
    void aNodeCatchesUpBeforeItReadsAMessage() throws IOException {
        map("{topic: meter, csv: [ts, home, load, _]}");
        gateway.beforeUpdate = () -> {
            gateway.beforeUpdate = () -> {
                map("{topic: meter, csv: [ts, home, _, load]}");
                return completedFuture(null);
            };
            return failedFuture(SuretyException.unavailable("no majority"));
        };
        client.publish(1, "meter", "7,1,230,41");
        assertSaved(client);
        assertThat(gateway.saved).isEqualTo(Map.of(List.of(7_000L, 1L), 41_000L));
    }

    @Test
    void aMessageDoesNotShareACheckThatBeganBeforeItCame() throws IOException {
        map("{topic: meter, csv: [ts, home, load, _]}");
        CompletableFuture<Void> early = new CompletableFuture<>();
        gateway.beforeUpdate = () -> early;
        client.publish(1, "meter", "7,1,41,41");
        ping(client);
        gateway.beforeUpdate = () -> CompletableFuture.runAsync(() -> map("{topic: meter, csv: [ts, home, _, load]}"));
        client.publish(2, "meter", "7,2,230,41");
        ping(client);
        early.complete(null);
        assertSaved(client);
        assertSaved(client);
        assertThat(gateway.saved.values()).containsExactly(41_000L, 41_000L);
    }

    @Test
    void aRetryDoesNotReadTheMessageAnotherWay() throws IOException {
        map("{topic: meter, csv: [ts, home, _, load]}");
        loseFirstReply(() -> map("{topic: meter, csv: [ts, _, home, load]}"));
        client.publish(1, "meter", "7,1,2,1");
        assertSaved(client);
        assertThat(gateway.saved).containsOnlyKeys(List.of(7_000L, 1L));
    }

    @Test
    void onlyTheRowsThatMissedTheirSecondGetANewTime() throws IOException {
        loseFirstReply(() -> closeAllBefore(20_000));
        gateway.saved.put(List.of(7_000L, 4L), 0L);
        client.publish(1, "meter", "3,x\n1,1\n2,1\n4,1");
        assertThat(client.readAck()
                        .properties()
                        .getProperty(MqttProperties.REASON_STRING)
                        .value())
                .asString()
                .startsWith("invalid: row 1")
                .endsWith("(1 of 4 rows refused)");
        assertThat(gateway.saved.keySet())
                .filteredOn(identity -> identity.getLast() == 4)
                .hasSize(2);
        assertThat(gateway.saved.keySet())
                .filteredOn(identity -> identity.getLast() == 1)
                .hasSize(1);
        assertThat(gateway.saved.keySet())
                .filteredOn(identity -> identity.getLast() == 2)
                .hasSize(1);
    }

    @Test
    void aReadingThatMissesItsSecondIsSavedInALaterOne() throws IOException {
        gateway.beforeIngest = () -> CompletableFuture.runAsync(() -> closeAllBefore(20_000));
        client.publish(1, "meter", "1,1");
        assertSaved(client);
        assertThat(gateway.saved).containsOnlyKeys(List.of(20_000L, 1L));
    }

    @Test
    void readingsThatMissTheirSecondTogetherStayApart() throws Exception {
        CompletableFuture<Void> fault = new CompletableFuture<>();
        gateway.beforeIngest = () -> fault;
        for (int packet = 1; packet <= 3; packet++) {
            setClock(7_000 + packet);
            client.publish(packet, "meter", "1,1");
            ping(client);
        }
        closeAllBefore(20_000);
        fault.complete(null);
        for (int saved = 1; saved <= 3; saved++) {
            while (gateway.saved.size() < saved) {
                Thread.sleep(1);
            }
            setClock(20_000 + saved);
        }
        for (int packet = 1; packet <= 3; packet++) {
            assertSaved(client);
        }
    }

    @Test
    void aReadingThatMayHaveCountedGetsNoNewTime() throws IOException {
        gateway.lateDetail = "long closed, " + Verdicts.MAY_HAVE_COUNTED;
        loseFirstReply(() -> {
            gateway.saved.clear();
            closeAllBefore(20_000);
        });
        client.publish(1, "meter", "1,1");
        assertThat(client.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SERVER_BUSY);
        assertThat(gateway.saved).isEmpty();

        MqttClient again = connect(server);
        again.publishAgain(1, AT_LEAST_ONCE, "meter", "1,1");
        assertThat(again.readAck().reasonCode()).isNotZero();
        assertThat(gateway.saved).isEmpty();
    }

    @Test
    void aReadingThatIsGivenTheTimeOfAnotherGetsANewOne() throws IOException {
        gateway.beforeIngest = () -> {
            gateway.beforeIngest = () -> completedFuture(null);
            gateway.saved.put(List.of(7_000L, 1L), 1_000L);
            setClock(7_001);
            return completedFuture(null);
        };
        client.publish(1, "meter", "1,1");
        assertSaved(client);
        assertThat(gateway.saved).containsOnlyKeys(List.of(7_000L, 1L), List.of(7_001L, 1L));
    }

    @Test
    void soDoesOneWhoseMessageHasOtherKeysThatAreSaved() throws IOException {
        gateway.beforeIngest = () -> {
            gateway.beforeIngest = () -> completedFuture(null);
            gateway.saved.put(List.of(7_000L, 1L), 1_000L);
            setClock(7_001);
            return completedFuture(null);
        };
        client.publish(1, "meter", "1,1\n2,1");
        assertSaved(client);
        assertThat(gateway.saved).containsOnlyKeys(List.of(7_000L, 1L), List.of(7_000L, 2L), List.of(7_001L, 1L));
    }

    @Test
    void soDoesOneWhoseMessageRepeatsAnotherKey() throws IOException {
        gateway.saved.put(List.of(7_000L, 1L), 1_000L);
        client.publish(1, "meter", "1,1\n2,1\n2,1\n1,1");
        assertSaved(client);
        assertThat(gateway.saved).containsOnlyKeys(List.of(7_000L, 1L), List.of(7_000L, 2L), List.of(7_001L, 1L));
    }

    @Test
    void equalReadingsOfOneMillisecondAllCountThoughTheirAttemptsFail() throws Exception {
        CompletableFuture<Void> fault = new CompletableFuture<>();
        gateway.beforeIngest = () -> fault;
        for (int packet = 1; packet <= 3; packet++) {
            client.publish(packet, "meter", "1,1");
        }
        ping(client);
        fault.completeExceptionally(SuretyException.unavailable("no leader"));
        while (gateway.batches.get() < 2) {
            Thread.sleep(1);
        }
        gateway.beforeIngest = () -> completedFuture(null);
        for (int packet = 1; packet <= 3; packet++) {
            assertSaved(client);
        }
        assertThat(gateway.saved).containsOnlyKeys(List.of(7_000L, 1L), List.of(7_001L, 1L), List.of(7_002L, 1L));
    }

    /** Sends equal readings through so many nodes in one millisecond. Each one's first attempt gets no reply. */
    private int countThrough(int nodes) throws IOException {
        gateway.sessions.regroup(Math.min(nodes, 16));
        for (int node = 0; node < nodes; node++) {
            gateway.beforeIngest = () -> {
                gateway.beforeIngest = () -> completedFuture(null);
                return failedFuture(SuretyException.unavailable("no reply"));
            };
            try (MqttClient sender = new MqttClient(startNode().mqttPort(), MqttVersion.MQTT_5, "plug-" + node)) {
                sender.publish(1, "meter", "1,1");
                assertSaved(sender);
            }
        }
        return gateway.saved.size();
    }

    @Test
    void soDoTwoThatComeThroughTwoNodes() throws IOException {
        assertThat(countThrough(2)).isEqualTo(2);
    }

    @Test
    void soDoThoseThatComeThroughSeventeenNodes() throws IOException {
        assertThat(countThrough(17)).isEqualTo(17);
    }

    /** Its first attempt saves home 1's reading, and the node gives up since it cannot tell. */
    private void publishUntilGivenUp(String payload) throws IOException {
        gateway.lateDetail = "long closed, " + Verdicts.MAY_HAVE_COUNTED;
        loseFirstReply(() -> closeAllBefore(20_000));
        client.publish(1, "meter", payload);
        assertThat(client.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SERVER_BUSY);
        gateway.lateDetail = "closed";
    }

    @Test
    void aMessageThatItsNodeGaveUpCountsOnceWhenItIsSentToAnother() throws IOException {
        publishUntilGivenUp("1,1\n2,1");
        MqttClient again = connect(other);
        again.publishAgain(1, AT_LEAST_ONCE, "meter", "1,1\n2,1");
        assertSaved(again);
        assertThat(gateway.saved).containsOnlyKeys(List.of(7_000L, 1L), List.of(20_000L, 2L));
    }

    @Test
    void itsTimeIsNotGivenToOneThatComesAfterAConnectionInBetween() throws IOException {
        publishUntilGivenUp("1,1\n2,1");
        connect(other);
        MqttClient again = connect(other);
        again.publishAgain(1, AT_LEAST_ONCE, "meter", "1,1\n2,1");
        assertSaved(again);
        assertThat(gateway.saved).hasSize(3);
    }

    @Test
    void aMessageThatWasNeverAnsweredCountsOnceWhenItIsSentAgain() throws Exception {
        CompletableFuture<Void> judging = new CompletableFuture<>();
        gateway.beforeIngest = () -> judging;
        client.publish(1, "meter", "1,1");
        awaitTimesGiven(1);
        setClock(8_000);
        MqttClient again = connect(server);
        assertThat(client.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SESSION_TAKEN_OVER);
        again.publishAgain(1, AT_LEAST_ONCE, "meter", "1,1");
        ping(again);
        judging.complete(null);
        assertSaved(again);
        again.publish(2, "meter", "1,2");
        assertSaved(again);
        assertThat(gateway.saved).isEqualTo(Map.of(List.of(7_000L, 1L), 1_000L, List.of(8_000L, 1L), 2_000L));
    }

    @Test
    void atQos2AMessageCountsOnceUntilItIsReleased() throws IOException {
        client.publish(1, EXACTLY_ONCE, "meter", "1,1".getBytes(UTF_8));
        assertSaved(client);
        setClock(8_000);
        MqttClient again = connect(server);
        again.publishAgain(1, EXACTLY_ONCE, "meter", "1,1");
        assertSaved(again);
        assertThat(gateway.saved).hasSize(1);
        again.sendHex("62020001");
        assertThat(again.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PUBCOMP);
        again.publishAgain(1, EXACTLY_ONCE, "meter", "1,1");
        assertSaved(again);
        assertThat(gateway.saved).hasSize(2);
    }

    @Test
    void aNewMessageIsNotTakenForAnOldOne() throws IOException {
        client.publish(1, "meter", "1,1");
        assertSaved(client);
        setClock(8_000);
        client.publishAgain(1, EXACTLY_ONCE, "meter", "1,1");
        assertSaved(client);
        setClock(9_000);
        client.publishAgain(1, EXACTLY_ONCE, "meter", "1,2");
        assertSaved(client);
        setClock(10_000);
        client.publish(1, EXACTLY_ONCE, "meter", "1,2".getBytes(UTF_8));
        assertSaved(client);
        assertThat(gateway.saved)
                .as("it is the same until its PUBREL, with or without DUP")
                .hasSize(3);
        client.sendHex("62020001");
        assertThat(client.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PUBCOMP);
        client.publish(1, EXACTLY_ONCE, "meter", "1,2".getBytes(UTF_8));
        assertSaved(client);
        assertThat(gateway.saved).hasSize(4);
    }

    /** Sends the same message at QoS 2 with the DUP flag, a second later, and says how many readings there are then. */
    private int countAfterDup(MqttClient sender) throws IOException {
        setClock(gateway.streams().clockMs(7) + 1000);
        sender.publishAgain(1, EXACTLY_ONCE, "meter", "1,1");
        assertSaved(sender);
        return gateway.saved.size();
    }

    private void publishWithNoRelease() throws IOException {
        client.publish(1, EXACTLY_ONCE, "meter", "1,1".getBytes(UTF_8));
        assertSaved(client);
    }

    @Test
    void aMessageThatIsSentAgainToAnotherNodeCountsOnce() throws IOException {
        publishWithNoRelease();
        assertThat(countAfterDup(connect(other))).isOne();
        assertThat(countAfterDup(connect(server))).isOne();
    }

    @Test
    void soDoesOneThatIsSentToANodeThatStartedSince() throws IOException {
        publishWithNoRelease();
        assertThat(countAfterDup(connect(startNode()))).isOne();
    }

    @Test
    void soDoesOneThatFollowsTheReleaseOfManyScatteredIds() throws IOException {
        publishWithNoRelease();
        MqttClient again = connect(other);
        for (int packetId = 3; packetId < 200; packetId += 2) {
            again.sendHex("6202%04x".formatted(packetId));
        }
        for (int packetId = 3; packetId < 200; packetId += 2) {
            assertThat(again.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PUBCOMP);
        }
        assertThat(countAfterDup(again)).isOne();
    }

    @Test
    void soDoesOneThatTheFirstNodeIsStillSaving() throws Exception {
        CompletableFuture<Void> judging = new CompletableFuture<>();
        gateway.beforeIngest = () -> judging;
        client.publish(1, "meter", "1,1\n2,x");
        awaitTimesGiven(1);
        setClock(8_000);
        MqttClient again = connect(other);
        again.publishAgain(1, AT_LEAST_ONCE, "meter", "1,1\n2,x");
        awaitTimesGiven(2);
        judging.complete(null);
        assertThat(again.readAck().reasonCode()).isEqualTo(MqttReasonCodes.PubAck.PAYLOAD_FORMAT_INVALID.byteValue());
        assertThat(gateway.saved).hasSize(1);
    }

    /** On the connection in between, the client released the id, and its next reading's first send was lost. */
    @ParameterizedTest
    @CsvSource({
        "true, true, false",
        "false, true, false",
        "true, false, false",
        "false, false, false",
        "true, true, true"
    })
    void aPacketIdThatMayHaveBeenFreedHidesNoNewReading(boolean betweenElsewhere, boolean backHere, boolean oneIsDown)
            throws IOException {
        publishWithNoRelease();
        connect(betweenElsewhere ? other : server);
        if (oneIsDown) {
            stop(other);
        }
        assertThat(countAfterDup(connect(backHere ? server : other))).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesOneThatACleanStartHasFreed(boolean backHere) throws IOException {
        publishWithNoRelease();
        assertThat(countAfterDup(connect(backHere ? server : other, true))).isEqualTo(2);
    }

    @Test
    void norDoesOneThatANodeWhichHasLeftMayHaveSeenFreed() throws IOException {
        publishWithNoRelease();
        MqttClient between = connect(other);
        between.sendHex("62020001");
        assertThat(between.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PUBCOMP);
        stop(other);
        assertThat(countAfterDup(connect(server))).isEqualTo(2);
    }

    @Test
    void norDoesOneThatWasFreedOnThisConnection() throws IOException {
        publishWithNoRelease();
        MqttClient again = connect(other);
        again.sendHex("62020001");
        assertThat(again.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PUBCOMP);
        assertThat(countAfterDup(again)).isEqualTo(2);
    }

    @Test
    void aNodeThatCannotReachTheSessionFreesNoId() throws IOException {
        publishWithNoRelease();
        gateway.beforeUpdate = () -> failedFuture(SuretyException.unavailable("this node belongs to no cluster yet"));
        try (MqttClient again = new MqttClient(other.mqttPort())) {
            again.send(MqttMessageBuilders.connect()
                    .protocolVersion(MqttVersion.MQTT_5)
                    .clientId("plug")
                    .build());
            again.sendHex("62020001");
            assertThat(again.read()).isNull();
        }
    }

    @Test
    void aFirstSendThatIsReadAfterItsResendIsNotSaved() throws IOException {
        assertThat(countAfterDup(connect(other))).isOne();
        gateway.horizonMs = 30_000;
        client.publish(1, EXACTLY_ONCE, "meter", "1,1".getBytes(UTF_8));
        assertThat(client.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.DISCONNECT);
        assertThat(gateway.saved).hasSize(1);
    }

    @Test
    void aConnectionThatItsClientSeemsToHaveLeftAnswersNothing() throws Exception {
        CompletableFuture<Void> judging = new CompletableFuture<>();
        gateway.beforeIngest = () -> judging;
        client.publish(1, "meter", "1,1");
        awaitTimesGiven(1);
        MqttClient again = connect(other);
        again.publishAgain(1, AT_LEAST_ONCE, "meter", "1,1");
        awaitTimesGiven(2);
        judging.complete(null);

        // A PUBACK would free an id that the node goes on remembering.
        assertThat(client.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.DISCONNECT);
        assertSaved(again);
        assertThat(gateway.saved).hasSize(1);
    }

    @Test
    void twoNodesThatHaveOneResendDoNotWaitForEachOther() throws IOException {
        CompletableFuture<Void> majority = new CompletableFuture<>();
        gateway.beforeUpdate = () -> majority;
        client.publishAgain(1, AT_LEAST_ONCE, "meter", "1,1");
        ping(client);
        gateway.beforeUpdate = () -> completedFuture(null);
        MqttClient again = connect(other);
        again.publishAgain(1, AT_LEAST_ONCE, "meter", "1,1");
        assertSaved(again);

        majority.complete(null);
        assertThat(client.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SERVER_BUSY);
        assertThat(gateway.saved).hasSize(1);
    }

    @Test
    void nothingIsSavedBehindAMessageThatWillEndItsConnection() throws Exception {
        map(BY_ARRIVAL + ", {topic: timed, csv: [ts, home, load]}");
        CompletableFuture<Void> judging = new CompletableFuture<>();
        gateway.beforeIngest = () -> judging;
        client.publish(1, "meter", "1,1");
        while (gateway.batches.get() == 0) {
            Thread.sleep(1);
        }
        gateway.lateDetail = "long closed, " + Verdicts.MAY_HAVE_COUNTED;
        loseFirstReply(() -> {});
        int home = IntStream.iterate(2, each -> each + 1)
                .filter(each -> partitionOf(each) != partitionOf(1))
                .findFirst()
                .orElseThrow();
        client.publish(2, "timed", "-1," + home + ",1");
        while (gateway.refusals.counts().stream()
                .noneMatch(count -> count.kind().reason().equals("unavailable"))) {
            Thread.sleep(1);
        }
        ping(client);
        ping(client);

        client.publish(3, "meter", home + ",1");
        ping(client);
        assertThat(gateway.refusals.counts())
                .filteredOn(count -> count.kind().reason().equals("unavailable"))
                .extracting(count -> count.count())
                .containsExactlyInAnyOrder(1L, 1L);
        judging.complete(null);
    }

    private static int partitionOf(long home) {
        return Routing.equalRangeOf(Routing.hashOf(home), FakeGateway.PARTITIONS);
    }

    @Test
    void aSessionThatDoesNotAnswerAtOnceIsAskedAgain() throws IOException {
        publishWithNoRelease();
        setClock(8_000);
        MqttClient again = connect(other);
        gateway.sessions.beforeReply = _ -> {
            gateway.sessions.beforeReply = _ -> completedFuture(null);
            return failedFuture(SuretyException.unavailable("no reply"));
        };
        again.publishAgain(1, EXACTLY_ONCE, "meter", "1,1");
        assertSaved(again);
        assertThat(gateway.saved).hasSize(1);
    }

    @Test
    void resendsThatWaitTogetherShareACommit() throws IOException {
        CompletableFuture<Void> slow = new CompletableFuture<>();
        AtomicInteger commits = new AtomicInteger();
        gateway.sessions.beforeCommit = steps -> {
            if (steps.stream().anyMatch(step -> step instanceof MqttSessions.InSession(var _, MqttSessions.Bind _))) {
                commits.incrementAndGet();
            }
            return slow;
        };
        for (int packet = 1; packet <= 20; packet++) {
            client.publishAgain(packet, AT_LEAST_ONCE, "meter", packet + ",1");
        }
        // The second follows the steps that the first was read with.
        ping(client);
        ping(client);
        slow.complete(null);
        for (int packet = 1; packet <= 20; packet++) {
            assertSaved(client);
        }
        assertThat(commits).hasValueLessThan(20);
    }

    @Test
    void aRowThatWaitsForANewStampOutlivesItsConnection() throws Exception {
        gateway.saved.put(List.of(7_000L, 1L), 1_000L);
        CompletableFuture<Void> judging = new CompletableFuture<>();
        gateway.beforeIngest = () -> judging;
        client.publish(1, "meter", "1,1");
        awaitTimesGiven(1);
        MqttClient again = connect(server);
        assertThat(client.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SESSION_TAKEN_OVER);
        again.publishAgain(1, AT_LEAST_ONCE, "meter", "1,1");
        ping(again);
        judging.complete(null);
        assertSaved(again);
        assertThat(gateway.saved).hasSize(2);
    }

    @Test
    void aResendOnTheSameConnectionNeedsNoOtherNode() throws IOException {
        publishWithNoRelease();
        stop(other);
        assertThat(countAfterDup(client)).isOne();
    }

    @Test
    @ExpectedToFail(value = "rows with their own times are judged again", withExceptions = AssertionError.class)
    void aMessageThatIsKeptAsFutureDoesNotCountWhenItIsSentAgain() throws IOException {
        map("{topic: timed, csv: [ts, home, load]}");
        CompletableFuture<Void> asked = new CompletableFuture<>();
        CompletableFuture<Boolean> kept = new CompletableFuture<>();
        gateway.kept.hasRoom = _ -> {
            asked.complete(null);
            return kept;
        };
        MqttClient first = connectAsVersion3();
        first.publish(1, EXACTLY_ONCE, "timed", "30,1,1".getBytes(UTF_8));
        asked.join();
        var _ = connectAsVersion3();
        while (first.read() != null) {
            // Its session has been taken over before the message was answered.
        }
        kept.complete(true);

        setClock(30_000);
        MqttMessage answer = null;
        for (int resends = 0; resends < 10 && answer == null; resends++) {
            MqttClient again = connectAsVersion3();
            again.publishAgain(1, EXACTLY_ONCE, "timed", "30,1,1");
            answer = again.read();
        }
        assertThat(gateway.saved).isEmpty();
    }

    private MqttClient connectAsVersion3() throws IOException {
        MqttClient connected = new MqttClient(server.mqttPort(), MqttVersion.MQTT_3_1_1, "old-plug");
        open.add(connected);
        return connected;
    }

    @Test
    void aMessageThatIsSentAgainAfterALostRefusalCountsOnce() throws IOException {
        client.publish(1, EXACTLY_ONCE, "meter", "1,1\n2,x".getBytes(UTF_8));
        client.readAck();
        setClock(8_000);
        MqttClient again = connect(server);
        again.publishAgain(1, EXACTLY_ONCE, "meter", "1,1\n2,x");
        again.readAck();
        assertThat(gateway.saved).hasSize(1);
    }

    @Test
    void aMessageThatIsSentAgainAfterManyOthersCountsOnce() throws IOException {
        publishWithNoRelease();
        byte[] large = ("2,1" + "\n".repeat(250_000)).getBytes(UTF_8);
        int count = (int) (Runtime.getRuntime().maxMemory() / 64 / large.length) + 2;
        for (int packet = 2; packet <= count + 1; packet++) {
            setClock(7_000 + packet);
            client.publish(packet, EXACTLY_ONCE, "meter", large);
            assertSaved(client);
        }
        assertThat(countAfterDup(client)).isEqualTo(1 + count);
    }

    @Test
    void aMessageThatIsSentAgainWhileANodeIsDownCountsOnce() throws IOException {
        publishWithNoRelease();
        stop(server);
        assertThat(countAfterDup(connect(other))).isOne();
    }
}
