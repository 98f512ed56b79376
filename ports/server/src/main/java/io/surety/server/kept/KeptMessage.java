package io.surety.server.kept;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import tools.jackson.databind.node.ObjectNode;

/**
 * A refused message, and its stored form.
 *
 * @param payloadBytes the payload's length as it was sent, which is more if only its start is kept
 * @param rejection a JSON object
 */
public record KeptMessage(String topic, String clientId, byte[] payload, int payloadBytes, byte[] rejection) {
    /** How the detail starts if no stream wants a message. Stored messages have it. */
    public static final String NO_STREAM_TAKES_IT = "no stream takes this message";

    /** Stands in for a detail that may quote a hidden payload. */
    public static final String UNREADABLE =
            "a payload could not be read; only the admin token and its sender are told why";

    private static final int FORMAT_VERSION = 1;

    public static boolean isDevicesOwn(String topic) {
        return !topic.startsWith("streams/");
    }

    int bytes() {
        return topic.length() + clientId.length() + payload.length + rejection.length;
    }

    /** A fleet's refused messages are much alike, so together they shrink to a small part. */
    static byte[] pack(List<KeptMessage> messages) {
        ByteWriter plain = new ByteWriter().putByte(FORMAT_VERSION);
        for (KeptMessage message : messages) {
            plain.putString(message.topic)
                    .putString(message.clientId)
                    .putBytes(message.payload)
                    .putVarint(message.payloadBytes)
                    .putBytes(message.rejection);
        }
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                OutputStream out = new DeflaterOutputStream(packed, deflater)) {
            out.write(plain.finish());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return packed.toByteArray();
    }

    static List<KeptMessage> unpack(byte[] packed) {
        ByteReader in;
        try (InputStream plain = new InflaterInputStream(new ByteArrayInputStream(packed))) {
            in = new ByteReader(plain.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        int version = in.getByte();
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException("kept messages have format version " + version + ", not " + FORMAT_VERSION);
        }
        List<KeptMessage> messages = new ArrayList<>();
        while (in.remaining() > 0) {
            messages.add(new KeptMessage(
                    in.getString(), in.getString(), in.getBytes(), in.getCount(Integer.MAX_VALUE), in.getBytes()));
        }
        return messages;
    }

    /** @param showForeign whether to show a payload that no stream wants, which may hold a device's settings and keys */
    ObjectNode document(long keptAtUs, boolean showForeign) {
        ObjectNode reason = (ObjectNode) Json.MAPPER.readTree(rejection);
        // A mapping's topic may carry settings too, and what could not be read has not shown itself to be a reading.
        boolean foreign = reason.path("detail").asString("").startsWith(NO_STREAM_TAKES_IT)
                || (reason.has("error") && isDevicesOwn(topic));
        if (foreign && !showForeign && reason.path("error").asString("").equals(ErrorCode.BAD_REQUEST.wireName())) {
            reason.put("detail", UNREADABLE);
        }
        byte[] shown = showForeign || !foreign ? payload : new byte[0];
        String text = new String(shown, UTF_8);
        // With stand-ins for its bad bytes it could be sent again, and would merge keys that differ.
        boolean isText = Arrays.equals(text.getBytes(UTF_8), shown);
        ObjectNode document = Json.MAPPER
                .createObjectNode()
                .put(
                        "received_at",
                        keptAtUs % 1000 == 0 ? BigDecimal.valueOf(keptAtUs / 1000, 3) : BigDecimal.valueOf(keptAtUs, 6))
                .put("topic", topic)
                .put("client_id", clientId)
                .put("payload", isText ? text : "");
        if (!isText) {
            document.put("payload_base64", shown);
        }
        if (payloadBytes > shown.length) {
            document.put("payload_bytes", payloadBytes);
        }
        return document.setAll(reason);
    }
}
