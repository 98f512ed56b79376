package io.surety.server.mqtt;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttConnectVariableHeader;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.surety.api.MqttSessions;
import io.surety.server.access.Caller;
import io.surety.server.access.Role;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A client whose CONNECT was accepted, and how its version of the protocol is told things. */
final class Device {
    static final int MAX_PACKET_BYTES = 256 << 10;
    static final int MAX_UNANSWERED = 32;
    static final int MAX_ID_CHARS = 256;

    /** An id becomes part of a topic's name, and a subscriber may disconnect when it is sent one of these. */
    private static final Pattern NOT_IN_A_TOPIC = Pattern.compile("[+#\\p{Cc}\\p{IsNoncharacter_Code_Point}]");

    static final int MAX_REASON_CHARS = 300;
    private static final long LINGER_MS = 2_000;

    /** More than the answers to one read. */
    private static final int MAX_HELD_PACKETS = 4096;

    /** More than any packet's headers take. */
    private static final int HEADER_BYTES = 16;

    /** What a client last said about its own rejection topic. Sessions store these by position. */
    enum OwnRejections {
        NOT_MENTIONED,
        SUBSCRIBED,
        UNSUBSCRIBED
    }

    final Channel channel;
    final String id;

    /** Within its token. */
    final Devices.Name name;

    /** The same for all tokens that may send the same readings. */
    final Devices.Name sessionName;

    final Caller caller;
    final boolean version5;
    final boolean namedByUs;
    final boolean cleanStart;
    final long sessionExpiryMs;
    final KeyOrder keyOrder = new KeyOrder();

    /** Owned by the channel's loop. */
    OwnRejections ownRejections = OwnRejections.NOT_MENTIONED;

    /** Complete once its rows that need a time have their verdicts, or are given up. Changed on the loop. */
    volatile CompletableFuture<?> stamping = CompletableFuture.completedFuture(null);

    /** The same for the connection that it replaced at this node. */
    CompletableFuture<?> earlierStamping = stamping;

    private volatile boolean closing;

    /** What must follow the CONNACK, since a client need not wait for that. Null once it is sent. Changed on the loop. */
    private volatile @Nullable List<MqttMessage> held = new ArrayList<>(0);

    private final boolean wantsReasons;
    private final long itsMaxPacketBytes;

    Device(Channel channel, MqttConnectMessage connect, Caller caller) {
        this.channel = channel;
        // A client that has closed its socket makes writes fail, while its last messages may be unread.
        channel.config().setAutoClose(false);
        this.caller = caller;
        version5 = isVersion5(connect.variableHeader());
        namedByUs = connect.payload().clientIdentifier().isEmpty();
        id = namedByUs ? UUID.randomUUID().toString() : connect.payload().clientIdentifier();
        name = new Devices.Name(id, caller.holder());
        sessionName = caller.holder().isEmpty() ? name : new Devices.Name(id, caller.peers());
        MqttProperties asked = connect.variableHeader().properties();
        wantsReasons = number(asked, MqttProperties.REQUEST_PROBLEM_INFORMATION, 1) == 1;
        itsMaxPacketBytes = number(asked, MqttProperties.MAXIMUM_PACKET_SIZE, Long.MAX_VALUE);
        cleanStart = connect.variableHeader().isCleanSession();
        sessionExpiryMs = version5 || cleanStart ? sessionExpiryMs(asked, 0) : MqttSessions.MAX_EXPIRY_MS;
    }

    /** Those of its session in 0.3.0, which had one for each token, and in 0.3.1, which set the admin's apart. */
    List<Devices.Name> formerNames() {
        if (sessionName.equals(name) || caller.isScoped()) {
            return List.of();
        }
        return caller.has(Role.ADMIN) ? List.of(name, new Devices.Name(id, Role.ADMIN.name())) : List.of(name);
    }

    static long sessionExpiryMs(MqttProperties asked, long absentMs) {
        return Math.min(
                1000 * number(asked, MqttProperties.SESSION_EXPIRY_INTERVAL, absentMs / 1000),
                MqttSessions.MAX_EXPIRY_MS);
    }

    /** Whether it wants neither an earlier session, nor this one to last. */
    boolean isFleeting() {
        return cleanStart && sessionExpiryMs == 0;
    }

    static boolean isVersion5(MqttConnectVariableHeader connect) {
        return connect.version() == MqttVersion.MQTT_5.protocolLevel();
    }

    /** Why a CONNECT cannot be accepted whatever its token, if it cannot. */
    static @Nullable MqttConnectReturnCode objectionTo(MqttConnectMessage connect) {
        MqttConnectVariableHeader header = connect.variableHeader();
        if (header.properties().getProperty(MqttProperties.AUTHENTICATION_METHOD) != null) {
            return MqttConnectReturnCode.CONNECTION_REFUSED_BAD_AUTHENTICATION_METHOD;
        }
        String id = connect.payload().clientIdentifier();
        // Netty checks an id's length only in version 3.1.
        boolean unusable =
                id.length() > MAX_ID_CHARS || NOT_IN_A_TOPIC.matcher(id).find();
        boolean namelessSession = id.isEmpty() && !header.isCleanSession() && !isVersion5(header);
        return unusable || namelessSession ? badIdentifier(header) : null;
    }

    static MqttConnectReturnCode badIdentifier(MqttConnectVariableHeader connect) {
        return isVersion5(connect)
                ? MqttConnectReturnCode.CONNECTION_REFUSED_CLIENT_IDENTIFIER_NOT_VALID
                : MqttConnectReturnCode.CONNECTION_REFUSED_IDENTIFIER_REJECTED;
    }

    /** Starts on rows that need a time, once the connection before has told the session what it learnt of them. */
    void stampInTurn(Runnable start, CompletableFuture<?> over) {
        CompletableFuture<?> others = stamping;
        stamping = others.isDone() ? over : CompletableFuture.allOf(others, over);
        if (earlierStamping.isDone()) {
            start.run();
        } else {
            var _ = earlierStamping.whenCompleteAsync((_, _) -> start.run(), channel.eventLoop());
        }
    }

    String rejectionTopic() {
        return "rejections/" + id;
    }

    void welcome(MqttSessions.@Nullable Opened session) {
        MqttProperties limits = new MqttProperties();
        limits.add(new MqttProperties.IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, MAX_UNANSWERED));
        limits.add(new MqttProperties.IntegerProperty(MqttProperties.MAXIMUM_PACKET_SIZE, MAX_PACKET_BYTES));
        limits.add(new MqttProperties.IntegerProperty(
                MqttProperties.SESSION_EXPIRY_INTERVAL, session == null ? 0 : (int) (sessionExpiryMs / 1000)));
        limits.add(new MqttProperties.IntegerProperty(MqttProperties.SHARED_SUBSCRIPTION_AVAILABLE, 0));
        limits.add(new MqttProperties.IntegerProperty(MqttProperties.SUBSCRIPTION_IDENTIFIER_AVAILABLE, 0));
        if (namedByUs) {
            limits.add(new MqttProperties.StringProperty(MqttProperties.ASSIGNED_CLIENT_IDENTIFIER, id));
        }
        List<MqttMessage> waiting = Objects.requireNonNull(held);
        held = null;
        send(MqttMessageBuilders.connAck()
                .sessionPresent(session != null && session.resumed())
                .returnCode(MqttConnectReturnCode.CONNECTION_ACCEPTED)
                .properties(limits)
                .build());
        waiting.forEach(this::send);
    }

    boolean awaitsWelcome() {
        return held != null;
    }

    /** Whether answers wait for the CONNACK. */
    boolean holdsAnswers() {
        List<MqttMessage> waiting = held;
        return waiting != null && !waiting.isEmpty();
    }

    void acknowledge(int packetId, MqttQoS qos, byte code, String reason) {
        MqttMessageType type = qos == MqttQoS.EXACTLY_ONCE ? MqttMessageType.PUBREC : MqttMessageType.PUBACK;
        if (!reason.isEmpty() && version5) {
            reply(type, packetId, code, reason(wantsReasons ? reason : ""));
        } else {
            reply(type, packetId, (byte) 0, MqttProperties.NO_PROPERTIES);
        }
    }

    /** Adds a message's acknowledgement of success to those for {@link #sendAnswers}. */
    static void putAnswer(long envelope, ByteBuffer answers) {
        MqttMessageType type =
                Envelope.qos(envelope) == MqttQoS.EXACTLY_ONCE ? MqttMessageType.PUBREC : MqttMessageType.PUBACK;
        answers.put((byte) (type.value() << 4)).put((byte) Short.BYTES).putShort((short) Envelope.packetId(envelope));
    }

    /** Sends what has been put, if anything, and clears it. The client must have been welcomed. */
    void sendAnswers(Desk desk) {
        if (desk.answers.position() > 0) {
            ChannelFuture unsent;
            try {
                unsent = DeviceChannel.send(channel, desk.answers.flip(), desk.buffers);
            } finally {
                // Or the next client would get them.
                desk.answers.clear();
            }
            if (unsent != null) {
                lingerIfFailed(unsent);
            }
        }
    }

    void complete(int packetId) {
        reply(MqttMessageType.PUBCOMP, packetId, (byte) 0, MqttProperties.NO_PROPERTIES);
    }

    private void reply(MqttMessageType type, int packetId, byte code, MqttProperties properties) {
        send(new MqttMessage(
                new MqttFixedHeader(type, false, MqttQoS.AT_MOST_ONCE, false, 0),
                new MqttPubReplyMessageVariableHeader(packetId, code, properties)));
    }

    /** At QoS 0, so that nothing is kept. It is left out if the client takes no packet so large. Any thread may call it. */
    void deliver(String topic, byte[] payload) {
        if (fits(topic, payload.length)) {
            send(new MqttPublishMessage(
                    new MqttFixedHeader(MqttMessageType.PUBLISH, false, MqttQoS.AT_MOST_ONCE, false, 0),
                    new MqttPublishVariableHeader(topic, 0),
                    Unpooled.wrappedBuffer(payload)));
        }
    }

    /** False once nothing more can be sent to it. */
    boolean isConnected() {
        return !closing && channel.isActive();
    }

    /** Ends the connection even if the client has stopped reading. Any thread may call it. */
    void disconnect(MqttReasonCodes.Disconnect code, String why) {
        sayLast(code, why);
        close();
    }

    private void close() {
        var _ = channel.close();
    }

    /**
     * Ends it once the client has had what was sent. Closing with packets unread would reset the connection, which drops
     * the answers that are still on their way, and their messages would be sent again.
     */
    void disconnectGently(MqttReasonCodes.Disconnect code, String why) {
        if (isConnected()) {
            sayLast(code, why);
            linger();
        }
    }

    /** Sends no more, and leaves some time to read what has come. */
    private void linger() {
        closing = true;
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> {
            var _ = channel instanceof DuplexChannel socket ? socket.shutdownOutput() : channel.close();
        });
        var _ = channel.eventLoop().schedule(this::close, LINGER_MS, TimeUnit.MILLISECONDS);
    }

    private void sayLast(MqttReasonCodes.Disconnect code, String why) {
        if (version5) {
            send(MqttMessageBuilders.disconnect()
                    .reasonCode(code.byteValue())
                    .properties(reason(why))
                    .build());
        }
        closing = true;
    }

    void send(MqttMessage message) {
        List<MqttMessage> waiting = held;
        if (waiting != null && !channel.eventLoop().inEventLoop()) {
            channel.eventLoop().execute(() -> send(message));
        } else if (waiting != null && waiting.size() == MAX_HELD_PACKETS) {
            close();
        } else if (waiting != null) {
            waiting.add(message);
        } else if (isConnected()) {
            lingerIfFailed(channel.writeAndFlush(message));
        }
    }

    private void lingerIfFailed(ChannelFuture write) {
        write.addListener(written -> {
            if (!written.isSuccess() && isConnected()) {
                linger();
            }
        });
    }

    /** Details quote the sender's text, and MQTT allows no control characters in a string. */
    private MqttProperties reason(String text) {
        String shown = text.substring(0, Math.min(text.length(), MAX_REASON_CHARS))
                .replaceAll("[^\\p{L}\\p{N}\\p{P}\\p{S} ]", "?");
        MqttProperties properties = new MqttProperties();
        if (!shown.isEmpty() && fits(shown, 0)) {
            properties.add(new MqttProperties.StringProperty(MqttProperties.REASON_STRING, shown));
        }
        return properties;
    }

    private boolean fits(String text, int otherBytes) {
        return (long) HEADER_BYTES + ByteBufUtil.utf8Bytes(text) + otherBytes <= itsMaxPacketBytes;
    }

    private static long number(MqttProperties properties, int id, long absent) {
        return properties.getProperty(id) instanceof MqttProperties.IntegerProperty given
                ? Integer.toUnsignedLong(given.value())
                : absent;
    }
}
