package io.surety.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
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
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HexFormat;

/** A client that sends and reads exactly the packets that a test tells it to. */
final class MqttClient implements AutoCloseable {
    private final EmbeddedChannel codec = new EmbeddedChannel(new MqttDecoder(1 << 20), MqttEncoder.INSTANCE);
    private final Socket socket;

    MqttClient(int port, MqttVersion version, String id) throws IOException {
        this(port, version, id, false);
    }

    MqttClient(int port, MqttVersion version, String id, boolean cleanStart) throws IOException {
        this(port);
        send(MqttMessageBuilders.connect()
                .protocolVersion(version)
                .clientId(id)
                .cleanSession(cleanStart)
                .build());
        assertThat(readConnAck()).isEqualTo(MqttConnectReturnCode.CONNECTION_ACCEPTED);
    }

    /** Sends no CONNECT. */
    MqttClient(int port) throws IOException {
        this(new Socket(InetAddress.getLoopbackAddress(), port));
    }

    MqttClient(Socket socket) {
        this.socket = socket;
    }

    MqttConnectReturnCode readConnAck() throws IOException {
        return ((MqttConnAckMessage) read()).variableHeader().connectReturnCode();
    }

    void send(MqttMessage message) throws IOException {
        codec.writeOutbound(message);
        for (ByteBuf bytes; (bytes = codec.readOutbound()) != null; bytes.release()) {
            socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
        }
    }

    void sendHex(String bytes) throws IOException {
        socket.getOutputStream().write(HexFormat.of().parseHex(bytes));
    }

    void publish(int packetId, String topic, String payload) throws IOException {
        publish(packetId, MqttQoS.AT_LEAST_ONCE, topic, payload.getBytes(UTF_8));
    }

    void publish(int packetId, MqttQoS qos, String topic, byte[] payload) throws IOException {
        send(MqttMessageBuilders.publish()
                .messageId(packetId)
                .topicName(topic)
                .qos(qos)
                .payload(Unpooled.wrappedBuffer(payload))
                .build());
    }

    /** With the DUP flag. */
    void publishAgain(int packetId, MqttQoS qos, String topic, String payload) throws IOException {
        send(new MqttPublishMessage(
                new MqttFixedHeader(MqttMessageType.PUBLISH, true, qos, false, 0),
                new MqttPublishVariableHeader(topic, packetId),
                Unpooled.copiedBuffer(payload, UTF_8)));
    }

    int subscribe(String filter) throws IOException {
        send(MqttMessageBuilders.subscribe()
                .messageId(1)
                .addSubscription(MqttQoS.AT_LEAST_ONCE, filter)
                .build());
        return ((MqttSubAckMessage) read()).payload().reasonCodes().getFirst();
    }

    /** Null once the node has closed the connection. */
    MqttMessage read() throws IOException {
        byte[] buffer = new byte[4096];
        while (codec.inboundMessages().isEmpty()) {
            int count = socket.getInputStream().read(buffer);
            if (count < 0) {
                return null;
            }
            codec.writeInbound(Unpooled.copiedBuffer(buffer, 0, count));
        }
        return codec.readInbound();
    }

    MqttPubReplyMessageVariableHeader readAck() throws IOException {
        return (MqttPubReplyMessageVariableHeader) read().variableHeader();
    }

    MqttReasonCodes.Disconnect readDisconnect() throws IOException {
        return MqttReasonCodes.Disconnect.valueOf(
                ((MqttReasonCodeAndPropertiesVariableHeader) read().variableHeader()).reasonCode());
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
