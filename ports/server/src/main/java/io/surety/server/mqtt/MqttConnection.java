package io.surety.server.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelOutputShutdownEvent;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttConnectVariableHeader;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttIdentifierRejectedException;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttSubAckPayload;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnacceptableProtocolVersionException;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.surety.api.MqttSessions.Opened;
import io.surety.api.Refusals;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.server.access.Caller;
import io.surety.server.access.Reach;
import io.surety.server.access.Role;
import io.surety.server.request.Failures;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves one client's packets. */
final class MqttConnection extends SimpleChannelInboundHandler<MqttMessage> {
    /** A client whose CONNECT was accepted. */
    private record Session(Device device, ClientSession stored, Inbox inbox) {}

    private final MqttPort port;
    private final Channel channel;
    private final Packets packets;
    private @Nullable Session session;
    private @Nullable Future<?> silenceCheck;
    private boolean paused;
    private boolean ended;

    MqttConnection(MqttPort port, Channel channel, Packets packets) {
        super(MqttMessage.class);
        this.channel = channel;
        this.port = port;
        this.packets = packets;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
        int packetBytes = packets.decoded();
        if (ended) {
            return;
        }
        Throwable malformed = message.decoderResult().cause();
        if (session == null && malformed instanceof MqttUnacceptableProtocolVersionException) {
            refuse(MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION);
        } else if (session == null && malformed instanceof MqttIdentifierRejectedException) {
            refuse(Device.badIdentifier((MqttConnectVariableHeader) message.variableHeader()));
        } else if (malformed != null) {
            reject(Disconnect.MALFORMED_PACKET, String.valueOf(malformed.getMessage()));
        } else if (session != null) {
            serve(session, message, packetBytes);
            pace();
        } else if (message instanceof MqttConnectMessage connect) {
            connect(connect);
        } else {
            end(Disconnect.PROTOCOL_ERROR, "the first packet must be CONNECT");
        }
    }

    private void connect(MqttConnectMessage connect) {
        boolean version5 = Device.isVersion5(connect.variableHeader());
        byte[] password = connect.payload().passwordInBytes();
        MqttConnectReturnCode objection = Device.objectionTo(connect);
        if (objection != null) {
            refuse(objection);
            return;
        }
        Device device;
        try {
            String token = password == null ? "" : new String(password, UTF_8);
            Caller caller = port.keeper.admit(token);
            caller.require(Set.of(Role.values()), Reach.SEND_SOME, "");
            if (!caller.isConfirmed()) {
                throw SuretyException.unavailable("this node cannot tell just now whether the token stands");
            }
            device = new Device(channel, connect, caller);
        } catch (SuretyException badToken) {
            port.refusals.countRequest(Refusals.NO_STREAM, badToken);
            refuseToken(badToken, version5);
            return;
        }
        long silenceMs = 1500L * connect.variableHeader().keepAliveTimeSeconds();
        channel.pipeline().remove(IdleStateHandler.class);
        if (silenceMs > 0) {
            checkSilence(TimeUnit.MILLISECONDS.toNanos(silenceMs));
        }
        if (channel instanceof DeviceChannel socket) {
            socket.readInto(packets);
        }
        ClientSession stored = new ClientSession(port.publisher, device);
        Session accepted = new Session(device, stored, new Inbox(packets.desk, device, stored, this));
        session = accepted;
        var _ = port.keeper.watch(device.caller, channel, lapse -> end(Disconnect.NOT_AUTHORIZED, lapse.detail()));
        // Once welcomed, the client may connect again, and that connection must be the later one here too.
        port.devices.add(device);
        var _ = stored.begin().whenComplete((opened, thrown) -> {
            if (thrown != null) {
                // With no CONNACK, since some libraries never try again after one that refuses.
                reject(Disconnect.SERVER_BUSY, Failures.explain(thrown));
            } else if (device.isConnected()) {
                welcome(accepted, opened);
            }
            pace();
        });
    }

    private void refuseToken(SuretyException why, boolean version5) {
        if (why.code().retryable()) {
            // With no CONNACK, so that the client tries again.
            end(Disconnect.SERVER_BUSY, "");
        } else if (why.code() == ErrorCode.FORBIDDEN) {
            refuse(
                    version5
                            ? MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED_5
                            : MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED);
        } else {
            refuse(
                    version5
                            ? MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD
                            : MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USER_NAME_OR_PASSWORD);
        }
    }

    /** A client that waits for this node is not to blame for its silence. */
    private void checkSilence(long allowedNs) {
        if (System.nanoTime() - packets.heardAtNs() >= allowedNs
                && !paused
                && channel instanceof DeviceChannel socket) {
            // After a pause of this node, timers may run before the sockets are looked at.
            socket.readNow();
        }
        if (!channel.isActive()) {
            return;
        }
        long leftNs = packets.heardAtNs() + allowedNs - System.nanoTime();
        if (leftNs <= 0 && unanswered() == 0 && !(session != null && session.inbox.turn.waits())) {
            end(Disconnect.KEEP_ALIVE_TIMEOUT, "");
        } else {
            silenceCheck = channel.eventLoop()
                    .schedule(() -> checkSilence(allowedNs), leftNs > 0 ? leftNs : allowedNs, TimeUnit.NANOSECONDS);
        }
    }

    private void welcome(Session accepted, @Nullable Opened opened) {
        accepted.device.welcome(opened);
        if (opened != null && opened.resumed()) {
            port.devices.resume(accepted.device, opened.subscriptions());
            noteSubscriptions(accepted);
        }
    }

    private void noteSubscriptions(Session current) {
        if (current.device.isConnected()) {
            current.stored.subscribed(port.devices.subscriptionsOf(current.device));
        }
    }

    private void refuse(MqttConnectReturnCode code) {
        ended = true;
        channel.writeAndFlush(MqttMessageBuilders.connAck().returnCode(code).build())
                .addListener(ChannelFutureListener.CLOSE);
    }

    private void serve(Session current, MqttMessage message, int packetBytes) {
        Device client = current.device;
        if (!client.isConnected() && needsAnswer(message.fixedHeader())) {
            // It can get none, so it comes again, and must not take effect behind that resend.
            return;
        }
        switch (message) {
            case MqttPublishMessage publish
            when publish.variableHeader().properties().getProperty(MqttProperties.TOPIC_ALIAS) != null ->
                reject(Disconnect.TOPIC_ALIAS_INVALID, "this node allows no topic aliases");
            case MqttSubscribeMessage subscribe
            when subscribe.payload().topicSubscriptions().isEmpty() ->
                end(Disconnect.PROTOCOL_ERROR, "SUBSCRIBE needs a topic filter");
            case MqttUnsubscribeMessage unsubscribe
            when unsubscribe.payload().topics().isEmpty() ->
                end(Disconnect.PROTOCOL_ERROR, "UNSUBSCRIBE needs a topic filter");
            case MqttPublishMessage publish -> {
                int packetId = Math.max(0, publish.variableHeader().packetId());
                long envelope = Envelope.of(Envelope.flagsOf(publish.fixedHeader()), packetId, packetBytes);
                byte[] payload = ByteBufUtil.getBytes(publish.payload());
                publish(envelope, publish.variableHeader().topicName(), payload);
            }
            case MqttSubscribeMessage subscribe -> {
                subscribe(client, subscribe);
                noteSubscriptions(current);
            }
            case MqttUnsubscribeMessage unsubscribe -> {
                unsubscribe(client, unsubscribe);
                noteSubscriptions(current);
            }
            default -> {
                switch (message.fixedHeader().messageType()) {
                    case PINGREQ -> client.send(MqttMessage.PINGRESP);
                    case PUBREL ->
                        current.inbox.release(((MqttMessageIdVariableHeader) message.variableHeader()).messageId());
                    case DISCONNECT -> leave(current, message);
                    default ->
                        end(
                                Disconnect.PROTOCOL_ERROR,
                                "unexpected " + message.fixedHeader().messageType());
                }
            }
        }
    }

    private void leave(Session current, MqttMessage disconnect) {
        long agreedMs = current.device.sessionExpiryMs;
        long expiryMs = disconnect.variableHeader() instanceof MqttReasonCodeAndPropertiesVariableHeader header
                ? Device.sessionExpiryMs(header.properties(), agreedMs)
                : agreedMs;
        if (agreedMs == 0 && expiryMs != 0) {
            end(Disconnect.PROTOCOL_ERROR, "a session that was to end with its connection cannot be prolonged");
            return;
        } else if (expiryMs != agreedMs) {
            current.stored.expireAfter(expiryMs);
        }
        ended = true;
        var _ = channel.close();
    }

    boolean isVersion5() {
        return session != null && session.device.version5;
    }

    void publish(long envelope, String topic, byte[] payload) {
        if (!ended && session != null && (Envelope.packetId(envelope) == 0 || session.device.isConnected())) {
            session.inbox.add(envelope, topic, payload);
            if (unanswered() > Device.MAX_UNANSWERED) {
                pace();
            }
        }
    }

    private static boolean needsAnswer(MqttFixedHeader packet) {
        return packet.messageType() == MqttMessageType.PUBLISH
                ? packet.qosLevel() != MqttQoS.AT_MOST_ONCE
                : packet.messageType() != MqttMessageType.DISCONNECT;
    }

    private void subscribe(Device client, MqttSubscribeMessage message) {
        MqttReasonCodes.SubAck[] codes = message.payload().topicSubscriptions().stream()
                .map(subscription -> port.devices.subscribe(client, subscription.topicFilter()))
                .map(code -> client.version5 || code == MqttReasonCodes.SubAck.GRANTED_QOS_0
                        ? code
                        : MqttReasonCodes.SubAck.UNSPECIFIED_ERROR)
                .toArray(MqttReasonCodes.SubAck[]::new);
        client.send(new MqttSubAckMessage(
                new MqttFixedHeader(MqttMessageType.SUBACK, false, MqttQoS.AT_MOST_ONCE, false, 0),
                new MqttMessageIdAndPropertiesVariableHeader(
                        message.variableHeader().messageId(), MqttProperties.NO_PROPERTIES),
                new MqttSubAckPayload(codes)));
    }

    private void unsubscribe(Device client, MqttUnsubscribeMessage message) {
        MqttMessageBuilders.UnsubAckBuilder ack =
                MqttMessageBuilders.unsubAck().packetId(message.variableHeader().messageId());
        for (String filter : message.payload().topics()) {
            MqttReasonCodes.UnsubAck code = port.devices.unsubscribe(client, filter);
            if (client.version5) {
                ack.addReasonCode(code.byteValue());
            }
        }
        client.send(ack.build());
    }

    /** A client with many messages unanswered, or that does not read its answers, is made to wait. */
    private void pace() {
        // Once its last answer has gone, a channel is never writable again.
        boolean backedUp = session == null
                ? !channel.isWritable()
                : session.device.isConnected()
                        && (!channel.isWritable()
                                || session.device.holdsAnswers()
                                || session.inbox.turn.waits()
                                || session.inbox.owesManyCompletions());
        paused = unanswered() > Device.MAX_UNANSWERED || backedUp;
        channel.config().setAutoRead(!paused);
    }

    /** Called when it may have less reason to wait. */
    void resume() {
        if (paused) {
            pace();
        }
    }

    /** Called when there is something to read. One that is about to be closed cannot wait. */
    boolean waitsForTurn() {
        if (session == null || packets.desk.turns.admits(session.inbox.turn) || !session.device.isConnected()) {
            return false;
        }
        packets.desk.turns.join(session.inbox.turn);
        pace();
        return true;
    }

    void takeTurn() {
        pace();
        if (!paused && channel instanceof DeviceChannel socket) {
            socket.readNow();
        }
    }

    private int unanswered() {
        return session == null ? 0 : session.inbox.size();
    }

    /** Ends the connection over a packet that may have held readings. */
    private void reject(Disconnect code, String why) {
        reject(code, new SuretyException(ErrorCode.BAD_REQUEST, why));
    }

    private void reject(Disconnect code, SuretyException failure) {
        if (session != null && !ended) {
            port.refusals.countRequest(Refusals.NO_STREAM, failure);
        }
        end(code, failure.detail());
    }

    void end(Disconnect code, String why) {
        if (session == null) {
            var _ = channel.close();
        } else if (!ended && (code == Disconnect.SERVER_BUSY || code == Disconnect.KEEP_ALIVE_TIMEOUT)) {
            // The client may not be at fault, so it is still read for what will not be sent again.
            session.device.disconnectGently(
                    code,
                    why.isEmpty()
                            ? why
                            : session.device
                                    .caller
                                    .told(SuretyException.unavailable(why))
                                    .detail());
            return;
        } else if (!ended) {
            session.device.disconnect(code, why);
        }
        ended = true;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        pace();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        ended = true;
        if (silenceCheck != null) {
            silenceCheck.cancel(false);
        }
        if (session != null) {
            port.devices.remove(session.device);
            packets.desk.turns.leave(session.inbox.turn);
            session.stored.close();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            end(Disconnect.KEEP_ALIVE_TIMEOUT, "");
        } else if (event instanceof ChannelOutputShutdownEvent && session != null) {
            session.stored.close();
            pace();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof SuretyException refusal) {
            Disconnect code = switch (refusal.code()) {
                case TOO_LARGE -> Disconnect.PACKET_TOO_LARGE;
                case BAD_REQUEST -> Disconnect.MALFORMED_PACKET;
                default -> Disconnect.SERVER_BUSY;
            };
            reject(code, refusal);
        } else {
            Failures.logClosing(cause);
            end(Disconnect.UNSPECIFIED_ERROR, "");
        }
    }
}
