package io.surety.protocol.bytes;

/** Bytes do not have the form that their reader expects. */
public final class MalformedBytesException extends RuntimeException {
    public MalformedBytesException(String message) {
        super(message);
    }
}
