package io.surety.query;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Tells values apart by their content. JSON quotes its texts, so unlike {@code toString} it is the same only for equal ones. */
public final class Digest {
    private Digest() {}

    /** The SHA-256 of a value's JSON. */
    public static byte[] of(Object content) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(Json.MAPPER.writeValueAsBytes(content));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java has SHA-256", e);
        }
    }
}
