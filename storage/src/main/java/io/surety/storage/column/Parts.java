package io.surety.storage.column;

import io.surety.protocol.bytes.ByteReader;

/** Bytes that may still be on disk. */
public interface Parts {
    /** A reader that starts at an offset, and has at least {@code length} bytes unless they end first. */
    ByteReader from(int offset, int length);

    static Parts of(byte[] bytes) {
        return (offset, _) -> new ByteReader(bytes, offset, bytes.length - offset);
    }
}
