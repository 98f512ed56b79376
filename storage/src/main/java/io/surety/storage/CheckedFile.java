package io.surety.storage;

import io.surety.platform.Disk;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Small whole files with a format version and a checksum. */
public final class CheckedFile {
    private CheckedFile() {}

    public static CompletableFuture<Void> write(Disk disk, String path, int formatVersion, byte[] content) {
        throw new UnsupportedOperationException();
    }

    /** Null if the file is absent or damaged. Throws if it is intact but has another format version. */
    public static byte @Nullable [] read(Disk disk, String path, int formatVersion) {
        throw new UnsupportedOperationException();
    }
}
