package io.surety.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttVersion;
import io.surety.platform.HeapBudget;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.wire.Frame;
import io.surety.protocol.wire.Message;
import io.surety.server.access.Access;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Senders that offer too much, or that stall, cost the others nothing. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class PushBackTest {
    private static final int HTTP_BYTES = 16 << 20;
    private static final int BINARY_BYTES = 1 << 20;

    private final FakeGateway gateway = new FakeGateway();
    private final Server server = Server.start(gateway, Access.OPEN, "127.0.0.1", 0, 0, 0, HTTP_BYTES, BINARY_BYTES);
    private final ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Socket> stalled = new ArrayList<>();

    @AfterEach
    void close() throws IOException {
        senders.shutdownNow();
        for (Socket socket : stalled) {
            socket.close();
        }
        server.close();
    }

    /** About 200 KB. */
    private static String body(int home, int part) {
        StringBuilder csv = new StringBuilder("ts,home,load,note\n");
        for (int row = 0; row < 100; row++) {
            csv.append(100 * part + row)
                    .append(',')
                    .append(home)
                    .append(",1,")
                    .append("x".repeat(2000))
                    .append('\n');
        }
        return csv.toString();
    }

    private static byte[] post(int length, String start) {
        return ("POST /v1/streams/readings/readings HTTP/1.0\r\nContent-Type: text/csv\r\nContent-Length: " + length
                        + "\r\n\r\n" + start)
                .getBytes(UTF_8);
    }

    private static Socket send(int port, byte[] bytes) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.getOutputStream().write(bytes);
        return socket;
    }

    private String statusOf(String body) throws IOException {
        try (Socket socket = send(server.httpPort(), post(body.length(), body))) {
            return new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9);
        }
    }

    /** Returns the bytes that requests hold, once that has stopped changing. */
    private long awaitStandstill() throws InterruptedException {
        long held = 0;
        for (int same = 0; same < 10; ) {
            Thread.sleep(30);
            long now = gateway.heap.usedBytes(HeapBudget.Use.REQUESTS);
            same = now == held && now > 0 ? same + 1 : 0;
            held = now;
        }
        return held;
    }

    private <T> List<T> whileTheClusterIsStuck(List<Callable<T>> sends) throws Exception {
        CompletableFuture<Void> judging = new CompletableFuture<>();
        gateway.beforeIngest = () -> judging;
        List<Future<T>> running = sends.stream().map(senders::submit).toList();
        assertThat(awaitStandstill()).isLessThan(HTTP_BYTES / 2);
        judging.complete(null);
        List<T> outcomes = new ArrayList<>();
        for (Future<T> outcome : running) {
            outcomes.add(outcome.get());
        }
        return outcomes;
    }

    @Test
    void uploadsWaitUnreadAndAreNotRefused() throws Exception {
        List<Callable<String>> sends = new ArrayList<>();
        for (int home = 0; home < 120; home++) {
            String body = body(home, 0);
            sends.add(() -> statusOf(body));
        }
        assertThat(whileTheClusterIsStuck(sends)).containsOnly("200");
        assertThat(gateway.saved).hasSize(120 * 100);
    }

    @Test
    void devicesWaitUnreadAndStayConnected() throws Exception {
        List<Callable<Byte>> sends = new ArrayList<>();
        for (int each = 0; each < 10; each++) {
            int home = each;
            sends.add(() -> {
                try (MqttClient device = new MqttClient(server.mqttPort(), MqttVersion.MQTT_5, "home" + home)) {
                    byte worst = 0;
                    for (int part = 0; part < 12; part++) {
                        device.publish(1 + part, "streams/readings/csv", body(home, part));
                    }
                    for (int part = 0; part < 12; part++) {
                        worst |= device.readAck().reasonCode();
                    }
                    return worst;
                }
            });
        }
        assertThat(whileTheClusterIsStuck(sends)).containsOnly((byte) 0);
        assertThat(gateway.saved).hasSize(120 * 100);
    }

    @Test
    void stalledUploadsMakeRoom() throws Exception {
        for (int upload = 0; upload < 2; upload++) {
            int length = HTTP_BYTES / 2 - (100 << 10);
            stalled.add(send(server.httpPort(), post(length + 1, "1".repeat(length))));
            awaitStandstill();
        }
        Thread.sleep(1000);
        assertThat(statusOf(body(1, 0) + "\n".repeat(200_000))).isEqualTo("200");
        assertThat(new String(stalled.getFirst().getInputStream().readNBytes(12), UTF_8))
                .endsWith("429");
    }

    @Test
    void framesThatAreOnlyAnnouncedHoldNoMemory() throws Exception {
        for (int length = BINARY_BYTES / 2; length > 16; length /= 2) {
            stalled.add(send(
                    server.ingestPort(), ByteBuffer.allocate(5).putInt(length).array()));
        }
        assertThat(awaitStandstill()).isLessThan(BINARY_BYTES / 16);
        assertThat(ask(new Message.FindRoute("readings"))).isInstanceOf(Message.Route.class);
    }

    @Test
    void stalledFramesMakeRoom() throws Exception {
        int length = BINARY_BYTES - (8 << 10);
        stalled.add(send(
                server.ingestPort(), ByteBuffer.allocate(length).putInt(length).array()));
        awaitStandstill();
        Thread.sleep(1000);
        gateway.beforeIngest = () -> CompletableFuture.failedFuture(SuretyException.unavailable("it got here"));
        assertThat(ask(new Message.Ingest(7, 0, new byte[100 << 10])))
                .isEqualTo(new Message.Failure(ErrorCode.UNAVAILABLE, "it got here"));
    }

    private Message ask(Message request) throws IOException {
        try (Socket socket = send(server.ingestPort(), new Frame(1, request).encode())) {
            DataInputStream in = new DataInputStream(socket.getInputStream());
            Message reply;
            do {
                reply = Frame.decode(in.readNBytes(in.readInt())).message();
            } while (reply instanceof Message.Pong);
            return reply;
        }
    }
}
