package io.surety.storage;

import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A small value that changes often. Two {@link CheckedFile}s are written over in turn, so a crash spoils only the newer. That
 * costs one force, where replacing a file also makes one, renames it and forces its directory. One write at a time.
 */
public final class TwinFile {
    private final Disk disk;
    private final List<String> paths;
    private final int formatVersion;
    private final @Nullable DiskFile[] files = new DiskFile[2];

    /** Odd numbers go to the second file, so the first write leaves alone any older format in the first. */
    private long written;

    /** False while the newest content is only known to have been read. A killed process may not have forced it. */
    private boolean newestIsForced = true;

    public TwinFile(Disk disk, String path, int formatVersion) {
        this.disk = disk;
        this.paths = List.of(path, path + ".twin");
        this.formatVersion = formatVersion;
    }

    /** The newest content that is intact, or null. Called before any write. An older version is a plain checked file. */
    public CheckedFile.@Nullable Versioned read(int oldestVersion) {
        CheckedFile.Versioned newest = null;
        for (String path : paths) {
            CheckedFile.Versioned stored = CheckedFile.read(disk, path, oldestVersion, formatVersion);
            if (stored != null) {
                ByteReader in = new ByteReader(stored.content());
                long number = stored.version() == formatVersion ? in.getVarint() : 0;
                if (number >= written) {
                    written = number;
                    newestIsForced = false;
                    newest = new CheckedFile.Versioned(stored.version(), in.getRaw(in.remaining()));
                }
            }
        }
        return newest;
    }

    /** May block. If it fails, the next write goes to the same file. */
    public CompletableFuture<Void> write(byte[] content) {
        int side = (int) ((written + 1) % 2);
        byte[] bytes = CheckedFile.wrap(
                formatVersion, new ByteWriter().putVarint(written + 1).toBytes(), content);
        CompletableFuture<Void> safe =
                newestIsForced ? CompletableFuture.completedFuture(null) : change(1 - side, _ -> {});
        return safe.thenCompose(_ -> change(side, file -> {
                    file.write(0, bytes, 0, bytes.length);
                    if (file.size() > bytes.length) {
                        file.truncate(bytes.length);
                    }
                }))
                .thenRun(() -> {
                    newestIsForced = true;
                    written++;
                });
    }

    private CompletableFuture<Void> change(int side, Consumer<DiskFile> edit) {
        try {
            DiskFile file = files[side] == null ? disk.open(paths.get(side)) : files[side];
            files[side] = file;
            edit.accept(file);
            return file.forceHere().whenComplete((_, failure) -> {
                if (failure != null) {
                    // It would fail all later forces too.
                    files[side] = null;
                    file.close();
                }
            });
        } catch (UncheckedIOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
