package io.surety.bench.mqtt;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.surety.bench.feed.HttpSink;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.workload.PlugStream;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One home's MQTT connection. It moves to another node when its own fails or falls silent, and publishes again what was not
 * acknowledged. Used on its street's thread.
 */
final class Home {
    static final long NO_ALARM = Long.MAX_VALUE;

    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    private static final int SUBSCRIPTION_ID = 65_535;
    /** The Receive Maximum of a node. */
    private static final int MAX_IN_FLIGHT = 32;

    private static final int MAX_RETRY_MS = 500;
    private static final int LEAST_PATIENCE_MS = 1500;
    private static final int MOST_PATIENCE_MS = 60_000;

    private static final class Message {
        final CompletableFuture<Verdicts> answer = new CompletableFuture<>();
        final int packetId;
        final byte[] packet;
        Verdicts verdicts;

        Message(int packetId, byte[] packet, int rows) {
            this.packetId = packetId;
            this.packet = packet;
            verdicts = Verdicts.allSaved(rows);
        }
    }

    /**
     * What a street's homes share.
     *
     * @param alarmsMs for each home, when to call {@link #reconnect}
     */
    record Service(
            List<InetSocketAddress> nodes,
            @Nullable SslContext tls,
            String token,
            Payload payload,
            Selector selector,
            Wire.Buffers buffers,
            long[] alarmsMs) {}

    private final int place;
    private final int number;
    private final Service service;
    private final ArrayDeque<Message> unsent = new ArrayDeque<>(1);
    private final ArrayDeque<Message> inFlight = new ArrayDeque<>(1);
    private CompletableFuture<Void> back = new CompletableFuture<>();
    private @Nullable Wire wire;
    private boolean accepted;
    private int patienceMs = LEAST_PATIENCE_MS;
    private int nextNode;
    private int failures;
    private int lastPacketId;

    /** It has a place in its street, and a number in the fleet. */
    Home(int place, int number, Service service) {
        this.place = place;
        this.number = number;
        this.service = service;
        nextNode = number % service.nodes.size();
    }

    static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** Has it connect, after dropping any connection that it has. */
    CompletableFuture<Void> restart() {
        drop();
        service.alarmsMs[place] = nowMs();
        back = new CompletableFuture<>();
        return back;
    }

    CompletableFuture<Verdicts> publish(ReadingBatch readings) {
        lastPacketId = lastPacketId % (SUBSCRIPTION_ID - 1) + 1;
        String topic = service.payload.topic(readings.longs(PlugStream.HOME)[0]);
        Message message = new Message(
                lastPacketId,
                HomePackets.publish(lastPacketId, topic, service.payload.text(readings)),
                readings.size());
        unsent.add(message);
        try {
            sendMore();
        } catch (IOException _) {
            fail();
        }
        return message.answer;
    }

    void reconnect() {
        drop();
        InetSocketAddress node = service.nodes.get(nextNode++ % service.nodes.size());
        patienceMs = Math.min(2 * patienceMs, MOST_PATIENCE_MS);
        service.alarmsMs[place] = nowMs() + patienceMs;
        SslContext tls = service.tls;
        try {
            wire = new Wire(service.selector, this, service.buffers);
            wire.connect(
                    sourceFor(node),
                    node,
                    tls == null ? null : tls.newEngine(ByteBufAllocator.DEFAULT, node.getHostString(), node.getPort()));
        } catch (IOException _) {
            fail();
        }
    }

    /** One address has too few ports for a fleet. Linux alone has more than one on loopback. */
    private @Nullable InetSocketAddress sourceFor(InetSocketAddress node) {
        return LINUX && node.getAddress() instanceof Inet4Address host && host.isLoopbackAddress()
                ? new InetSocketAddress("127.1.0." + (1 + number % 250), 0)
                : null;
    }

    /** Called when its socket is selected. */
    void serve() {
        Wire current = Objects.requireNonNull(wire);
        try {
            boolean greeted = current.ready();
            ByteBuffer in = current.serve();
            if (!greeted && current.ready()) {
                current.write(HomePackets.connect(id(), service.token));
            }
            while (in.hasRemaining()) {
                int type = in.mark().get() & 0xF0;
                int length = HomePackets.length(in);
                if (length < 0) {
                    in.reset();
                    break;
                }
                int end = in.position() + length;
                take(current, type, in, end);
                in.position(end);
            }
            current.keep(in);
            sendMore();
        } catch (IOException _) {
            fail();
        }
    }

    private void take(Wire current, int type, ByteBuffer in, int end) throws IOException {
        if (type == HomePackets.PUBACK) {
            acknowledged(in.getChar(), in.position() < end ? in.get() : 0);
        } else if (type == HomePackets.PUBLISH) {
            // After the topic, and a byte for no properties.
            int start = in.getChar() + in.position() + 1;
            byte[] rejection = new byte[end - start];
            in.get(start, rejection);
            note(JsonMapper.shared().readTree(rejection));
        } else if (type == HomePackets.CONNACK && in.get(in.position() + 1) != 0) {
            back.completeExceptionally(new IllegalStateException(id() + " was refused"));
        } else if (type == HomePackets.CONNACK) {
            accepted = true;
            failures = 0;
            // So that one node's homes do not all move to the same other.
            nextNode += ThreadLocalRandom.current().nextInt(Math.max(1, service.nodes.size() - 1));
            service.alarmsMs[place] = NO_ALARM;
            current.write(HomePackets.subscribe(SUBSCRIPTION_ID, "rejections/" + id()));
            back.complete(null);
        }
    }

    private void acknowledged(int packetId, int code) {
        Message message = inFlight.remove();
        if (packetId != message.packetId
                || (code == 0) != message.verdicts.runs().isEmpty()) {
            throw new IllegalStateException(id() + " got an acknowledgement out of order, or unlike its rejection");
        }
        patienceMs = inFlight.isEmpty() ? LEAST_PATIENCE_MS : patienceMs;
        service.alarmsMs[place] = inFlight.isEmpty() ? NO_ALARM : nowMs() + patienceMs;
        message.answer.complete(message.verdicts);
    }

    /** A rejection comes just before its acknowledgement. */
    private void note(JsonNode rejection) {
        Message message = inFlight.element();
        if (rejection.has("error") || rejection.required("packet_id").asInt() != message.packetId) {
            message.answer.completeExceptionally(new IllegalStateException(rejection.toString()));
        } else {
            message.verdicts = HttpSink.verdicts(message.verdicts.rows(), rejection);
        }
    }

    private void sendMore() throws IOException {
        if (!accepted || unsent.isEmpty() || inFlight.size() == MAX_IN_FLIGHT) {
            return;
        } else if (inFlight.isEmpty()) {
            service.alarmsMs[place] = nowMs() + patienceMs;
        }
        ByteWriter packets = new ByteWriter(unsent.element().packet.length);
        while (!unsent.isEmpty() && inFlight.size() < MAX_IN_FLIGHT) {
            Message message = unsent.remove();
            inFlight.add(message);
            packets.putRaw(message.packet, 0, message.packet.length);
        }
        Objects.requireNonNull(wire).write(packets.finish());
    }

    /** It tries every node before it rests, as the hardest case for them. */
    private void fail() {
        boolean rests = ++failures % (service.nodes.size() + 1) == 0;
        service.alarmsMs[place] = nowMs() + (rests ? ThreadLocalRandom.current().nextInt(MAX_RETRY_MS) : 0);
        // Only silence makes it more patient.
        patienceMs = Math.max(LEAST_PATIENCE_MS, patienceMs / 2);
        drop();
    }

    private void drop() {
        if (wire != null) {
            wire.close();
        }
        wire = null;
        accepted = false;
        while (!inFlight.isEmpty()) {
            Message message = inFlight.removeLast();
            message.packet[0] |= HomePackets.DUP;
            message.verdicts = Verdicts.allSaved(message.verdicts.rows());
            unsent.addFirst(message);
        }
    }

    private String id() {
        return "home" + number;
    }
}
