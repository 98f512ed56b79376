package io.surety.bench.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.bytes.ByteWriter;
import java.nio.ByteBuffer;

/** The few packets of MQTT 5 that a home uses. */
final class HomePackets {
    static final int CONNACK = 0x20;
    static final int PUBLISH = 0x30;
    static final int PUBACK = 0x40;
    static final int DUP = 0x08;

    private static final int CONNECT = 0x10;
    private static final int SUBSCRIBE = 0x82;
    private static final int QOS_1 = 0x02;
    private static final int VERSION = 5;
    private static final int NAME_AND_PASSWORD = 0xC0;
    private static final int SESSION_EXPIRY = 0x11;
    private static final int NO_PROPERTIES = 0;
    /** Homes send no pings, and are silent while history is sent. */
    private static final int LONGEST_SECONDS = 0xFFFF;

    private HomePackets() {}

    /** With a persistent session. */
    static byte[] connect(String id, String token) {
        ByteWriter body = putText(new ByteWriter(), "MQTT").putByte(VERSION).putByte(NAME_AND_PASSWORD);
        putShort(body, LONGEST_SECONDS).putByte(1 + Integer.BYTES).putByte(SESSION_EXPIRY);
        putShort(putShort(body, 0), LONGEST_SECONDS);
        return packet(CONNECT, putText(putText(putText(body, id), id), token));
    }

    static byte[] subscribe(int packetId, String filter) {
        ByteWriter body = putShort(new ByteWriter(), packetId).putByte(NO_PROPERTIES);
        return packet(SUBSCRIBE, putText(body, filter).putByte(0));
    }

    static byte[] publish(int packetId, String topic, String text) {
        byte[] payload = text.getBytes(UTF_8);
        ByteWriter body = putShort(putText(new ByteWriter(5 + topic.length() + payload.length), topic), packetId);
        return packet(PUBLISH | QOS_1, body.putByte(NO_PROPERTIES).putRaw(payload, 0, payload.length));
    }

    /** Reads a packet's length, or gives -1 if the packet is not all there. */
    static int length(ByteBuffer in) {
        for (int length = 0, shift = 0; in.hasRemaining(); shift += 7) {
            byte digit = in.get();
            length |= (digit & 0x7F) << shift;
            if (digit >= 0) {
                return length <= in.remaining() ? length : -1;
            }
        }
        return -1;
    }

    private static byte[] packet(int type, ByteWriter body) {
        return new ByteWriter(16 + body.size())
                .putByte(type)
                .putBytes(body.finish())
                .finish();
    }

    private static ByteWriter putShort(ByteWriter out, int value) {
        return out.putByte(value >> 8).putByte(value & 0xFF);
    }

    private static ByteWriter putText(ByteWriter out, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return putShort(out, bytes.length).putRaw(bytes, 0, bytes.length);
    }
}
