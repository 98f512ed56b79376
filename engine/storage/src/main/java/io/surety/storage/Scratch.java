package io.surety.storage;

import io.surety.platform.Buffers;
import io.surety.protocol.bytes.ByteWriter;

/** A loop's buffer for bytes that are copied at once. */
public final class Scratch {
    private static final int MAX_KEPT_BYTES = 1 << 20;

    private ByteWriter writer = new ByteWriter();

    private Scratch() {}

    /** An empty writer with room for so many bytes. It is the caller's until the next call. */
    public static ByteWriter writer(Buffers buffers, int expectedBytes) {
        return expectedBytes > MAX_KEPT_BYTES / 2
                ? new ByteWriter(expectedBytes)
                : buffers.of(Scratch.class, Scratch::new).emptied(expectedBytes);
    }

    private ByteWriter emptied(int expectedBytes) {
        if (writer.reserve(0).length > MAX_KEPT_BYTES) {
            writer = new ByteWriter();
        }
        writer.resize(0);
        writer.reserve(expectedBytes);
        return writer;
    }
}
