package io.surety.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.surety.api.KeptBatches.Shelf;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.server.access.Access;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What becomes of an MQTT 3.1.1 message that is not saved. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KeptMessagesTest {
    private static final String CSV = "streams/readings/csv";
    private static final String GOOD = "ts,home,load\n1,17,2.5\n";
    private static final String LATE = "ts,home,load\n-1,17,2.5\n";
    private static final String LITRES = "{\"at\": 1, \"litres\": 2}";

    private final FakeGateway gateway = new FakeGateway();
    private final Server server = Server.start(gateway, Access.OPEN, "127.0.0.1", 0, 0, 0);
    private final HttpClient http = HttpClient.newHttpClient();
    private MqttClient client;

    @BeforeEach
    void connect() throws IOException {
        client = new MqttClient(server.mqttPort(), MqttVersion.MQTT_3_1_1, "plug");
    }

    @AfterEach
    void close() throws IOException {
        client.close();
        http.close();
        server.close();
    }

    private HttpResponse<String> call(String method, String query) throws Exception {
        return http.send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.httpPort() + "/v1/refused" + query))
                        .method(method, HttpRequest.BodyPublishers.noBody())
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private List<JsonNode> kept() throws Exception {
        return call("GET", "").body().lines().map(Json.MAPPER::readTree).toList();
    }

    /** Passes over rejections. */
    private String nextAnswer() throws IOException {
        MqttMessage packet = client.read();
        return packet instanceof MqttPublishMessage
                ? nextAnswer()
                : packet.fixedHeader().messageType() + " "
                        + ((MqttMessageIdVariableHeader) packet.variableHeader()).messageId();
    }

    private List<String> counted() {
        return gateway.refusals().counts().stream()
                .map(count -> count.kind().reason() + " " + count.count())
                .toList();
    }

    @Test
    void isKeptWithItsReasonBeforeItIsAcknowledged() throws Exception {
        CompletableFuture<Void> asked = new CompletableFuture<>();
        CompletableFuture<Boolean> onTwoMachines = new CompletableFuture<>();
        gateway.kept.hasRoom = _ -> {
            asked.complete(null);
            return onTwoMachines;
        };
        client.publish(1, CSV, GOOD + "-1,18,1");
        asked.join();
        client.send(MqttMessage.PINGREQ);
        assertThat(client.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PINGRESP);
        onTwoMachines.complete(true);
        assertThat(nextAnswer()).isEqualTo("PUBACK 1");
        assertThat(call("GET", "").body()).isEqualTo("""
                {"received_at":0.001,"topic":"streams/readings/csv","client_id":"plug",\
                "payload":"ts,home,load\\n1,17,2.5\\n-1,18,1","saved":1,"duplicate":0,"refused":1,\
                "rejections":[{"first":2,"last":2,"reason":"late","detail":"closed"}]}
                """);
    }

    @Test
    void noMessageKeepsTheNextFromBeingSaved() throws Exception {
        client.publish(1, CSV, "1,17,2.5");
        client.publish(2, "streams/typo/csv", GOOD);
        client.publish(3, "status/plug", "online");
        client.publish(4, CSV, GOOD);
        for (int packet = 1; packet <= 4; packet++) {
            assertThat(nextAnswer()).isEqualTo("PUBACK " + packet);
        }
        assertThat(gateway.saved).hasSize(1);
        assertThat(kept())
                .map(line ->
                        line.get("topic").asString() + " " + line.get("error").asString())
                .containsExactlyInAnyOrder(CSV + " bad_request", "streams/typo/csv not_found", "status/plug not_found");
        assertThat(counted()).containsExactlyInAnyOrder("bad_request 1", "not_found 2");
    }

    @Test
    void qos2IsSavedOrKeptLikeQos1() throws Exception {
        client.publish(1, MqttQoS.EXACTLY_ONCE, CSV, (GOOD + "-1,18,1").getBytes(UTF_8));
        assertThat(nextAnswer()).isEqualTo("PUBREC 1");
        client.sendHex("62020001");
        assertThat(nextAnswer()).isEqualTo("PUBCOMP 1");
        assertThat(gateway.saved).hasSize(1);
        assertThat(kept()).hasSize(1);
    }

    @Test
    void qos0IsKeptTooAndEndsNoConnection() throws Exception {
        client.publish(0, MqttQoS.AT_MOST_ONCE, "status/plug", new byte[] {'a', -1});
        client.publish(1, CSV, GOOD);
        assertThat(nextAnswer()).isEqualTo("PUBACK 1");
        while (kept().isEmpty()) {
            Thread.sleep(10);
        }
        assertThat(kept().getFirst().get("payload_base64").asString()).isEqualTo("Yf8=");
        assertThat(kept().getFirst().get("payload").asString()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {300_000, (1 << 20) - 24, (1 << 20) - 23, 5_000_000})
    void anOversizedMessageIsKeptUpToAMebibyte(int bytes) throws Exception {
        client.publish(1, CSV, "x".repeat(bytes));
        client.publish(2, CSV, GOOD);
        boolean keptWhole = bytes <= (1 << 20) - 24;
        if (keptWhole) {
            assertThat(nextAnswer()).isEqualTo("PUBACK 1");
        }
        assertThat(nextAnswer()).isEqualTo("PUBACK 2");
        while (!keptWhole && kept().isEmpty()) {
            Thread.sleep(10);
        }
        JsonNode line = kept().getFirst();
        assertThat(line.get("error").asString()).isEqualTo("too_large");
        int keptBytes = line.get("payload").asString().length();
        assertThat(keptBytes).isEqualTo(Math.min(bytes, (1 << 20) - 24));
        assertThat(line.path("payload_bytes").asInt(keptBytes)).isEqualTo(bytes);
        assertThat(gateway.saved).hasSize(1);
    }

    @Test
    void withNoRoomItAloneIsNotAcknowledged() throws Exception {
        map();
        gateway.kept.hasRoom = space -> completedFuture(space.displacing());
        client.publish(1, CSV, LATE);
        client.publish(2, "plug/online", "true");
        client.publish(3, CSV, GOOD);
        assertThat(List.of(nextAnswer(), nextAnswer())).containsExactly("PUBACK 2", "PUBACK 3");
        assertThat(counted()).contains("overloaded 1");
    }

    @Test
    void answersThatAreOnTheirWayOutliveTheEndOfTheConnection() throws Exception {
        Socket slow = new Socket();
        slow.setReceiveBufferSize(1);
        slow.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.mqttPort()));
        client.close();
        client = new MqttClient(slow);
        client.send(MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.MQTT_3_1_1)
                .clientId("bridge")
                .build());
        client.readConnAck();
        gateway.kept.hasRoom = _ -> CompletableFuture.failedFuture(SuretyException.unavailable("no leader"));
        int saved = 1000;
        for (int packet = 1; packet <= saved + 300; packet++) {
            client.publish(packet, CSV, packet == saved + 1 ? LATE : GOOD);
        }
        while (counted().stream().noneMatch(count -> count.startsWith("unavailable"))) {
            Thread.sleep(100);
        }

        for (int packet = 1; packet <= saved; packet++) {
            assertThat(nextAnswer()).isEqualTo("PUBACK " + packet);
        }
    }

    private void map() {
        gateway.mappings = ManifestCompiler.compile("""
                        streams:
                          readings:
                            columns: {ts: TIMESTAMP, home: BIGINT, load: "DECIMAL(9,3)"}
                            time: ts
                            key: [home]
                            lateness: 5s
                            mqtt: [{topic: "tele/{home}/SENSOR", when: /Power, json: {ts: /Time, load: /Power}}, {topic: +/online, when: /none}]
                        """, new Manifest(List.of(), List.of()))
                .streams()
                .getFirst()
                .mqtt();
        gateway.streamsVersion.incrementAndGet();
    }

    /**
     * Publishes to a topic that no stream takes, and says where the message is kept.
     *
     * @param strictBytesHeld in each space that keeps its messages for a day
     */
    private Shelf shelfOf(String topic, String payload, long strictBytesHeld) throws IOException {
        map();
        AtomicReference<Shelf> shelf = new AtomicReference<>();
        gateway.kept.hasRoom = space -> {
            shelf.set(space.shelf());
            return completedFuture(space.displacing() || strictBytesHeld < space.maxBytes());
        };
        client.publish(1, topic, payload);
        assertThat(nextAnswer()).isEqualTo("PUBACK 1");
        return shelf.get();
    }

    @Test
    void aReadingOnAMistypedTopicDoesNotGiveWayToStatuses() throws IOException {
        assertThat(shelfOf("mistyped", GOOD, 200 << 20)).isEqualTo(Shelf.READINGS);
        assertThat(shelfOf("mistyped", "{\"ts\": 1, \"home\": 17, \"load\": 2}", 200 << 20))
                .isEqualTo(Shelf.READINGS);
        assertThat(shelfOf("mistyped", "{\"Time\": 1, \"Power\": 2}", 0)).isEqualTo(Shelf.READINGS);
        assertThat(shelfOf("tele/1/SENSOR", "{\"Time\": 1, \"Uptime\": 2}", 0)).isEqualTo(Shelf.PASSING);
        assertThat(shelfOf("plug/online", "true", 0)).isEqualTo(Shelf.PASSING);
    }

    @Test
    void whatOnlyLooksLikeAMappedReadingLeavesRoomForReadings() throws IOException {
        assertThat(shelfOf("mistyped", "{\"Time\": 1, \"Power\": 2}", 150 << 20))
                .isEqualTo(Shelf.STRAYS);
    }

    @Test
    void aReadingForAStreamThatIsNotYetDeclaredDoesNotGiveWay() throws IOException {
        assertThat(shelfOf("water", LITRES, 0)).isEqualTo(Shelf.STRAYS);
    }

    @Test
    void norDoesAWholeFleetsReading() throws IOException {
        for (int device = 1; device <= 25; device++) {
            client.publish(device, "meter-" + device + "/water", LITRES + " ".repeat(200_000));
        }
        for (int device = 1; device <= 25; device++) {
            assertThat(nextAnswer()).isEqualTo("PUBACK " + device);
        }
        assertThat(shelfOf("water", LITRES, 0)).isEqualTo(Shelf.STRAYS);
    }

    @Test
    void withNoRoomSuchAReadingIsNotAcknowledged() throws IOException {
        map();
        gateway.kept.hasRoom = space -> completedFuture(space.displacing());
        client.publish(1, "water", LITRES);
        client.publish(2, "mistyped", "{\"Time\": 1, \"Power\": 2}");
        client.publish(3, CSV, GOOD);
        assertThat(nextAnswer()).isEqualTo("PUBACK 3");
    }

    @Test
    void aClientThatHasFilledTheSpaceBlocksNoOther() throws Exception {
        gateway.kept.hasRoom = space -> completedFuture(space.displacing() || space.maxBytes() > 256 << 20);
        String large = "x".repeat(40_000);
        client.publish(1, CSV, large);
        assertThat(nextAnswer()).isEqualTo("PUBACK 1");
        client.publish(2, CSV, large);
        client.publish(3, CSV, GOOD);
        assertThat(nextAnswer()).isEqualTo("PUBACK 3");
        client.close();
        client = new MqttClient(server.mqttPort(), MqttVersion.MQTT_3_1_1, "another");
        client.publish(1, CSV, large);
        assertThat(nextAnswer()).isEqualTo("PUBACK 1");
        assertThat(kept()).map(line -> line.get("client_id").asString()).containsExactly("plug", "another");
    }

    /** As does a reader whose listing was cut short. */
    @Test
    void readingOnFromAnyMessageSkipsAndDeletesNoLaterOne() throws Exception {
        CompletableFuture<Void> asked = new CompletableFuture<>();
        CompletableFuture<Boolean> firstBatch = new CompletableFuture<>();
        gateway.kept.hasRoom = _ -> {
            asked.complete(null);
            return firstBatch;
        };
        client.publish(1, "status/1", "online");
        asked.join();
        for (int packet = 2; packet <= 5; packet++) {
            client.publish(packet, "status/" + packet, "online");
        }
        while (!counted().contains("not_found 5")) {
            Thread.sleep(10);
        }
        firstBatch.complete(true);
        for (int packet = 1; packet <= 5; packet++) {
            nextAnswer();
        }
        List<JsonNode> all = kept();
        for (int read = 1; read <= 5; read++) {
            String time = BigDecimal.valueOf(
                            all.get(read - 1).get("received_at").asDouble())
                    .toPlainString();
            assertThat(call("GET", "?after=" + time).body().lines()).hasSize(5 - read);
            assertThat(call("DELETE", "?through=" + time).statusCode()).isEqualTo(200);
            assertThat(kept().size()).isGreaterThanOrEqualTo(5 - read);
        }
        assertThat(kept()).isEmpty();
    }

    @Test
    void isListedAfterATimeAndDeletedThroughOne() throws Exception {
        for (int packet = 1; packet <= 5; packet++) {
            client.publish(packet, CSV, LATE);
            nextAnswer();
        }
        assertThat(call("GET", "?after=0.001").body().lines()).hasSize(4);
        assertThat(call("DELETE", "").statusCode()).isEqualTo(400);
        assertThat(call("DELETE", "?through=0.003").statusCode()).isEqualTo(200);
        assertThat(kept()).map(line -> line.get("received_at").asDouble()).containsExactly(0.004, 0.005);
    }

    @Test
    void everyRefusedRowOfTheLargestMessageIsNamed() throws Exception {
        client.publish(1, CSV, "ts,home,load\n" + "-1,1,1\n1,1,1\n".repeat(5_000));
        assertThat(nextAnswer()).isEqualTo("PUBACK 1");
        assertThat(kept().getFirst().get("rejections").size()).isEqualTo(5_000);
    }

    /** A limit: a device that sends one message at a time is held up until there is room. */
    @Test
    void oneThatFindsItsSpaceFullIsNotAcknowledged() throws Exception {
        gateway.kept.hasRoom = space -> completedFuture(space.displacing());
        client.publish(1, CSV, "x");
        client.publish(2, CSV, GOOD);
        assertThat(nextAnswer()).as("answers come in order").isEqualTo("PUBACK 2");
        assertThat(counted()).contains("overloaded 1");
    }
}
