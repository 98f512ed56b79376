package io.surety.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Reads the fields of a message's body. Whatever is malformed throws {@link SqlFailure}. */
public final class Incoming {
    private final ByteBuffer body;

    public Incoming(byte[] body) {
        this.body = ByteBuffer.wrap(body);
    }

    /** The size of a body, from a length that counts itself. */
    public static int bodyBytes(int length, int maxBytes) {
        if (length < Integer.BYTES || length > maxBytes) {
            throw SqlState.PROTOCOL_VIOLATION.because(
                    "this port speaks PostgreSQL's protocol, and this message may have up to " + maxBytes + " bytes");
        }
        return length - Integer.BYTES;
    }

    /** Reads a length, and the body after it. */
    static Incoming read(DataInputStream in, int maxBytes) throws IOException {
        byte[] body = new byte[bodyBytes(in.readInt(), maxBytes)];
        in.readFully(body);
        return new Incoming(body);
    }

    private ByteBuffer having(int bytes) {
        if (bytes < 0 || bytes > body.remaining()) {
            throw SqlState.PROTOCOL_VIOLATION.because("a message or a value is cut short");
        }
        return body;
    }

    void requireEnd() {
        if (body.hasRemaining()) {
            throw SqlState.PROTOCOL_VIOLATION.because("a message or a value is too long");
        }
    }

    int int8() {
        return having(1).get();
    }

    short int16() {
        return having(Short.BYTES).getShort();
    }

    int int32() {
        return having(Integer.BYTES).getInt();
    }

    long int64() {
        return having(Long.BYTES).getLong();
    }

    public String text() {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        for (int next = int8(); next != 0; next = int8()) {
            text.write(next);
        }
        return text.toString(UTF_8);
    }

    /** Empty for NULL. */
    Optional<byte[]> value() {
        int length = int32();
        if (length == -1) {
            return Optional.empty();
        }
        ByteBuffer source = having(length);
        byte[] value = new byte[length];
        source.get(value);
        return Optional.of(value);
    }

    /** A count, and so many items. */
    <T> List<T> list(Supplier<T> item) {
        return IntStream.range(0, Short.toUnsignedInt(int16()))
                .mapToObj(_ -> item.get())
                .toList();
    }
}
