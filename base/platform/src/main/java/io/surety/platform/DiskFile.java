package io.surety.platform;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** An open file, used from one loop. Power loss may drop or tear whatever was written since the last force. */
public interface DiskFile extends AutoCloseable {
    int PAGE_BYTES = 4096;

    long size();

    /** Reads exactly {@code length} bytes, which must lie within the file. */
    void read(long position, byte[] into, int offset, int length);

    /** The same, with zeros for each page that cannot be read, so that a checksum finds it as it does other damage. */
    default byte[] readOrZeros(long position, int length, Consumer<String> onUnreadable) {
        byte[] bytes = new byte[length];
        try {
            read(position, bytes, 0, length);
        } catch (UncheckedIOException someIsUnreadable) {
            for (int done = 0, count; done < length; done += count) {
                count = Math.min(length - done, PAGE_BYTES - (int) ((position + done) % PAGE_BYTES));
                try {
                    read(position + done, bytes, done, count);
                } catch (UncheckedIOException e) {
                    onUnreadable.accept(e.toString());
                    Arrays.fill(bytes, done, done + count, (byte) 0);
                }
            }
        }
        return bytes;
    }

    /** A hint that these bytes will soon be read, so that the read need not wait for the disk. It neither blocks nor fails. */
    default void readAhead(long position, int length) {}

    void write(long position, byte[] from, int offset, int length);

    void truncate(long size);

    /** Makes earlier writes, and the file's name, durable, without blocking. Completes even if the file is closed first. */
    CompletableFuture<Void> force();

    /** The same for a loop with nothing else to do, which may be blocked instead. That spares waking another thread. */
    default CompletableFuture<Void> forceHere() {
        return force();
    }

    @Override
    void close();
}
