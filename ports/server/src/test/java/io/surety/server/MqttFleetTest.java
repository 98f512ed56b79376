package io.surety.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.surety.protocol.SuretyException;
import io.surety.server.access.Access;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Messages that travel together still have each its own fate. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MqttFleetTest {
    private static final String CSV = "streams/readings/csv";

    private final FakeGateway gateway = new FakeGateway();
    private final Server server = Server.start(gateway, Access.OPEN, "127.0.0.1", 0, 0, 0);
    private final List<MqttClient> clients = new ArrayList<>();

    private MqttClient connect() throws IOException {
        clients.add(new MqttClient(server.mqttPort(), MqttVersion.MQTT_5, "home" + clients.size()));
        return clients.getLast();
    }

    @AfterEach
    void close() throws IOException {
        for (MqttClient client : clients) {
            client.close();
        }
        server.close();
    }

    private static String packet(int id, String rows) {
        byte[] body = ("\0\24" + CSV + "\0" + (char) id + "\0ts,home,load\n" + rows).getBytes(UTF_8);
        return "32" + HexFormat.of().toHexDigits((byte) body.length)
                + HexFormat.of().formatHex(body);
    }

    @Test
    void eachMessageOfAReadGetsItsOwnVerdictsThoughOnePartitionFails() throws IOException {
        AtomicInteger calls = new AtomicInteger();
        gateway.beforeIngest = () -> calls.getAndIncrement() == 1
                ? CompletableFuture.failedFuture(SuretyException.unavailable("no leader"))
                : CompletableFuture.completedFuture(null);
        MqttClient client = connect();
        StringBuilder packets = new StringBuilder();
        for (int id = 1; id <= 30; id++) {
            packets.append(packet(
                    id,
                    switch (id % 3) {
                        case 0 -> "1,%d,0\n1,%d,0".formatted(id, 100 + id);
                        case 1 -> "1,%d,0\n-1,%<d,0".formatted(id);
                        default -> "1,%d,x".formatted(id);
                    }));
        }
        client.sendHex(packets.toString());
        for (int id = 1; id <= 30; id++) {
            MqttPubReplyMessageVariableHeader ack = client.readAck();
            assertThat(ack.messageId()).isEqualTo(id);
            assertThat(ack.reasonCode() & 0xFF).isEqualTo(List.of(0, 0x83, 0x99).get(id % 3));
        }
        assertThat(gateway.saved).hasSize(30);
    }

    @Test
    void theNodeHearsOfEachConnectionThatBeginsWithAnOldSecond() throws IOException {
        gateway.horizonMs = 100_000 + FakeGateway.SCHEMA.aheadMs();
        for (int first : new int[] {95, 95, 96, 99}) {
            MqttClient client = connect();
            for (int second = first; second < 100; second++) {
                client.publish(1, CSV, "ts,home,load\n%d,%d,0".formatted(second, clients.size()));
                assertThat(client.readAck().reasonCode()).isZero();
            }
        }
        assertThat(gateway.latecomersBySlide).isEqualTo(Map.of(96L, 2, 97L, 1));
    }

    @Test
    void aPacketMayBeCutAnywhere() throws IOException {
        MqttClient client = connect();
        String second = packet(2, "1,2,0");
        for (int cut : new int[] {2, 4, 6, 30, second.length() - 2}) {
            client.sendHex(packet(1, "1,1,0") + second.substring(0, cut));
            assertThat(client.readAck().messageId()).isEqualTo(1);
            client.sendHex(second.substring(cut));
            assertThat(client.readAck().messageId()).isEqualTo(2);
        }
        assertThat(gateway.saved).hasSize(2);
    }

    @Test
    void clientsWaitUnreadWhileTheNodeHasTooMuchInHand() throws IOException {
        CompletableFuture<Void> judging = new CompletableFuture<>();
        gateway.beforeIngest = () -> judging;
        // Together more than the port's memory, however large the heap.
        int homes = 500;
        int messages = 8;
        for (int home = 0; home < homes; home++) {
            MqttClient client = connect();
            for (int id = 1; id <= messages; id++) {
                client.publish(
                        id,
                        CSV,
                        "ts,home,load\n" + "%d,%d,10.000\n".formatted(id, home).repeat(300));
            }
        }
        judging.complete(null);
        for (MqttClient client : clients) {
            for (int id = 1; id <= messages; id++) {
                assertThat(client.readAck().reasonCode()).isZero();
            }
        }
        assertThat(gateway.saved).hasSize(homes * messages);
    }

    @Test
    void readingsKeepAConnectionAliveAndSilenceEndsIt() throws IOException, InterruptedException {
        MqttClient client = new MqttClient(server.mqttPort());
        clients.add(client);
        client.send(MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.MQTT_5)
                .clientId("a")
                // Long enough that a stall of this thread is not taken for silence.
                .keepAlive(6)
                .build());
        client.readConnAck();
        Thread.sleep(200);
        long sentAtNs = System.nanoTime();
        client.sendHex(packet(1, "1,1,0"));
        client.readAck();
        assertThat(client.readDisconnect()).isEqualTo(MqttReasonCodes.Disconnect.KEEP_ALIVE_TIMEOUT);
        assertThat(Duration.ofNanos(System.nanoTime() - sentAtNs)).isGreaterThanOrEqualTo(Duration.ofSeconds(9));
    }
}
