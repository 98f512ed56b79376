package io.surety.platform.host;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A locked data directory. Files that are half written or half deleted live in a scratch directory, out of sight. */
final class HostDisk implements Disk {
    private static final Logger LOG = LoggerFactory.getLogger(HostDisk.class);
    private static final String SCRATCH = ".scratch";

    private static final long FREE_SPACE_KEPT_NANOS = 50_000_000;

    /** Snapshots and checkpoints would only push blocks out of the page cache. */
    private static final int LEAST_DIRECT_BYTES = 256 << 10;

    private record FreeSpace(long bytes, long atNanos) {}

    private volatile @Nullable FreeSpace freeSpace;
    private final Path root;
    private final Path scratch;
    private final Executor blockingCalls;
    private final DirectoryLock lock;
    private final AtomicLong scratchNames = new AtomicLong();
    private final Map<String, CompletableFuture<Void>> lastReplacements = new ConcurrentHashMap<>();

    /** Held while names change, so that a directory is not deleted between being made and being used. */
    private final Object names = new Object();

    HostDisk(Path directory, Executor blockingCalls) {
        this.root = directory.toAbsolutePath().normalize();
        this.scratch = root.resolve(SCRATCH);
        this.blockingCalls = blockingCalls;
        Path existing = root;
        while (!Files.exists(existing)) {
            existing = parent(existing);
        }
        this.lock = new DirectoryLock(root);
        forceName(root, existing);
        deleteTree(scratch);
        Io.run("create", scratch, () -> Files.createDirectory(scratch));
        // A mount point also holds lost+found, which only root may read.
        PageCache.evictAll(
                list("").stream().map(root::resolve).filter(Files::isReadable).toList());
    }

    @Override
    public DiskFile open(String path) {
        Path file = resolve(path);
        FileChannel channel = Io.get("open", file, () -> {
            synchronized (names) {
                createParent(file);
                return FileChannel.open(file, CREATE, READ, WRITE);
            }
        });
        return new HostFile(file, channel, blockingCalls, () -> forceName(file, root));
    }

    @Override
    public DiskFile openUncached(String path) {
        Path file = resolve(path);
        return Io.get("open", file, () -> {
            FileChannel direct = DirectWrites.open(file);
            return direct == null
                    ? new HostFile(file, FileChannel.open(file, WRITE), blockingCalls, () -> {})
                    : new HostFile(file, direct, DirectWrites::write, blockingCalls, () -> {});
        });
    }

    @Override
    public List<String> list(String directory) {
        Path folder = resolve(directory);
        return Io.get(
                "list",
                folder,
                () -> namesIn(folder, entry -> !entry.equals(scratch) && !entry.endsWith(DirectoryLock.FILE_NAME)));
    }

    static List<String> namesIn(Path folder, Predicate<Path> shown) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.filter(shown)
                    .map(entry -> entry.getFileName().toString())
                    .sorted()
                    .toList();
        } catch (NoSuchFileException absent) {
            return List.of();
        }
    }

    @Override
    public byte @Nullable [] read(String path) {
        Path file = resolve(path);
        return Io.<byte @Nullable []>get("read", file, () -> {
            try (DiskFile opened = new HostFile(file, FileChannel.open(file, READ), blockingCalls, () -> {})) {
                byte[] content = opened.readOrZeros(0, Math.toIntExact(opened.size()), LOG::warn);
                // A process killed during a replacement leaves a name that power loss could still take back.
                forceName(file, root);
                return content;
            } catch (NoSuchFileException absent) {
                return null;
            }
        });
    }

    @Override
    public CompletableFuture<Void> replace(String path, byte[]... content) {
        Path file = resolve(path);
        Runnable work = () -> Io.run("replace", file, () -> replaceNow(file, content));
        CompletableFuture<Void> done = lastReplacements.compute(
                path,
                (unused, earlier) -> earlier == null
                        ? CompletableFuture.runAsync(work, blockingCalls)
                        : earlier.exceptionally(reported -> null).thenRunAsync(work, blockingCalls));
        return done.whenComplete((value, failure) -> lastReplacements.remove(path, done));
    }

    private void replaceNow(Path file, byte[][] content) throws IOException {
        Path draft = newScratchPath();
        try {
            writeAndForce(Files.createFile(draft), content);
            synchronized (names) {
                createParent(file);
                Files.move(draft, file, ATOMIC_MOVE);
            }
        } finally {
            Files.deleteIfExists(draft);
        }
        forceName(file, root);
    }

    private static void writeAndForce(Path empty, byte[][] content) throws IOException {
        boolean large = Arrays.stream(content).mapToLong(piece -> piece.length).sum() >= LEAST_DIRECT_BYTES;
        FileChannel direct = large ? DirectWrites.open(empty) : null;
        try (FileChannel channel = direct == null ? FileChannel.open(empty, WRITE) : direct) {
            if (direct != null) {
                DirectWrites.writeWhole(direct, content);
            } else {
                long position = 0;
                for (byte[] piece : content) {
                    HostFile.write(channel, position, piece, 0, piece.length);
                    position += piece.length;
                }
            }
            channel.force(false);
        }
    }

    /** Only renames, since freeing a large file's blocks would hold up the caller's loop. */
    @Override
    public void delete(String path) {
        Path target = resolve(path);
        Path doomed = newScratchPath();
        synchronized (names) {
            if (!Files.exists(target)) {
                return;
            }
            Io.run("delete", target, () -> Files.move(target, doomed, ATOMIC_MOVE));
        }
        blockingCalls.execute(() -> deleteTree(doomed));
    }

    @Override
    public void move(String from, String to) {
        Path source = resolve(from);
        Path target = resolve(to);
        synchronized (names) {
            if (!Files.exists(source)) {
                return;
            }
            Io.run("move", source, () -> {
                createParent(target);
                Files.move(source, target, ATOMIC_MOVE);
            });
        }
        forceName(target, root);
        if (!parent(source).equals(parent(target))) {
            forceName(source, root);
        }
    }

    @Override
    public long freeBytes() {
        // It is asked for every batch, and the system call costs more than a small batch does.
        FreeSpace known = freeSpace;
        if (known == null || System.nanoTime() - known.atNanos > FREE_SPACE_KEPT_NANOS) {
            known = new FreeSpace(root.toFile().getUsableSpace(), System.nanoTime());
            freeSpace = known;
        }
        return known.bytes;
    }

    void close() {
        lock.close();
    }

    private Path resolve(String path) {
        Path resolved = root.resolve(path).normalize();
        if (!resolved.startsWith(root)) {
            throw new IllegalArgumentException(path + " is outside the data directory");
        }
        return resolved;
    }

    private Path newScratchPath() {
        return scratch.resolve(Long.toString(scratchNames.incrementAndGet()));
    }

    private static void createParent(Path file) throws IOException {
        if (!Files.isDirectory(parent(file))) {
            Files.createDirectories(parent(file));
        }
    }

    /** Forces every directory from a file's own up to {@code top}. */
    private static void forceName(Path file, Path top) {
        for (Path entry = file; !entry.equals(top); entry = parent(entry)) {
            Path directory = parent(entry);
            Io.run("force", directory, () -> {
                try (FileChannel channel = FileChannel.open(directory, READ)) {
                    channel.force(true);
                } catch (NoSuchFileException deleted) {
                    // The file went with it, so there is no name left to keep.
                }
            });
        }
    }

    private static void deleteTree(Path top) {
        if (Files.exists(top)) {
            Io.run("delete", top, () -> {
                try (Stream<Path> tree = Files.walk(top)) {
                    for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
                        Files.delete(path);
                    }
                }
            });
        }
    }

    private static Path parent(Path path) {
        return Objects.requireNonNull(path.getParent());
    }
}
