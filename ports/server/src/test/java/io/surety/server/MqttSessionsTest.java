package io.surety.server;

import static io.netty.handler.codec.mqtt.MqttQoS.AT_LEAST_ONCE;
import static io.netty.handler.codec.mqtt.MqttQoS.AT_MOST_ONCE;
import static io.netty.handler.codec.mqtt.MqttQoS.EXACTLY_ONCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.surety.api.MqttSessions;
import io.surety.api.MqttSessions.InSession;
import io.surety.api.MqttSessions.Setbacks;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.server.access.Access;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients whose sessions outlast their connections. Each connection is to a new node. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MqttSessionsTest {
    private final FakeGateway gateway = new FakeGateway();
    private final FakeSessions sessions = gateway.sessions;
    private final List<AutoCloseable> open = new ArrayList<>();
    private MqttVersion version = MqttVersion.MQTT_5;
    private String clientId = "plug";
    private MqttClient client;

    @BeforeEach
    void start() {
        gateway.mapBy(
                "{topic: timed, csv: [ts, home, load]}, {topic: meter, csv: [home, load], time: arrival}, {topic: json}");
        gateway.horizonMs = 17_000;
    }

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable each : open.reversed()) {
            each.close();
        }
    }

    /** Says whether the session is present. */
    private boolean connect(boolean cleanStart) throws IOException {
        sendConnect(cleanStart);
        return ((MqttConnAckMessage) client.read()).variableHeader().isSessionPresent();
    }

    private void sendConnect(boolean cleanStart) throws IOException {
        Server node = Server.start(gateway, Access.OPEN, "127.0.0.1", 0, 0, 0);
        client = new MqttClient(node.mqttPort());
        open.addAll(List.of(node, client));
        MqttProperties asked = new MqttProperties();
        asked.add(new MqttProperties.IntegerProperty(MqttProperties.SESSION_EXPIRY_INTERVAL, cleanStart ? 0 : 3600));
        client.send(MqttMessageBuilders.connect()
                .protocolVersion(version)
                .clientId(clientId)
                .cleanSession(cleanStart)
                .properties(asked)
                .build());
    }

    private void publish(int packetId, String topic, String payload) throws IOException {
        client.publish(packetId, EXACTLY_ONCE, topic, payload.getBytes(UTF_8));
    }

    private void expect(MqttMessageType type) throws IOException {
        assertThat(client.read().fixedHeader().messageType()).isEqualTo(type);
    }

    private void release() throws IOException {
        client.sendHex("62020001");
        expect(MqttMessageType.PUBCOMP);
    }

    private void expectNoAnswerYet() throws IOException {
        client.send(MqttMessage.PINGREQ);
        expect(MqttMessageType.PINGRESP);
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(1);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aResendWithNoDupFlagCountsOnceAfterAnyNumberOfConnections(MqttVersion spoken) throws IOException {
        version = spoken;
        assertThat(connect(false)).isFalse();
        publish(1, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        assertThat(connect(false)).isTrue();
        assertThat(connect(false)).isTrue();
        publish(1, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        assertThat(gateway.batches)
                .as("its partition may have forgotten it by now")
                .hasValue(1);

        assertThat(connect(false)).isTrue();
        release();
        assertThat(connect(false)).isTrue();
        client.publishAgain(1, EXACTLY_ONCE, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        assertThat(gateway.saved).hasSize(2);
    }

    @Test
    void aCleanStartEndsTheSession() throws IOException {
        connect(false);
        publish(1, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        assertThat(connect(true)).isFalse();
        // It is answered only once the session has been opened.
        client.sendHex("62020009");
        expect(MqttMessageType.PUBCOMP);
        assertThat(connect(false)).isFalse();
        client.publishAgain(1, EXACTLY_ONCE, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        assertThat(gateway.saved).hasSize(2);
    }

    @Test
    void anIdIsFreedOnlyOnceTheSessionHasLetGo() throws IOException {
        connect(false);
        publish(1, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        CompletableFuture<Void> slow = new CompletableFuture<>();
        sessions.beforeCommit = _ -> slow;
        client.sendHex("62020001");
        expectNoAnswerYet();
        slow.complete(null);
        expect(MqttMessageType.PUBCOMP);
    }

    @Test
    void aPubackThatWasPreparedAndNeverSentFreesNoId() throws Exception {
        connect(true);
        sessions.beforeReply = steps -> steps.getFirst() instanceof InSession(var _, MqttSessions.Answer _)
                ? CompletableFuture.runAsync(this::hangUp)
                : completedFuture(null);
        client.publish(1, "meter", "1,1");
        await(() -> sessions.taken.stream().anyMatch(step -> step instanceof InSession(var _, MqttSessions.Close _)));
        sessions.beforeReply = _ -> completedFuture(null);
        connect(true);
        client.publishAgain(1, AT_LEAST_ONCE, "meter", "1,1");
        expect(MqttMessageType.PUBACK);
        assertThat(gateway.saved).hasSize(1);
    }

    private void hangUp() {
        try {
            client.send(MqttMessage.DISCONNECT);
            assertThat(client.read()).isNull();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    @Test
    void aPartlyRefusedMessageIsKeptAndAWhollyRefusedOneIsTold() throws IOException {
        connect(false);
        publish(1, "meter", "1,1\n2,x");
        assertThat(client.readAck().reasonCode()).isZero();
        assertThat(gateway.kept.read(0, Long.MAX_VALUE).join()).hasSize(1);
        publish(2, "meter", "2,x");
        assertThat(client.readAck().reasonCode()).isEqualTo(MqttReasonCodes.PubAck.PAYLOAD_FORMAT_INVALID.byteValue());
    }

    @Test
    void aResumedSessionIsStillSubscribed() throws Exception {
        connect(false);
        assertThat(client.subscribe("rejections/plug")).isZero();
        await(() -> sessions.taken.stream().anyMatch(step -> step instanceof InSession(var _, MqttSessions.Touch _)));
        assertThat(connect(false)).isTrue();
        publish(1, "meter", "2,x");
        expect(MqttMessageType.PUBLISH);
    }

    @Test
    void aFullStorePushesBackOnlyOnMessagesThatNeedIt() throws Exception {
        sessions.maxBytes = 0;
        connect(false);
        publish(1, "timed", "7,2,1");
        expect(MqttMessageType.PUBREC);
        publish(2, "meter", "1,1");
        await(() -> sessions.replies.contains(MqttSessions.Status.FULL));
        assertThat(gateway.saved).hasSize(1);
        sessions.maxBytes = 1 << 20;
        expect(MqttMessageType.PUBREC);
        assertThat(gateway.saved).hasSize(2);
    }

    @Test
    void aReadingWithItsOwnTimeTakesNoStep() throws IOException {
        connect(false);
        client.publish(2, "timed", "7,2,1");
        expect(MqttMessageType.PUBACK);
        publish(1, "streams/readings/csv", "ts,home,load\n7,1,1");
        expect(MqttMessageType.PUBREC);
        release();
        assertThat(sessions.taken).singleElement().isInstanceOf(MqttSessions.Open.class);
    }

    @Test
    void aClusterWithNoSuchMappingHasNoSessions() throws IOException {
        gateway.mappings = gateway.mappings.subList(0, 1);
        connect(false);
        publish(1, "timed", "7,1,1");
        expect(MqttMessageType.PUBREC);
        release();
        assertThat(connect(false)).isFalse();
        assertThat(sessions.groups(false)).isCompletedWithValue(0);
    }

    @Test
    void withNoSuchMappingACleanClientIsServedWhileTheSessionsAreDown() throws IOException {
        connect(false);
        gateway.mappings = gateway.mappings.subList(0, 1);
        sessions.beforeCommit = _ -> new CompletableFuture<>();
        sendConnect(true);
        client.publish(1, "timed", "7,1,1");
        expect(MqttMessageType.CONNACK);
        expect(MqttMessageType.PUBACK);
    }

    @ParameterizedTest
    @EnumSource(names = {"MQTT_3_1_1", "MQTT_5"})
    void aClientWithNoIdIsServedWhileTheSessionsAreDown(MqttVersion spoken) throws IOException {
        version = spoken;
        clientId = "";
        assertACleanClientIsServedWhileTheSessionsAreDown();
        client.publish(2, "meter", "2,1");
        expectNoAnswerYet();
        sessions.beforeCommit = _ -> completedFuture(null);
        expect(MqttMessageType.PUBACK);
        assertThat(gateway.saved).hasSize(2);
    }

    @Test
    void soIsACleanClientWithAnId() throws IOException {
        assertACleanClientIsServedWhileTheSessionsAreDown();
        assertThat(sessions.deferred).singleElement().matches(start -> !start.mayResume());
        sessions.beforeCommit = _ -> completedFuture(null);
        client.publish(2, "meter", "2,1");
        expect(MqttMessageType.PUBACK);
        assertThat(gateway.saved).hasSize(2);
    }

    @Test
    void itIsNotWelcomedIfTheControlGroupIsDownToo() throws IOException {
        sessions.beforeCommit = _ -> CompletableFuture.failedFuture(SuretyException.unavailable("no leader"));
        sessions.beforeDeferring = CompletableFuture.failedFuture(SuretyException.unavailable("no controller"));
        sendConnect(true);
        assertThat(client.read()).isNull();
    }

    private void assertACleanClientIsServedWhileTheSessionsAreDown() throws IOException {
        sessions.beforeCommit = _ -> CompletableFuture.failedFuture(SuretyException.unavailable("no leader"));
        sendConnect(true);
        assertThat(client.read()).isInstanceOf(MqttConnAckMessage.class);
        client.publish(1, "timed", "7,1,1");
        expect(MqttMessageType.PUBACK);
    }

    @Test
    void aReadingBehindAConnectIsSavedWhileTheSessionsAreDownAndAnsweredAfterTheConnack() throws Exception {
        CompletableFuture<Void> back = new CompletableFuture<>();
        sessions.beforeCommit = _ -> back;
        sendConnect(true);
        client.publish(1, "timed", "7,1,1");
        await(() -> !gateway.saved.isEmpty());
        back.complete(null);
        expect(MqttMessageType.CONNACK);
        expect(MqttMessageType.PUBACK);
    }

    @Test
    void aPersistentOneIsNotToldOfItsSessionBeforeThatIsKnown() throws IOException {
        connect(false);
        sessions.beforeCommit = _ -> {
            sessions.beforeCommit = _ -> completedFuture(null);
            return CompletableFuture.failedFuture(SuretyException.unavailable("no leader"));
        };
        assertThat(connect(false)).isTrue();
    }

    /** The first node welcomes the client before there is a mapping, and is then slow to open the session. */
    private CompletableFuture<Void> publishAtASlowNode() throws IOException {
        CompletableFuture<Void> asked = new CompletableFuture<>();
        CompletableFuture<Void> caughtUp = new CompletableFuture<>();
        sessions.beforeCommit = _ -> {
            sessions.beforeCommit = _ -> completedFuture(null);
            asked.complete(null);
            return caughtUp;
        };
        var mappings = gateway.mappings;
        gateway.mappings = List.of();
        connect(true);
        gateway.mappings = mappings;
        gateway.streamsVersion.incrementAndGet();
        client.publish(1, "meter", "1,1");
        expectNoAnswerYet();
        asked.join();
        return caughtUp;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aConnectionThatIsOpenedLateSavesNothingBehindItsResend(boolean seesTheCut) throws Exception {
        CompletableFuture<Void> caughtUp = publishAtASlowNode();
        if (seesTheCut) {
            hangUp();
        }
        connect(true);
        client.publishAgain(1, AT_LEAST_ONCE, "meter", "1,1");
        expect(MqttMessageType.PUBACK);
        await(() -> sessions.taken.stream().anyMatch(step -> step instanceof InSession(var _, MqttSessions.Release _)));
        sessions.replies.clear();

        caughtUp.complete(null);
        await(() -> sessions.replies.stream()
                .anyMatch(reply ->
                        reply instanceof MqttSessions.Stamped || MqttSessions.Status.SUPERSEDED.equals(reply)));
        assertThat(sessions.replies).noneMatch(MqttSessions.Stamped.class::isInstance);
        assertThat(gateway.saved).hasSize(1);

        // The first node repeats its ending after a while, and only the clock shows that this connection is later.
        gateway.horizonMs = 18_000;
        connect(false);
        client.publishAgain(1, AT_LEAST_ONCE, "meter", "1,1");
        expect(MqttMessageType.PUBACK);
        assertThat(gateway.saved).as("the id was free for an equal reading").hasSize(2);
    }

    @Test
    void itIsServedIfTheClientHasStayed() throws IOException {
        publishAtASlowNode().complete(null);
        expect(MqttMessageType.PUBACK);
        assertThat(gateway.saved).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReleaseWaitsForTheResendBeforeIt(boolean resendIsBound) throws Exception {
        connect(false);
        publish(1, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        CompletableFuture<Void> slow = new CompletableFuture<>();
        if (resendIsBound) {
            sessions.beforeReply = _ -> slow;
        } else {
            gateway.beforeUpdate = () -> slow;
        }
        client.publishAgain(1, EXACTLY_ONCE, "meter", "1,1");
        await(() -> !resendIsBound || sessions.replies.contains(MqttSessions.Status.SETTLED));
        client.sendHex("62020001");
        expectNoAnswerYet();
        slow.complete(null);
        expect(MqttMessageType.PUBREC);
        expect(MqttMessageType.PUBCOMP);
        assertThat(gateway.saved).hasSize(1);
        assertThat(connect(false)).isTrue();
        assertThatAnEqualReadingCounts();
    }

    private void assertThatAnEqualReadingCounts() throws IOException {
        publish(1, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        assertThat(gateway.saved).hasSize(2);
    }

    @Test
    void aCleanStartThatWasAcceptedWithNoSuchMappingEndsTheSessionLater() throws Exception {
        connect(false);
        publish(1, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        CompletableFuture<Void> majority = new CompletableFuture<>();
        gateway.beforeUpdate = () -> majority;
        var mappings = gateway.mappings;
        gateway.mappings = List.of();
        connect(true);
        gateway.mappings = mappings;
        hangUp();
        majority.complete(null);
        await(() -> sessions.taken.stream().anyMatch(step -> step instanceof MqttSessions.Open it && !it.mayResume()));
        assertThat(connect(false)).isFalse();
        assertThatAnEqualReadingCounts();
    }

    @Test
    void aDisconnectCanEndTheSession() throws Exception {
        connect(false);
        publish(1, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        client.sendHex("e00700051100000000");
        await(() -> sessions.taken.stream().anyMatch(step -> step instanceof InSession(var _, MqttSessions.Close _)));
        assertThat(connect(false)).isFalse();
        assertThatAnEqualReadingCounts();
    }

    @Test
    void aKeysReadingsGetRisingTimesWhateverKeysShareTheirMessages() throws IOException {
        connect(false);
        List<String> payloads = List.of("1,1", "1,2\n2,2", "2,3");
        for (int index = 0; index < payloads.size(); index++) {
            publish(1 + index, "meter", payloads.get(index));
        }
        for (var _ : payloads) {
            expect(MqttMessageType.PUBREC);
        }
        assertThat(loadsByTime(2)).containsExactly(2L, 3L);
    }

    private List<Long> loadsByTime(long home) {
        return gateway.saved.entrySet().stream()
                .filter(reading -> reading.getKey().getLast() == home)
                .sorted(Comparator.comparing(reading -> reading.getKey().getFirst()))
                .map(reading -> reading.getValue() / 1000)
                .toList();
    }

    private void deliverElsewhereDuringAPause(long pauseMs) throws IOException {
        long startMs = gateway.horizonMs;
        gateway.horizonMs = startMs + 1_000;
        connect(false);
        client.publishAgain(1, EXACTLY_ONCE, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        release();
        gateway.horizonMs = startMs + pauseMs;
        gateway.pausedMs = pauseMs;
    }

    @Test
    void aConnectThatWaitedOutAPauseYieldsToALaterOne() throws IOException {
        deliverElsewhereDuringAPause(2_000);
        sendConnect(false);
        assertThat(client.read()).isNull();
    }

    @Test
    void aMessageThatWaitedUntilItsSessionWasForgottenIsNotSaved() throws IOException {
        connect(false);
        MqttClient atPausedNode = client;
        deliverElsewhereDuringAPause(160_000);
        sessions.regroup(1);
        client = atPausedNode;
        publish(1, "meter", "1,1");
        expect(MqttMessageType.DISCONNECT);
        assertThat(gateway.saved).hasSize(1);
    }

    @Test
    void aResendThatMissedItsSecondStaysBeforeTheNextChange() throws Exception {
        leaveBeforeTheVerdict();
        gateway.horizonMs = 30_000;
        gateway.closedBeforeMs = 15_000;
        connect(false);
        CompletableFuture<Void> bothRead = new CompletableFuture<>();
        gateway.beforeIngest = () -> bothRead;
        client.publishAgain(1, EXACTLY_ONCE, "meter", "1,1");
        publish(2, "meter", "1,2");
        expectNoAnswerYet();
        bothRead.complete(null);
        expect(MqttMessageType.PUBREC);
        expect(MqttMessageType.PUBREC);
        assertThat(loadsByTime(1)).containsExactly(1L, 2L);
    }

    @Test
    void aRowThatGetsANewTimeIsNotCountedAsRefused() throws Exception {
        leaveBeforeTheVerdict();
        gateway.horizonMs = 30_000;
        gateway.closedBeforeMs = 15_000;
        resend("1,1");
        assertThat(gateway.refusals.counts()).isEmpty();

        publish(2, "meter", "2,1\n2,2\n3,x");
        expect(MqttMessageType.PUBREC);
        assertThat(gateway.refusals.counts())
                .map(count -> count.kind().reason() + " " + count.count())
                .containsExactly("conflict 1", "invalid 1");
    }

    @Test
    void everyResendOfAPartlyRefusedMessageIsToldWhy() throws IOException {
        for (int send = 0; send < 3; send++) {
            connect(false);
            publish(1, "meter", "1,1\n2,x");
            assertThat(client.readAck().properties().getProperty(MqttProperties.REASON_STRING))
                    .isNotNull();
        }
        assertThat(gateway.saved).hasSize(1);
    }

    @Test
    void aMessageThatWasKeptDoesNotCountWhenItIsSentAgain() throws IOException {
        gateway.fullBeforeMs = 15_000;
        CompletableFuture<Void> asked = new CompletableFuture<>();
        CompletableFuture<Boolean> room = new CompletableFuture<>();
        gateway.kept.hasRoom = _ -> {
            asked.complete(null);
            return room;
        };
        version = MqttVersion.MQTT_3_1_1;
        connect(false);
        publish(1, "meter", "1,1");
        asked.join();
        hangUp();
        room.complete(true);
        gateway.horizonMs = 30_000;
        gateway.closedBeforeMs = 15_000;

        connect(false);
        client.publishAgain(1, EXACTLY_ONCE, "meter", "1,1");
        // Its rejection.
        expect(MqttMessageType.PUBLISH);
        expect(MqttMessageType.PUBREC);
        assertThat(gateway.saved).isEmpty();
        release();
        resend("1,1");
        assertThat(gateway.saved).hasSize(1);
    }

    @Test
    void aRefusalAtQos0IsKeptThoughAnAttemptFailed() throws Exception {
        connect(true);
        client.subscribe("rejections/plug");
        gateway.beforeIngest = () -> {
            gateway.beforeIngest = () -> completedFuture(null);
            return CompletableFuture.failedFuture(SuretyException.unavailable("no leader"));
        };
        client.publish(0, AT_MOST_ONCE, "timed", "3600,1,1".getBytes(UTF_8));
        expect(MqttMessageType.PUBLISH);
        await(() -> !gateway.kept.read(0, Long.MAX_VALUE).join().isEmpty());
    }

    @Test
    void countsDoNotQuoteAPayloadThatGaveNoRows() throws IOException {
        connect(true);
        client.publish(1, "json", "DeviceKey");
        assertThat(client.readAck().reasonCode()).isNotZero();
        assertThat(gateway.refusals.counts()).singleElement().asString().doesNotContain("DeviceKey");
    }

    @Test
    void aClientThatSeemsSilentIsStillRead() throws Exception {
        Server node = Server.start(gateway, Access.OPEN, "127.0.0.1", 0, 0, 0);
        client = new MqttClient(node.mqttPort());
        open.addAll(List.of(node, client));
        client.send(MqttMessageBuilders.connect()
                .protocolVersion(version)
                .clientId("plug")
                .keepAlive(1)
                .build());
        expect(MqttMessageType.CONNACK);
        expect(MqttMessageType.DISCONNECT);
        client.publish(0, AT_MOST_ONCE, "timed", "7,1,1".getBytes(UTF_8));
        await(() -> !gateway.saved.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aResendThatComesAfterRememberCountsOnce(boolean firstWasSaved) throws Exception {
        leaveBeforeTheVerdict();
        // As the group's leader finds once the second has closed.
        BitSet row = BitSet.valueOf(new long[] {1});
        sessions.take(
                        0,
                        List.of(new MqttSessions.Finding(
                                ((MqttSessions.Open) sessions.taken.element()).connection(),
                                1,
                                new MqttSessions.Stamp(7, row, 7_000),
                                firstWasSaved ? row : new BitSet(),
                                firstWasSaved ? new BitSet() : row)))
                .join();
        gateway.horizonMs = 30_000;
        gateway.closedBeforeMs = 15_000;
        gateway.lateDetail = "long closed, " + Verdicts.MAY_HAVE_COUNTED;
        connect(false);
        client.publishAgain(1, EXACTLY_ONCE, "meter", "1,1");
        assertThat(client.readAck().reasonCode()).isZero();
        assertThat(gateway.kept.read(0, Long.MAX_VALUE).join()).isEmpty();
        assertThat(gateway.saved).as("saved by the resend").hasSize(firstWasSaved ? 0 : 1);
    }

    @Test
    void aResendIsSavedThoughAnotherValueHasTakenItsTime() throws Exception {
        gateway.saved.put(List.of(7_000L, 1L), 5_000L);
        leaveBeforeTheVerdict();
        resend("1,1");
        assertThat(loadsByTime(1)).containsExactly(5L, 1L);
    }

    /** A limit: with one key, time and value, they are one reading. */
    @Test
    void aResendTakesAnEqualReadingWithItsTimeForItsOwn() throws Exception {
        gateway.saved.put(List.of(7_000L, 1L), 1_000L);
        leaveBeforeTheVerdict();
        resend("1,1");
        assertThat(loadsByTime(1)).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aResendCountsOnceThoughItsMappingHasChanged(boolean firstByArrival) throws IOException {
        String payload = "6,1,1";
        mapMeter(firstByArrival);
        connect(false);
        publish(1, "meter", payload);
        expect(MqttMessageType.PUBREC);
        mapMeter(!firstByArrival);
        resend(payload);
        assertThat(gateway.saved).hasSize(1);
    }

    private void mapMeter(boolean byArrival) {
        gateway.mapBy("{topic: other, time: arrival}, {topic: meter, csv: "
                + (byArrival ? "[_, home, load], time: arrival}" : "[ts, home, load]}"));
        gateway.streamsVersion.incrementAndGet();
    }

    private void leaveBeforeTheVerdict() throws Exception {
        connect(false);
        CompletableFuture<Void> sent = new CompletableFuture<>();
        gateway.beforeIngest = () -> sent.complete(null) ? new CompletableFuture<>() : completedFuture(null);
        publish(1, "meter", "1,1");
        sent.join();
        hangUp();
    }

    /** A limit: a new pulse whose first send was lost looks the same as a client that breaks the standard. */
    @Test
    void aMessageThatIsPublishedAgainAfterItsReleaseIsNew() throws IOException {
        connect(false);
        publish(1, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        release();
        resend("1,1");
        assertThat(gateway.saved).hasSize(2);
    }

    @ParameterizedTest
    @EnumSource
    void aMessageInDoubtIsKeptBeforeItIsAcknowledged(MqttVersion spoken) throws Exception {
        version = spoken;
        connect(false);
        publish(1, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        sessions.tell(new Setbacks(1, 0, 0));
        CompletableFuture<Void> asked = new CompletableFuture<>();
        CompletableFuture<Boolean> room = new CompletableFuture<>();
        gateway.kept.hasRoom = _ -> {
            asked.complete(null);
            return room;
        };
        connect(false);
        publish(1, "meter", "1,1");
        asked.join();
        expectNoAnswerYet();
        room.complete(true);
        expect(MqttMessageType.PUBREC);
        release();
        resend("1,1");

        assertThat(gateway.saved).hasSize(2);
        assertThat(keptDoubts()).containsExactly("taken_for_a_resend 1,1");
    }

    @Test
    void withNoRoomItIsNotAcknowledgedAndItsNextSendIsKept() throws Exception {
        connect(false);
        publish(1, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        sessions.tell(new Setbacks(1, 0, 1));
        gateway.kept.hasRoom = _ -> completedFuture(false);
        connect(false);
        publish(1, "meter", "1,1");
        client.publish(2, "timed", "1,2,1");
        assertThat(client.read().fixedHeader().messageType())
                .as("answers come in order")
                .isEqualTo(MqttMessageType.PUBACK);
        gateway.kept.hasRoom = _ -> completedFuture(true);
        resend("1,1");

        assertThat(loadsByTime(1)).containsExactly(1L, 1L);
        assertThat(keptDoubts()).containsExactly("taken_as_new 1,1");
    }

    private List<String> keptDoubts() throws Exception {
        try (Server node = Server.start(gateway, Access.OPEN, "127.0.0.1", 0, 0, 0)) {
            return KeptDoubts.at(node);
        }
    }

    private void resend(String payload) throws IOException {
        connect(false);
        client.publishAgain(1, EXACTLY_ONCE, "meter", payload);
        expect(MqttMessageType.PUBREC);
    }

    /** A meter of equal pulses that does all that the standards allow. Each delivered one must count once. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aRandomMeterIsCountedExactly(int seed) throws Exception {
        Random random = new Random(seed);
        version = seed % 2 == 0 ? MqttVersion.MQTT_5 : MqttVersion.MQTT_3_1_1;
        connect(false);
        for (int pulse = 1; pulse <= 20; pulse++) {
            int owed = sendSomeTimes(random);
            while (random.nextInt(5) == 0) {
                assertThat(connect(false)).isTrue();
                owed = sendSomeTimes(random);
            }
            expect(MqttMessageType.PUBREC);
            if (random.nextInt(6) == 0) {
                discardSession(random);
            } else {
                // Its timer may have fired while that PUBREC was on its way.
                owed += random.nextBoolean() ? sendSomeTimes(random) : 0;
                client.sendHex("62020001");
                for (; owed > 1; owed--) {
                    expect(MqttMessageType.PUBREC);
                }
                expect(MqttMessageType.PUBCOMP);
            }
            assertThat(gateway.saved).as("seed %d", seed).hasSize(pulse);
        }
    }

    private int sendSomeTimes(Random random) throws IOException {
        int sends = 1 + random.nextInt(2);
        for (int send = 0; send < sends; send++) {
            if (random.nextBoolean()) {
                publish(1, "meter", "1,1");
            } else {
                client.publishAgain(1, EXACTLY_ONCE, "meter", "1,1");
            }
        }
        return sends;
    }

    private void discardSession(Random random) throws Exception {
        sessions.taken.clear();
        if (version == MqttVersion.MQTT_5 && random.nextBoolean()) {
            client.sendHex("e00700051100000000");
        } else {
            connect(true);
        }
        await(() -> sessions.taken.stream().anyMatch(step -> switch (step) {
            case MqttSessions.Open opening -> !opening.mayResume();
            case InSession(var _, MqttSessions.Close close) -> close.expiryMs() == 0;
            default -> false;
        }));
        assertThat(connect(false)).isFalse();
    }

    @Test
    void aCleanStartIsAcceptedOnlyOnceEveryNodeWouldKnowOfIt() throws Exception {
        connect(false);
        publish(1, "meter", "1,1");
        expect(MqttMessageType.PUBREC);
        sessions.beforeCommit = _ -> {
            sessions.beforeCommit = _ -> completedFuture(null);
            return new CompletableFuture<Void>().completeOnTimeout(null, 3, TimeUnit.SECONDS);
        };
        connect(true);
        assertThat(connect(false)).isFalse();
        assertThatAnEqualReadingCounts();
    }

    @Test
    void aMessageAtQos0IsTriedAgainAfterAPauseLongerThanItsPatience() throws Exception {
        connect(true);
        gateway.beforeIngest = () -> {
            gateway.beforeIngest = () -> completedFuture(null);
            return CompletableFuture.runAsync(
                    () -> {
                        gateway.horizonMs = 27_000;
                        throw SuretyException.unavailable("no reply");
                    },
                    CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS));
        };
        client.publish(0, AT_MOST_ONCE, "meter", "1,1".getBytes(UTF_8));
        publish(1, "meter", "1,2");
        expect(MqttMessageType.PUBREC);
        assertThat(loadsByTime(1)).containsExactly(1L, 2L);
    }

    @Test
    void aMessageAtQos0ThatIsGivenUpIsKept() throws Exception {
        connect(true);
        gateway.beforeIngest = () -> CompletableFuture.failedFuture(SuretyException.unavailable("no leader"));
        client.publish(0, AT_MOST_ONCE, "timed", "7,1,1".getBytes(UTF_8));
        expect(MqttMessageType.DISCONNECT);
        assertThat(gateway.kept.read(0, Long.MAX_VALUE).join()).hasSize(1);
    }

    /** Has the node read the loads 1 to 30 of one key before it saves any. */
    private List<Long> sendABacklog() throws IOException {
        connect(false);
        CompletableFuture<Void> allRead = new CompletableFuture<>();
        sessions.beforeCommit = _ -> allRead;
        List<Long> loads = LongStream.rangeClosed(1, 30).boxed().toList();
        for (long load : loads) {
            publish((int) load, "meter", "1," + load);
        }
        expectNoAnswerYet();
        expectNoAnswerYet();
        allRead.complete(null);
        for (var _ : loads) {
            assertThat(client.readAck().reasonCode()).isZero();
        }
        return loads;
    }

    @Test
    void aKeysBacklogSharesABatch() throws IOException {
        assertThat(sendABacklog()).isEqualTo(loadsByTime(1));
        assertThat(gateway.batches).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBacklogStaysInOrderThoughItsFirstSecondHasClosed(boolean firstReplyIsLost) throws IOException {
        gateway.horizonMs = 17_990;
        gateway.closedBeforeMs = 8_000;
        gateway.beforeIngest = () -> firstReplyIsLost && gateway.batches.get() == 1
                ? CompletableFuture.failedFuture(SuretyException.unavailable("no reply"))
                : completedFuture(null);
        assertThat(sendABacklog()).isEqualTo(loadsByTime(1));
    }

    @Test
    void atQos1AnEqualReadingWithNoDupFlagIsNew() throws Exception {
        connect(false);
        gateway.beforeIngest = () -> CompletableFuture.runAsync(this::hangUp);
        client.publish(1, "meter", "1,1");
        await(() -> !gateway.saved.isEmpty());
        gateway.beforeIngest = () -> completedFuture(null);
        assertThat(connect(false)).isTrue();
        client.publish(1, "meter", "1,1");
        expect(MqttMessageType.PUBACK);
        assertThat(gateway.saved).hasSize(2);
    }

    @Test
    void aResendThatConflictsWithItsFirstSendKeepsItsId() throws Exception {
        leaveBeforeTheVerdict();
        gateway.saved.put(List.of(7_000L, 1L), 1_000L);
        gateway.mapBy("{topic: meter, csv: [home, _], set: {load: 2}, time: arrival}");
        gateway.streamsVersion.incrementAndGet();
        for (int lostPubrecs = 0; lostPubrecs < 2; lostPubrecs++) {
            resend("1,1");
            hangUp();
        }
        assertThat(loadsByTime(1)).containsExactly(1L);
    }
}
