package io.surety.server.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Short names for clients and messages, which are the same at every node. */
final class Digests {
    private Digests() {}

    /** @param text has no NUL */
    static long of(String text, byte[] rest) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update((text + '\0').getBytes(UTF_8));
            return ByteBuffer.wrap(digest.digest(rest)).getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
