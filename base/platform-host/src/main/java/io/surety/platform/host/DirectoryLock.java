package io.surety.platform.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps other processes out of a directory until it is closed or this process ends. */
public final class DirectoryLock implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryLock.class);
    static final String FILE_NAME = ".lock";

    /** A process that was just killed holds its lock while the kernel takes it apart. */
    private static final int ATTEMPTS = 60;

    private static final Duration RETRY = Duration.ofMillis(50);

    private static final int STICKY_BIT = 1 << 9;

    private final Path path;
    private final FileChannel channel;

    /** Creates the directory if needed, for its owner alone. Throws if another process still holds it after a few seconds. */
    public DirectoryLock(Path directory) {
        path = directory.resolve(FILE_NAME);
        Io.run("create", directory, () -> makePrivate(Files.createDirectories(directory)));
        channel = Io.get("open", path, () -> FileChannel.open(path, CREATE, WRITE));
        if (!Io.get("lock", path, this::acquire)) {
            close();
            throw new IllegalStateException(directory + " is in use by another Surety process");
        }
    }

    /** The process that holds a directory now. Only other processes may ask, since asking drops the asker's lock. */
    public static Optional<ProcessHandle> holder(Path directory) {
        Path path = directory.resolve(FILE_NAME);
        return Io.get("inspect", path, () -> {
            try (FileChannel probe = FileChannel.open(path, WRITE)) {
                String pid = probe.tryLock() == null ? Files.readString(path) : "";
                return pid.isEmpty() ? Optional.empty() : ProcessHandle.of(Long.parseLong(pid));
            } catch (NoSuchFileException neverLocked) {
                return Optional.empty();
            }
        });
    }

    /** One that holds other things is left as it is, and so is one that its owner shares with a group only. */
    private static void makePrivate(Path directory) throws IOException {
        boolean empty;
        try (Stream<Path> entries = Files.list(directory)) {
            empty = entries.allMatch(entry -> entry.endsWith("lost+found"));
        }
        boolean ours = empty || Files.exists(directory.resolve(FILE_NAME));
        Set<PosixFilePermission> mode = Files.getPosixFilePermissions(directory);
        if (ours && mode.contains(PosixFilePermission.OTHERS_EXECUTE) && !isShared(directory)) {
            try {
                Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
            } catch (FileSystemException notTheOwner) {
                LOG.warn("Other users can read {}, and only its owner can change that", directory);
            }
        }
    }

    /** As /tmp is. */
    private static boolean isShared(Path directory) throws IOException {
        return ((int) Files.getAttribute(directory, "unix:mode") & STICKY_BIT) != 0;
    }

    private boolean acquire() throws IOException {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            if (channel.tryLock() != null) {
                byte[] pid = Long.toString(ProcessHandle.current().pid()).getBytes(UTF_8);
                HostFile.write(channel.truncate(0), 0, pid, 0, pid.length);
                return true;
            }
            LockSupport.parkNanos(RETRY.toNanos());
        }
        return false;
    }

    @Override
    public void close() {
        Io.run("unlock", path, channel::close);
    }
}
