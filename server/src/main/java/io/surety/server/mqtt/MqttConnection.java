package io.surety.server.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttConnectVariableHeader;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttIdentifierRejectedException;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttSubAckPayload;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnacceptableProtocolVersionException;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.query.Json;
import io.surety.server.access.Role;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Serves one client. Its messages are saved side by side, and answered in the order in which they came. */
final class MqttConnection extends SimpleChannelInboundHandler<MqttMessage> {
    private static final int MESSAGE_OVERHEAD_BYTES = 1024;

    /** A message that is not answered yet. Its packet id is not positive at QoS 0. */
    private record Unanswered(
            String topic, int packetId, CompletableFuture<Verdicts> verdicts, MemoryBudget.Lease lease) {}

    private final MqttPort port;
    private final PartialPacket partial;
    private final ArrayDeque<Unanswered> unanswered = new ArrayDeque<>();
    private @Nullable Device device;
    private boolean ended;

    MqttConnection(MqttPort port, PartialPacket partial) {
        this.port = port;
        this.partial = partial;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
        partial.decoded();
        if (ended) {
            return;
        }
        Throwable malformed = message.decoderResult().cause();
        if (device == null && malformed instanceof MqttUnacceptableProtocolVersionException) {
            refuse(context, MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION);
        } else if (device == null && malformed instanceof MqttIdentifierRejectedException) {
            refuse(context, Device.badIdentifier((MqttConnectVariableHeader) message.variableHeader()));
        } else if (malformed != null) {
            end(
                    context,
                    malformed instanceof TooLongFrameException
                            ? Disconnect.PACKET_TOO_LARGE
                            : Disconnect.MALFORMED_PACKET,
                    String.valueOf(malformed.getMessage()));
        } else if (device != null) {
            serve(context, device, message);
        } else if (message instanceof MqttConnectMessage connect) {
            connect(context, connect);
        } else {
            end(context, Disconnect.PROTOCOL_ERROR, "the first packet must be CONNECT");
        }
    }

    private void connect(ChannelHandlerContext context, MqttConnectMessage connect) {
        boolean version5 = Device.isVersion5(connect.variableHeader());
        byte[] password = connect.payload().passwordInBytes();
        MqttConnectReturnCode objection = Device.objectionTo(connect);
        if (objection != null) {
            refuse(context, objection);
            return;
        }
        try {
            device = new Device(
                    context.channel(),
                    connect,
                    port.access.roleOf(password == null ? "" : new String(password, UTF_8)));
        } catch (SuretyException _) {
            refuse(
                    context,
                    version5
                            ? MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD
                            : MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USER_NAME_OR_PASSWORD);
            return;
        }
        long silenceMs = 1500L * connect.variableHeader().keepAliveTimeSeconds();
        context.pipeline()
                .replace(IdleStateHandler.class, null, new IdleStateHandler(silenceMs, 0, 0, TimeUnit.MILLISECONDS));
        device.welcome();
        port.devices.add(device);
    }

    private void refuse(ChannelHandlerContext context, MqttConnectReturnCode code) {
        ended = true;
        context.writeAndFlush(MqttMessageBuilders.connAck().returnCode(code).build())
                .addListener(ChannelFutureListener.CLOSE);
    }

    private void serve(ChannelHandlerContext context, Device client, MqttMessage message) {
        switch (message) {
            case MqttPublishMessage publish
            when publish.fixedHeader().qosLevel() == MqttQoS.EXACTLY_ONCE ->
                end(context, Disconnect.QOS_NOT_SUPPORTED, "use QoS 1: a reading that is sent twice counts once");
            case MqttPublishMessage publish
            when publish.variableHeader().properties().getProperty(MqttProperties.TOPIC_ALIAS) != null ->
                end(context, Disconnect.TOPIC_ALIAS_INVALID, "this node allows no topic aliases");
            case MqttSubscribeMessage subscribe
            when subscribe.payload().topicSubscriptions().isEmpty() ->
                end(context, Disconnect.PROTOCOL_ERROR, "SUBSCRIBE needs a topic filter");
            case MqttUnsubscribeMessage unsubscribe
            when unsubscribe.payload().topics().isEmpty() ->
                end(context, Disconnect.PROTOCOL_ERROR, "UNSUBSCRIBE needs a topic filter");
            case MqttPublishMessage publish -> publish(context, client, publish);
            case MqttSubscribeMessage subscribe -> subscribe(client, subscribe);
            case MqttUnsubscribeMessage unsubscribe -> unsubscribe(client, unsubscribe);
            default -> {
                switch (message.fixedHeader().messageType()) {
                    case PINGREQ -> client.send(MqttMessage.PINGRESP);
                    case DISCONNECT -> {
                        ended = true;
                        var _ = context.close();
                    }
                    default ->
                        end(
                                context,
                                Disconnect.PROTOCOL_ERROR,
                                "unexpected " + message.fixedHeader().messageType());
                }
            }
        }
    }

    private void publish(ChannelHandlerContext context, Device client, MqttPublishMessage message) {
        String topic = message.variableHeader().topicName();
        MemoryBudget.Lease lease = port.budget.lease();
        CompletableFuture<Verdicts> verdicts = Failures.attempt(() -> {
            client.role.require(Set.of(Role.INGEST));
            lease.take((long) MESSAGE_OVERHEAD_BYTES
                    + topic.length()
                    + message.payload().readableBytes());
            return port.publisher.publish(topic, ByteBufUtil.getBytes(message.payload()), lease, context.executor());
        });
        unanswered.add(new Unanswered(topic, message.variableHeader().packetId(), verdicts, lease));
        pace(context);
        var _ = verdicts.whenCompleteAsync((_, _) -> answerInOrder(context, client), context.executor());
    }

    /** It goes on after the connection has ended, to give back memory and to tell those who watch for rejections. */
    private void answerInOrder(ChannelHandlerContext context, Device client) {
        while (!unanswered.isEmpty() && unanswered.element().verdicts().isDone()) {
            Unanswered message = unanswered.remove();
            message.lease().release();
            if (!message.verdicts().isCompletedExceptionally()) {
                Verdicts verdicts = message.verdicts().resultNow();
                answer(context, client, message, verdicts.refused() == 0 ? null : Refusal.of(verdicts));
                continue;
            }
            SuretyException failure = Failures.explainIngest(message.verdicts().exceptionNow());
            if (failure.code().retryable()) {
                // MQTT has no other way to say "send it again".
                end(context, Disconnect.SERVER_BUSY, failure.detail());
            } else {
                answer(context, client, message, Refusal.of(failure));
            }
        }
        pace(context);
    }

    private void answer(ChannelHandlerContext context, Device client, Unanswered message, @Nullable Refusal refusal) {
        boolean acknowledged = message.packetId() > 0;
        if (refusal != null) {
            ObjectNode document = Json.MAPPER
                    .createObjectNode()
                    .put("topic", message.topic())
                    .put("packet_id", Math.max(0, message.packetId()));
            // A PUBACK with no reason code would say only that the message was taken.
            boolean bareAck = acknowledged && !client.version5 && !refusal.misaddressed();
            boolean told = port.devices.announce(client, document.setAll(refusal.document()), bareAck)
                    || (acknowledged && client.version5);
            if (refusal.misaddressed() && !told) {
                // A bare acknowledgement would let a wrongly set up device lose everything, unnoticed.
                end(context, Disconnect.IMPLEMENTATION_SPECIFIC_ERROR, refusal.reason());
            }
        }
        if (acknowledged && !ended) {
            client.acknowledge(message.packetId(), refusal);
        }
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
    private void pace(ChannelHandlerContext context) {
        context.channel()
                .config()
                .setAutoRead(unanswered.size() <= Device.MAX_UNANSWERED
                        && context.channel().isWritable());
    }

    private void end(ChannelHandlerContext context, Disconnect code, String why) {
        if (device == null) {
            var _ = context.close();
        } else if (!ended) {
            device.disconnect(code, why);
        }
        ended = true;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        pace(context);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        ended = true;
        if (device != null) {
            port.devices.remove(device);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && unanswered.isEmpty()) {
            end(context, Disconnect.KEEP_ALIVE_TIMEOUT, "");
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof SuretyException overload) {
            end(context, Disconnect.SERVER_BUSY, overload.detail());
        } else {
            Failures.logClosing(cause);
            end(context, Disconnect.UNSPECIFIED_ERROR, "");
        }
    }
}
