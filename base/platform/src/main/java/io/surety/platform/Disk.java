package io.surety.platform;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node's data directory. Paths are relative and use '/'. Calls may block, and fail with {@link UncheckedIOException}.
 * Futures complete on any thread.
 */
public interface Disk {
    /** Opens a file, creating it and its directories if needed. */
    DiskFile open(String path);

    /**
     * Opens a file whose name is durable, only to write it. It bypasses the page cache where it can, so each write must
     * cover whole {@link #writeUnitBytes units}. Several threads may each have one open, and none hears of another's failure.
     */
    default DiskFile openUncached(String path) {
        return open(path);
    }

    /** A power of two. */
    default int writeUnitBytes() {
        return DiskFile.PAGE_BYTES;
    }

    /** The sorted names in a directory; none if it does not exist. */
    List<String> list(String directory);

    /** A whole file, or null if there is none. It has {@link DiskFile#readOrZeros zeros} where it cannot be read. */
    byte @Nullable [] read(String path);

    /** Writes a whole file, from pieces, durably and without blocking. A crash leaves either the old content or the new. */
    CompletableFuture<Void> replace(String path, byte[]... content);

    /** Deletes a file or a directory tree, if it exists. Power loss may bring it back. */
    void delete(String path);

    /** Gives a file or a directory tree, if it exists, a name that is not in use. Blocks until that is durable. */
    void move(String from, String to);

    long freeBytes();
}
