package io.surety.bench.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import io.surety.workload.TextFormat;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One home's MQTT connection. It moves to the next node when one fails, and publishes again what was not acknowledged. */
final class Home {
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    private static final int MAX_PACKET_ID = 65_535;
    private static final int MAX_RETRY_MS = 500;
    private static final int HANDSHAKE_SECONDS = 60;

    private static final class Message {
        final byte[] payload;
        final int rows;
        final CompletableFuture<Verdicts> answer = new CompletableFuture<>();
        Verdicts verdicts;

        Message(byte[] payload, int rows) {
            this.payload = payload;
            this.rows = rows;
            verdicts = Verdicts.allSaved(rows);
        }
    }

    /** What all homes share. */
    record Service(List<InetSocketAddress> nodes, @Nullable SslContext tls, String token, String stream) {}

    private final int number;
    private final String id;
    private final String topic;
    private final EventLoop loop;
    private final Service service;
    private final Map<Integer, Message> unacknowledged = new LinkedHashMap<>();
    private CompletableFuture<Void> connected = new CompletableFuture<>();
    private @Nullable Channel accepted;
    private boolean started;
    private int turn;
    private int lastPacketId;

    Home(int number, EventLoop loop, Service service) {
        this.id = service.stream() + number;
        this.topic = "streams/" + service.stream() + "/csv";
        this.number = number;
        this.turn = number;
        this.loop = loop;
        this.service = service;
    }

    /** Connects, after dropping any connection that it has. */
    CompletableFuture<Void> reconnect() {
        CompletableFuture<Void> done = new CompletableFuture<>();
        loop.execute(() -> {
            connected = done;
            if (accepted != null) {
                var _ = accepted.close();
            } else if (!started) {
                started = true;
                connect();
            }
        });
        return done;
    }

    CompletableFuture<Verdicts> publish(ReadingBatch readings) {
        StringBuilder csv = new StringBuilder(TextFormat.CSV.header());
        TextFormat.CSV.appendRows(readings, csv);
        Message message = new Message(csv.toString().getBytes(UTF_8), readings.size());
        loop.execute(() -> {
            lastPacketId = lastPacketId % MAX_PACKET_ID + 1;
            if (unacknowledged.putIfAbsent(lastPacketId, message) != null) {
                message.answer.completeExceptionally(new IllegalStateException(id + " has run out of packet ids"));
            } else if (accepted != null) {
                send(accepted, lastPacketId, message);
            }
        });
        return message.answer;
    }

    private void connect() {
        InetSocketAddress node = service.nodes().get(turn++ % service.nodes().size());
        ChannelFuture attempt = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (service.tls() != null) {
                            SslHandler tls =
                                    service.tls().newHandler(channel.alloc(), node.getHostString(), node.getPort());
                            tls.setHandshakeTimeout(HANDSHAKE_SECONDS, TimeUnit.SECONDS);
                            channel.pipeline().addLast(tls);
                        }
                        channel.pipeline().addLast(new MqttDecoder(1 << 20), MqttEncoder.INSTANCE, new Replies());
                    }
                })
                .connect(node, sourceFor(node));
        var _ = attempt.addListener(_ -> {
            if (!attempt.isSuccess()) {
                retryLater();
            }
        });
    }

    /** One address has too few ports for a fleet. Linux alone has more than one on loopback. */
    private @Nullable InetSocketAddress sourceFor(InetSocketAddress node) {
        return LINUX && node.getAddress() instanceof Inet4Address host && host.isLoopbackAddress()
                ? new InetSocketAddress("127.1.0." + (1 + number % 250), 0)
                : null;
    }

    private void retryLater() {
        if (!loop.isShuttingDown()) {
            var _ = loop.schedule(
                    this::connect, ThreadLocalRandom.current().nextInt(MAX_RETRY_MS), TimeUnit.MILLISECONDS);
        }
    }

    private void send(Channel channel, int packetId, Message message) {
        var _ = channel.writeAndFlush(new MqttPublishMessage(
                new MqttFixedHeader(MqttMessageType.PUBLISH, false, MqttQoS.AT_LEAST_ONCE, false, 0),
                new MqttPublishVariableHeader(topic, packetId),
                Unpooled.wrappedBuffer(message.payload)));
    }

    private final class Replies extends SimpleChannelInboundHandler<MqttMessage> {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            var _ = context.writeAndFlush(MqttMessageBuilders.connect()
                    .protocolVersion(MqttVersion.MQTT_5)
                    .clientId(id)
                    .cleanSession(true)
                    .username(id)
                    .password(service.token().getBytes(UTF_8))
                    .build());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, MqttMessage reply) {
            if (reply instanceof MqttConnAckMessage ack) {
                begin(context.channel(), ack.variableHeader().connectReturnCode());
            } else if (reply instanceof MqttPublishMessage rejection) {
                note(JsonMapper.shared().readTree(ByteBufUtil.getBytes(rejection.payload())));
            } else if (reply.variableHeader() instanceof MqttPubReplyMessageVariableHeader ack) {
                Message message = Objects.requireNonNull(unacknowledged.remove(ack.messageId()));
                message.answer.complete(message.verdicts);
            }
        }

        private void begin(Channel channel, MqttConnectReturnCode code) {
            if (code != MqttConnectReturnCode.CONNECTION_ACCEPTED) {
                connected.completeExceptionally(new IllegalStateException(id + " was refused: " + code));
                return;
            }
            accepted = channel;
            var _ = channel.writeAndFlush(MqttMessageBuilders.subscribe()
                    .messageId(MAX_PACKET_ID)
                    .addSubscription(MqttQoS.AT_MOST_ONCE, "rejections/" + id)
                    .build());
            unacknowledged.forEach((packetId, message) -> send(channel, packetId, message));
            connected.complete(null);
        }

        private void note(JsonNode rejection) {
            Message message = Objects.requireNonNull(
                    unacknowledged.get(rejection.required("packet_id").asInt()));
            if (rejection.has("error")) {
                message.answer.completeExceptionally(new IllegalStateException(rejection.toString()));
            } else {
                message.verdicts = HttpSink.verdicts(message.rows, rejection);
            }
        }

        /** A connection that worked is made again at once, as the hardest case for the nodes. */
        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (accepted != null && !loop.isShuttingDown()) {
                accepted = null;
                connect();
            } else {
                retryLater();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
