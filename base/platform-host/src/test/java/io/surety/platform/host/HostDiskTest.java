package io.surety.platform.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.surety.platform.DiskFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class HostDiskTest {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private HostDisk disk;

    @BeforeEach
    void open(@TempDir Path directory) {
        disk = new HostDisk(directory.resolve("not/made/yet"), threads);
    }

    @AfterEach
    void close() {
        threads.close();
        disk.close();
    }

    @Test
    void uncachedWritesOfAnySizeAreReadBackOverWhatWasCached() {
        byte[] bytes = new byte[(9 << 20) + disk.writeUnitBytes()];
        disk.replace("log", bytes).join();
        assertThat(disk.read("log")).isEqualTo(bytes);

        new Random(1).nextBytes(bytes);
        int unit = disk.writeUnitBytes();
        try (DiskFile first = disk.openUncached("log");
                DiskFile second = disk.openUncached("log")) {
            second.write(unit, bytes, unit, bytes.length - unit);
            first.write(0, bytes, 0, unit);
            first.forceHere().join();
        }

        assertThat(disk.read("log")).isEqualTo(bytes);
    }

    @Test
    void aLargeFileIsReplacedByExactlyItsPieces() {
        for (int size : new int[] {256 << 10, (1 << 20) - 1, 1 << 20, (3 << 20) + 4_097}) {
            byte[] bytes = new byte[size];
            new Random(size).nextBytes(bytes);

            disk.replace(
                            "large",
                            Arrays.copyOf(bytes, 7),
                            new byte[0],
                            Arrays.copyOfRange(bytes, 7, size - 3),
                            Arrays.copyOfRange(bytes, size - 3, size))
                    .join();

            assertThat(disk.read("large")).isEqualTo(bytes);
        }
    }

    /** A directory can be opened, and then every read of it fails, as on a bad sector. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aWholeFileIsReadWithZerosWhereItCannotBe() {
        disk.replace("unreadable/entry", new byte[1]).join();

        assertThat(disk.read("unreadable")).isNotEmpty().containsOnly(0);
    }

    @Test
    void otherUsersCannotEnterADataDirectory(@TempDir Path directory) throws IOException {
        Path data = directory.resolve("data");
        new HostDisk(data, threads).close();
        assertThat(modeOf(data)).isEqualTo("rwx------");

        Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwxr-xr-x"));
        new HostDisk(data, threads).close();
        assertThat(modeOf(data)).isEqualTo("rwx------");

        Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwxr-x---"));
        new HostDisk(data, threads).close();
        assertThat(modeOf(data)).isEqualTo("rwxr-x---");
    }

    private static String modeOf(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    @Test
    void aFileIsOpenedOnceADescriptorIsFree() {
        AtomicInteger attempts = new AtomicInteger();
        Io.run("open", Path.of("file"), () -> {
            if (attempts.incrementAndGet() < 3) {
                throw new FileSystemException("file", null, Libc.describe(24));
            }
        });
        assertThat(attempts).hasValue(3);
    }

    @Test
    void forcesCompleteAfterTheFileIsClosed() {
        byte[] data = new byte[1_000_000];
        new Random(1).nextBytes(data);
        DiskFile file = disk.open("a/b/file");
        file.write(0, data, 0, data.length);
        List<CompletableFuture<Void>> forces =
                IntStream.range(0, 50).mapToObj(unused -> file.force()).toList();
        file.close();
        forces.forEach(CompletableFuture::join);

        try (DiskFile again = disk.open("a/b/file")) {
            byte[] read = new byte[data.length];
            again.read(0, read, 0, read.length);
            assertThat(read).isEqualTo(data);
            again.truncate(10);
            assertThatThrownBy(() -> again.read(5, read, 0, 6)).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void writesThatNobodyForcesDoNotPileUp(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("index");
        Queue<Runnable> background = new ArrayDeque<>();
        byte[] piece = new byte[HostFile.MAX_UNFORCED_BYTES];
        AtomicInteger forces = new AtomicInteger();
        // The kernel reports a lost write only once.
        Runnable failure = () -> {
            if (forces.getAndIncrement() == 0) {
                throw new UncheckedIOException(new IOException("Input/output error"));
            }
        };
        try (DiskFile file = new HostFile(path, FileChannel.open(path, CREATE, WRITE), background::add, failure)) {
            file.write(0, piece, 0, piece.length);
            assertThat(background).isEmpty();
            file.write(piece.length, piece, 0, 1);
            background.remove().run();
            file.write(piece.length, piece, 0, 1);
            assertThat(background).isEmpty();

            assertThatThrownBy(file.forceHere()::join).hasRootCauseMessage("Input/output error");
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aFileWhoseForceFailedIsReadFromTheDisk(@TempDir Path directory) throws IOException {
        Path path = cachedFileIn(directory);
        Runnable failure = () -> {
            throw new UncheckedIOException(new IOException("Input/output error"));
        };
        try (DiskFile file = new HostFile(path, FileChannel.open(path, WRITE), threads, failure)) {
            assertThatThrownBy(file.force()::join).hasRootCauseMessage("Input/output error");
        }
        assertThat(isCached(path)).isFalse();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void whatTheLastRunWroteIsReadFromTheDisk(@TempDir Path directory) throws IOException {
        Path path = cachedFileIn(Files.createDirectory(directory.resolve("log")));
        new HostDisk(directory, threads).close();
        assertThat(isCached(path)).isFalse();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void soIsAFileThatMuchWasWrittenAfter(@TempDir Path directory) throws IOException {
        Path path = cachedFileIn(directory);
        Files.setLastModifiedTime(path, FileTime.fromMillis(0));
        try (RandomAccessFile later =
                new RandomAccessFile(directory.resolve("later").toFile(), "rw")) {
            later.setLength(1 << 30);
        }
        new HostDisk(directory, threads).close();
        assertThat(isCached(path)).isFalse();
    }

    /** Its page is clean and cached, which is how a failed force leaves one. */
    private static Path cachedFileIn(Path directory) throws IOException {
        assumeThat(Files.getFileStore(directory).type()).isNotEqualTo("tmpfs");
        Path path = Files.write(directory.resolve("file"), new byte[4096], CREATE, SYNC);
        assertThat(isCached(path)).isTrue();
        return path;
    }

    private static boolean isCached(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path);
                Arena arena = Arena.ofConfined()) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena)
                    .isLoaded();
        }
    }

    @Test
    void theLastReplacementWins() {
        IntStream.range(0, 20)
                .mapToObj(i -> disk.replace("d/file", new byte[] {(byte) i}))
                .toList()
                .forEach(CompletableFuture::join);
        assertThat(disk.read("d/file")).containsExactly(19);
        assertThat(disk.list("")).containsExactly("d");
        assertThat(disk.list("d")).containsExactly("file");
    }

    @Test
    void deletesTreesAndStaysInsideItsDirectory() {
        disk.open("a/b/c").close();
        disk.delete("a");
        disk.delete("a");
        assertThat(disk.list("a")).isEmpty();
        assertThat(disk.read("a/b/c")).isNull();
        assertThat(disk.freeBytes()).isPositive();
        assertThatThrownBy(() -> disk.open("../outside")).isInstanceOf(IllegalArgumentException.class);
    }
}
