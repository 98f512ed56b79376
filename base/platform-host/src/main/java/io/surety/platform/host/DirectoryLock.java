package io.surety.platform.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Keeps other processes out of a directory until it is closed or this process ends. */
public final class DirectoryLock implements AutoCloseable {
    static final String FILE_NAME = ".lock";

    /** A process that was just killed holds its lock while the kernel takes it apart. */
    private static final int ATTEMPTS = 60;

    private static final Duration RETRY = Duration.ofMillis(50);

    private final Path path;
    private final FileChannel channel;

    /** Creates the directory if needed. Throws if another process still holds it after a few seconds. */
    public DirectoryLock(Path directory) {
        Io.run("create", directory, () -> Files.createDirectories(directory));
        path = directory.resolve(FILE_NAME);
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
