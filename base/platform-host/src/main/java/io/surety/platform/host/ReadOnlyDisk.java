package io.surety.platform.host;

import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ReadOnlyFileSystemException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A directory that is never changed or locked, so it may be on read-only media. */
public record ReadOnlyDisk(Path root) implements Disk {
    @Override
    public DiskFile open(String path) {
        Path file = root.resolve(path);
        return new HostFile(file, Io.get("open", file, () -> FileChannel.open(file)), Runnable::run, () -> {});
    }

    @Override
    public List<String> list(String directory) {
        Path folder = root.resolve(directory);
        return Io.get("list", folder, () -> HostDisk.namesIn(folder, _ -> true));
    }

    @Override
    public byte @Nullable [] read(String path) {
        if (Files.notExists(root.resolve(path))) {
            return null;
        }
        try (DiskFile file = open(path)) {
            // A checksum finds what cannot be read.
            return file.readOrZeros(0, Math.toIntExact(file.size()), _ -> {});
        }
    }

    @Override
    public CompletableFuture<Void> replace(String path, byte[]... content) {
        throw new ReadOnlyFileSystemException();
    }

    @Override
    public void delete(String path) {
        throw new ReadOnlyFileSystemException();
    }

    @Override
    public void move(String from, String to) {
        throw new ReadOnlyFileSystemException();
    }

    @Override
    public long freeBytes() {
        return 0;
    }
}
