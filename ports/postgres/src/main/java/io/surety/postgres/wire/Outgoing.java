package io.surety.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Builds one message. */
public final class Outgoing {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(128);

    public Outgoing(char type) {
        bytes.write(type);
        bytes.writeBytes(new byte[Integer.BYTES]);
    }

    public Outgoing int8(int value) {
        bytes.write(value);
        return this;
    }

    public Outgoing int16(int value) {
        return int8(value >> 8).int8(value);
    }

    public Outgoing int32(int value) {
        return int16(value >> 16).int16(value);
    }

    public Outgoing text(String text) {
        bytes.writeBytes(text.replace('\0', ' ').getBytes(UTF_8));
        return int8(0);
    }

    public Outgoing value(byte @Nullable [] value) {
        int32(value == null ? -1 : value.length);
        if (value != null) {
            bytes.writeBytes(value);
        }
        return this;
    }

    public byte[] toBytes() {
        byte[] message = bytes.toByteArray();
        ByteBuffer.wrap(message).putInt(1, message.length - 1);
        return message;
    }
}
