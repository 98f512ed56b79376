package io.surety.cluster.services;

import io.surety.platform.DiskFile;
import io.surety.platform.Platform;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.CheckedFile;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The size of heap that a node's stored partitions were made for. If none is recorded, it is taken to be today's. */
final class EarlierHeap {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierHeap.class);
    private static final String FILE = "heap";
    private static final int FORMAT_VERSION = 1;

    private final Platform platform;
    private final boolean larger;

    /** Blocks, so it is only for start-up. */
    EarlierHeap(Platform platform) {
        this.platform = platform;
        byte[] stored = CheckedFile.read(platform.disk(), FILE, FORMAT_VERSION);
        long earlierBytes = stored == null ? 0 : new ByteReader(stored).getLong();
        larger = earlierBytes > platform.heapBytes();
        if (earlierBytes < platform.heapBytes()) {
            store();
        }
    }

    boolean wasLarger() {
        return larger;
    }

    /** A smaller heap is recorded only once it has held everything. */
    void caughtUp() {
        if (larger) {
            store();
        }
    }

    /** Not forced, and a failure stops nothing, since a node can start without the file. */
    private void store() {
        byte[] bytes = CheckedFile.wrap(
                FORMAT_VERSION, new ByteWriter().putLong(platform.heapBytes()).toBytes());
        try (DiskFile file = platform.disk().open(FILE)) {
            file.write(0, bytes, 0, bytes.length);
        } catch (UncheckedIOException e) {
            LOG.warn("Could not record the size of the heap: {}", e.getMessage());
        }
    }
}
