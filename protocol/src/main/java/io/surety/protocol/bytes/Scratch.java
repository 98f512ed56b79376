package io.surety.protocol.bytes;

/** A buffer for each thread, for bytes that are copied at once. It stays in the processor's cache, as a new one is not. */
public final class Scratch {
    private static final int MAX_KEPT_BYTES = 1 << 20;

    private final ThreadLocal<ByteWriter> writers = ThreadLocal.withInitial(ByteWriter::new);

    /** An empty writer with room for so many bytes. It is the caller's until this thread's next call. */
    public ByteWriter writer(int expectedBytes) {
        if (expectedBytes > MAX_KEPT_BYTES / 2) {
            return new ByteWriter(expectedBytes);
        }
        if (writers.get().reserve(0).length > MAX_KEPT_BYTES) {
            writers.remove();
        }
        ByteWriter writer = writers.get();
        writer.resize(0);
        writer.reserve(expectedBytes);
        return writer;
    }
}
