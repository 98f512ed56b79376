package io.surety.platform;

import java.util.concurrent.CompletableFuture;

/** An open file, used from one loop. Power loss may drop or tear whatever was written since the last force. */
public interface DiskFile extends AutoCloseable {
    long size();

    /** Reads exactly {@code length} bytes, which must lie within the file. */
    void read(long position, byte[] into, int offset, int length);

    void write(long position, byte[] from, int offset, int length);

    void truncate(long size);

    /** Makes earlier writes, and the file's name, durable, without blocking. Completes even if the file is closed first. */
    CompletableFuture<Void> force();

    /** The same, but it may block. That spares waking another thread, for a loop that has nothing else to do. */
    default CompletableFuture<Void> forceHere() {
        return force();
    }

    @Override
    void close();
}
