package io.surety.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttUnsubAckMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.server.access.Access;
import io.surety.server.request.Merger;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MqttTest {
    private static final String CSV = "streams/readings/csv";

    private final FakeGateway gateway = new FakeGateway();
    private final Server server = Server.start(gateway, Access.OPEN, "127.0.0.1", 0, 0, 0);
    private final List<MqttClient> clients = new ArrayList<>();

    private MqttClient connect(MqttVersion version, String id) throws IOException {
        clients.add(new MqttClient(server.mqttPort(), version, id));
        return clients.getLast();
    }

    private static String reading(int home) {
        return "ts,home,load\n1," + home + ",2.5\n";
    }

    /** Returns once the node has read all that these have sent. */
    private static void awaitRead(List<MqttClient> senders) throws IOException {
        for (MqttClient sender : senders) {
            sender.send(MqttMessage.PINGREQ);
        }
        for (MqttClient sender : senders) {
            assertThat(sender.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PINGRESP);
        }
    }

    @AfterEach
    void close() throws IOException {
        for (MqttClient client : clients) {
            client.close();
        }
        server.close();
    }

    @Test
    void acknowledgesOnlyAfterTheVerdictAndInOrder() throws IOException {
        CompletableFuture<Void> judging = new CompletableFuture<>();
        gateway.beforeIngest = () -> judging;
        MqttClient client = connect(MqttVersion.MQTT_5, "a");
        client.publish(1, CSV, reading(1));
        client.publish(2, "elsewhere", reading(2));
        client.publish(3, "streams/readings/ndjson/a", "{\"ts\":-1,\"home\":3,\"load\":1}");
        client.publish(4, CSV, "ts,home,load\n1,4,\u0001\n1,5,1");
        client.publish(5, CSV, "no header");
        client.send(MqttMessage.PINGREQ);
        assertThat(client.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PINGRESP);

        judging.complete(null);
        List<String> acks = new ArrayList<>();
        while (acks.size() < 5) {
            MqttPubReplyMessageVariableHeader ack = client.readAck();
            acks.add(ack.messageId() + " " + HexFormat.of().toHexDigits(ack.reasonCode()));
        }
        assertThat(acks).containsExactly("1 00", "2 90", "3 83", "4 99", "5 99");
        assertThat(gateway.saved).containsOnlyKeys(List.of(1000L, 1L), List.of(1000L, 5L));
    }

    @Test
    void mergesManyConnectionsIntoFewBatches() throws IOException {
        // How a burst falls into rounds is up to the scheduler, so the merger's own thread waits for them all.
        assertFewBatches(200, judging -> CompletableFuture.completedFuture(judging.join()));
    }

    @Test
    void mergesWhatComesWhileABatchIsOut() throws IOException {
        assertFewBatches(25, judging -> judging);
    }

    private void assertFewBatches(int burst, UnaryOperator<CompletableFuture<Void>> holdUntil) throws IOException {
        CompletableFuture<Void> judging = new CompletableFuture<>();
        gateway.beforeIngest = () -> holdUntil.apply(judging);
        for (int home = 0; home < 200; home++) {
            connect(MqttVersion.MQTT_5, "home" + home);
        }
        long startNs = System.nanoTime();
        for (int first = 0; first < 200; first += burst) {
            for (int home = first; home < first + burst; home++) {
                clients.get(home).publish(1, CSV, reading(home) + (home % 2 == 0 ? "" : "-1," + (home + 1000) + ",0"));
            }
            awaitRead(clients.subList(first, first + burst));
        }
        // A loop passes on what it has read before it looks again.
        awaitRead(clients);
        judging.complete(null);
        for (int home = 0; home < 200; home++) {
            assertThat(clients.get(home).readAck().reasonCode() == 0).isEqualTo(home % 2 == 0);
        }
        assertThat(gateway.saved).hasSize(200);
        int overdue = (int) ((System.nanoTime() - startNs) / Merger.OVERDUE.toNanos());
        assertThat(gateway.batches.get()).isLessThanOrEqualTo((4 + overdue) * FakeGateway.PARTITIONS);
    }

    @Test
    void aStuckBatchHoldsUpNoOtherConnection() throws IOException {
        CompletableFuture<Void> reached = new CompletableFuture<>();
        gateway.beforeIngest =
                () -> reached.complete(null) ? new CompletableFuture<>() : CompletableFuture.completedFuture(null);
        connect(MqttVersion.MQTT_5, "stuck").publish(1, CSV, reading(1));
        reached.join();
        MqttClient other = connect(MqttVersion.MQTT_5, "other");
        other.publish(1, CSV, "ts,home,load\n2,1,0");
        assertThat(other.readAck().reasonCode()).isZero();
        assertThat(gateway.saved).containsOnlyKeys(List.of(2000L, 1L));
    }

    @Test
    void neverReportsARowAsADuplicateOfItself() throws IOException {
        gateway.beforeIngest = () -> gateway.saved.putIfAbsent(List.of(1000L, 1L), 2500L) == null
                ? CompletableFuture.failedFuture(SuretyException.unavailable("the reply was lost"))
                : CompletableFuture.completedFuture(null);
        MqttClient client = connect(MqttVersion.MQTT_5, "a");
        client.publish(1, CSV, reading(1) + "-1,1,0");
        assertThat(client.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SERVER_BUSY);
    }

    @Test
    void answersAClientThatSendsFarMoreThanItMayHaveUnanswered() throws IOException {
        MqttClient client = connect(MqttVersion.MQTT_3_1_1, "a");
        for (int packet = 1; packet <= 1000; packet++) {
            client.publish(packet, CSV, reading(packet));
        }
        for (int packet = 1; packet <= 1000; packet++) {
            assertThat(((MqttMessageIdVariableHeader) client.read().variableHeader()).messageId())
                    .isEqualTo(packet);
        }
        assertThat(gateway.saved).hasSize(1000);
    }

    @Test
    void tellsVersion3OnTheRejectionTopicBeforeTheAcknowledgement() throws IOException {
        MqttClient client = connect(MqttVersion.MQTT_3_1_1, "a");
        assertThat(client.subscribe("rejections/b")).isEqualTo(0x80);
        assertThat(client.subscribe("rejections/a")).isZero();
        client.publish(7, CSV, reading(1) + "-1,2,0");
        assertThat(((MqttPublishMessage) client.read()).payload().toString(UTF_8))
                .isEqualTo(
                        "{\"topic\":\"streams/readings/csv\",\"packet_id\":7,\"saved\":1,\"duplicate\":0,\"refused\":1,"
                                + "\"rejections\":[{\"first\":2,\"last\":2,\"reason\":\"late\",\"detail\":\"closed\"}]}");
        assertThat(client.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PUBACK);
    }

    @Test
    void tellsVersion3OfRefusedRowsUnaskedUntilItUnsubscribes() throws IOException {
        MqttClient client = connect(MqttVersion.MQTT_3_1_1, "a");
        client.publish(1, CSV, reading(1) + "-1,2,0");
        assertThat(((MqttPublishMessage) client.read()).payload().toString(UTF_8))
                .contains("late");
        assertThat(client.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PUBACK);

        client.send(MqttMessageBuilders.unsubscribe()
                .messageId(2)
                .addTopicFilter("rejections/a")
                .build());
        client.publish(3, CSV, reading(1) + "-1,2,0");
        assertThat(client.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.UNSUBACK);
        assertThat(client.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PUBACK);
    }

    @Test
    void unsubscribingSaysWhetherThereWasASubscription() throws IOException {
        MqttClient client = connect(MqttVersion.MQTT_5, "a");
        assertThat(client.subscribe("rejections/a")).isZero();
        client.send(MqttMessageBuilders.unsubscribe()
                .messageId(2)
                .addTopicFilter("rejections/#")
                .addTopicFilter("rejections/a")
                .addTopicFilter("rejections/a")
                .build());
        assertThat(((MqttUnsubAckMessage) client.read()).payload().unsubscribeReasonCodes())
                .containsExactly((short) 0x11, (short) 0, (short) 0x11);
    }

    @Test
    void aSecondServerCannotShareThePort() throws IOException {
        assertThatThrownBy(() -> Server.start(gateway, Access.OPEN, "127.0.0.1", 0, 0, server.mqttPort()))
                .hasMessageContaining("cannot listen on 127.0.0.1:" + server.mqttPort());
        assertThat(connect(MqttVersion.MQTT_5, "a").subscribe("rejections/a")).isZero();
    }

    @Test
    void aWatcherMayRepeatItsSubscriptionWhenThereIsNoRoomForMore() throws IOException {
        for (int watcher = 0; watcher < 16; watcher++) {
            assertThat(connect(MqttVersion.MQTT_5, "w" + watcher).subscribe("rejections/#"))
                    .isZero();
        }
        assertThat(connect(MqttVersion.MQTT_5, "late").subscribe("rejections/#"))
                .isEqualTo(0x97);
        assertThat(clients.getFirst().subscribe("rejections/#")).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "a topic alias,           3209000161000103230001, TOPIC_ALIAS_INVALID",
        "SUBSCRIBE to nothing,    8203000100,             PROTOCOL_ERROR",
        "UNSUBSCRIBE from nothing, a203000100,            PROTOCOL_ERROR"
    })
    void disconnectsWithTheCodeThatTheSpecificationGives(String what, String packet, MqttReasonCodes.Disconnect code)
            throws IOException {
        MqttClient client = connect(MqttVersion.MQTT_5, "a");
        client.sendHex(packet);
        assertThat(client.readDisconnect()).as(what).isEqualTo(code);
    }

    @Test
    void takesNothingThatFollowsADisconnect() throws IOException {
        MqttClient gone = connect(MqttVersion.MQTT_3_1_1, "a");
        String publish = "\0\24" + CSV + reading(1);
        gone.sendHex("e00030" + HexFormat.of().toHexDigits((byte) publish.length())
                + HexFormat.of().formatHex(publish.getBytes(UTF_8)));
        assertThat(gone.read()).isNull();

        MqttClient next = connect(MqttVersion.MQTT_5, "b");
        next.publish(1, CSV, "ts,home,load\n1,1,7\n");
        assertThat(next.readAck().reasonCode()).isZero();
    }

    @Test
    void refusesTheOneLevelWildcardSinceIdsMayHoldSlashes() throws IOException {
        MqttClient client = connect(MqttVersion.MQTT_3_1_1, "street/7");
        assertThat(client.subscribe("rejections/+")).isEqualTo(0x80);
        assertThat(client.subscribe("rejections/#")).isZero();
        client.publish(1, CSV, reading(1) + "-1,2,0");
        assertThat(((MqttPublishMessage) client.read()).variableHeader().topicName())
                .isEqualTo("rejections/street/7");
    }

    @Test
    void ridesOutAnElectionButDoesNotSayFutureAfterOne() throws IOException {
        gateway.horizonMs = 1000;
        AtomicInteger calls = new AtomicInteger();
        gateway.beforeIngest = () -> calls.getAndIncrement() % 2 == 0
                ? CompletableFuture.failedFuture(SuretyException.unavailable("no leader"))
                : CompletableFuture.completedFuture(null);
        MqttClient client = connect(MqttVersion.MQTT_5, "a");
        client.publish(1, CSV, reading(1));
        assertThat(client.readAck().reasonCode()).isZero();
        client.publish(2, CSV, "ts,home,load\n2,1,0");
        assertThat(client.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SERVER_BUSY);
    }

    /** Meanwhile the device may have been told `future` by another node. */
    @Test
    void aRetryNeverSavesARowThatWasAheadWhenItArrived() throws IOException {
        gateway.horizonMs = 1000;
        gateway.beforeIngest = () -> {
            gateway.horizonMs = 2000;
            gateway.beforeIngest = () -> CompletableFuture.completedFuture(null);
            return CompletableFuture.failedFuture(SuretyException.unavailable("cut off"));
        };
        MqttClient client = connect(MqttVersion.MQTT_5, "a");
        client.publish(1, CSV, "ts,home,load\n2,1,0");
        assertThat(client.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SERVER_BUSY);
        assertThat(gateway.saved).isEmpty();
    }

    @Test
    void aReadingAtQos0IsSavedThoughItsNodeWasPausedForLongerThanAhead() throws IOException, InterruptedException {
        gateway.horizonMs = 10_000;
        gateway.pausedMs = 60_000;
        gateway.beforeIngest = () -> {
            gateway.beforeIngest = () -> CompletableFuture.completedFuture(null);
            return CompletableFuture.failedFuture(SuretyException.unavailable("held up"));
        };
        connect(MqttVersion.MQTT_5, "a")
                .publish(0, MqttQoS.AT_MOST_ONCE, CSV, reading(1).getBytes(UTF_8));
        awaitSaved(1, 10_000);

        assertThat(gateway.saved).containsOnlyKeys(List.of(1000L, 1L));
    }

    @Test
    void aRowThatIsSentBackIsLeftToItsDeviceAndOthersInItsBatchAreAcknowledged() throws IOException {
        gateway.onceFuture.add(List.of(50_000L, 1L));
        MqttClient client = connect(MqttVersion.MQTT_5, "a");
        for (int second = 1; second <= 50; second++) {
            client.publish(second, CSV, "ts,home,load\n" + second + ",1,0");
        }
        for (int second = 1; second < 50; second++) {
            assertThat(client.readAck().reasonCode()).isZero();
        }
        assertThat(client.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SERVER_BUSY);
        assertThat(gateway.saved).hasSize(49);

        MqttClient again = connect(MqttVersion.MQTT_5, "a");
        again.publish(50, CSV, "ts,home,load\n50,1,0");
        assertThat(again.readAck().reasonCode()).isZero();
        assertThat(gateway.saved).hasSize(50);
    }

    @Test
    void aRetryThatOutlastsTheStreamsMemoryDoesNotSayLate() throws IOException {
        gateway.lateDetail = "long closed, " + Verdicts.MAY_HAVE_COUNTED;
        AtomicInteger calls = new AtomicInteger();
        gateway.beforeIngest = () -> calls.getAndIncrement() == 1
                ? CompletableFuture.failedFuture(SuretyException.unavailable("the reply was lost"))
                : CompletableFuture.completedFuture(null);
        MqttClient client = connect(MqttVersion.MQTT_5, "a");
        client.publish(1, CSV, "ts,home,load\n-1,1,0");
        assertThat(client.readAck().reasonCode()).isEqualTo((byte) 0x83);
        client.publish(2, CSV, "ts,home,load\n-1,1,0");
        assertThat(client.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SERVER_BUSY);
    }

    @Test
    void aReplacedConnectionIsStillReadForWhatWillNotBeSentAgain() throws IOException, InterruptedException {
        MqttClient replaced = connect(MqttVersion.MQTT_5, "a");
        connect(MqttVersion.MQTT_5, "a");
        assertThat(replaced.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SESSION_TAKEN_OVER);

        replaced.publish(1, CSV, reading(1));
        replaced.publish(0, MqttQoS.AT_MOST_ONCE, CSV, reading(2).getBytes(UTF_8));
        // So that the next takes another read.
        awaitSaved(2, 100);
        replaced.publish(0, MqttQoS.AT_MOST_ONCE, CSV, reading(3).getBytes(UTF_8));
        awaitSaved(2, 10_000);
        awaitSaved(3, 10_000);

        assertThat(gateway.saved).containsOnlyKeys(List.of(1000L, 2L), List.of(1000L, 3L));
    }

    @Test
    void aReleaseDoesNotEndTheReadingOfAReplacedConnection() throws IOException, InterruptedException {
        MqttClient replaced = connect(MqttVersion.MQTT_5, "a");
        replaced.publish(1, MqttQoS.EXACTLY_ONCE, CSV, reading(1).getBytes(UTF_8));
        replaced.readAck();
        connect(MqttVersion.MQTT_5, "a");
        replaced.sendHex("62020001");
        assertStillRead(replaced);
    }

    @Test
    void norDoesAMessageWhoseOutcomeIsUnknown() throws IOException, InterruptedException {
        gateway.horizonMs = 1000;
        gateway.beforeIngest = () -> {
            gateway.beforeIngest = () -> CompletableFuture.completedFuture(null);
            return CompletableFuture.failedFuture(SuretyException.unavailable("cut off"));
        };
        MqttClient client = connect(MqttVersion.MQTT_5, "a");
        client.publish(1, CSV, "ts,home,load\n2,1,0");
        assertThat(client.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SERVER_BUSY);
        assertStillRead(client);
    }

    private void assertStillRead(MqttClient client) throws IOException, InterruptedException {
        client.publish(0, MqttQoS.AT_MOST_ONCE, CSV, reading(2).getBytes(UTF_8));
        awaitSaved(2, 10_000);
        assertThat(gateway.saved).containsKey(List.of(1000L, 2L));
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, disabledReason = "other kernels drop what is unread when a connection is reset")
    void norDoesAnAnswerThatCannotBeWritten() throws IOException, InterruptedException {
        CompletableFuture<Void> judging = new CompletableFuture<>();
        gateway.beforeIngest = () -> judging;
        MqttClient client = connect(MqttVersion.MQTT_5, "a");
        // They take several reads. The first answer draws a reset, and a later one fails.
        String topic = CSV + "/" + "x".repeat(150);
        for (int home = 1; home <= 150; home++) {
            MqttQoS qos = home % 10 == 1 ? MqttQoS.AT_LEAST_ONCE : MqttQoS.AT_MOST_ONCE;
            client.publish(home, qos, topic, reading(home).getBytes(UTF_8));
        }
        client.close();
        judging.complete(null);
        awaitSaved(150, 10_000);
        assertThat(gateway.saved).containsKey(List.of(1000L, 150L));
    }

    private void awaitSaved(long home, int mostMs) throws InterruptedException {
        for (int waitedMs = 0; waitedMs < mostMs && !gateway.saved.containsKey(List.of(1000L, home)); waitedMs += 5) {
            Thread.sleep(5);
        }
    }

    @Test
    void saysWhyItDisconnects() throws IOException {
        MqttClient replaced = connect(MqttVersion.MQTT_5, "a");
        MqttClient client = connect(MqttVersion.MQTT_5, "a");
        assertThat(replaced.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.SESSION_TAKEN_OVER);
        client.sendHex("30ffffffff01");
        assertThat(client.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.MALFORMED_PACKET);
    }

    @ParameterizedTest
    @CsvSource({
        "protocol level 6,           100d00044d51545406020000000161,         01",
        "a session with no id,       100c00044d515454040000000000,           02",
        "no id in version 3.1,       100e00064d5149736470030200000000,       02",
        "a control character in it,  100e00044d5154540402000000026101,       02",
        "an authentication method,   101200044d515454050200000415000178000161, 8c"
    })
    void refusesAConnectWithTheCodeThatTheSpecificationGives(String what, String packet, String code)
            throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.mqttPort())) {
            socket.getOutputStream().write(HexFormat.of().parseHex(packet));
            assertThat(HexFormat.of().formatHex(socket.getInputStream().readNBytes(4)))
                    .as(what)
                    .matches("20..00" + code);
        }
    }

    @Test
    void refusesAClientIdThatIsTooLong() throws IOException {
        connect(MqttVersion.MQTT_5, "a".repeat(256));
        try (MqttClient client = new MqttClient(server.mqttPort())) {
            client.send(MqttMessageBuilders.connect()
                    .protocolVersion(MqttVersion.MQTT_5)
                    .clientId("a".repeat(257))
                    .build());
            assertThat(client.readConnAck())
                    .isEqualTo(MqttConnectReturnCode.CONNECTION_REFUSED_CLIENT_IDENTIFIER_NOT_VALID);
        }
    }

    @Test
    void refusesAMessageOfTooManyRows() throws IOException {
        MqttClient client = connect(MqttVersion.MQTT_5, "");
        client.publish(1, CSV, reading(1) + "1,2,3\n".repeat(10_000));
        assertThat(client.readAck().reasonCode()).isEqualTo(MqttReasonCodes.PubAck.PAYLOAD_FORMAT_INVALID.byteValue());
        assertThat(gateway.saved).isEmpty();
    }

    /** It may be a held-up copy, or the reading of a plug whose clock has been put right. */
    @Test
    void aRowAtQos0ThatWasOnceFutureCountsAndIsKept() throws Exception {
        gateway.onceFuture.add(List.of(1_000L, 1L));
        MqttClient client = connect(MqttVersion.MQTT_5, "a");
        client.publish(0, MqttQoS.AT_MOST_ONCE, CSV, reading(1).getBytes(UTF_8));
        client.publish(1, CSV, reading(2));
        client.readAck();
        assertThat(gateway.saved).containsOnlyKeys(List.of(1_000L, 1L), List.of(1_000L, 2L));
        assertThat(KeptDoubts.at(server)).containsExactly("once_future " + reading(1));
    }
}
