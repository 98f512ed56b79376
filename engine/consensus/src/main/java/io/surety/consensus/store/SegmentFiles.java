package io.surety.consensus.store;

import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The write-ahead log's files, by their numbers. Calls may block. */
record SegmentFiles(Disk disk) {
    private static final String DIRECTORY = "raft/log";
    private static final String DAMAGED = "raft/damaged";

    /** @param durable completes once what was read is, which a killed process left open */
    record Replayed(LogFrames.Ending ending, CompletableFuture<Void> durable) {}

    List<Long> list() {
        return disk.list(DIRECTORY).stream()
                .filter(name -> name.matches("[0-9]{12}"))
                .map(Long::valueOf)
                .toList();
    }

    Replayed replay(long segment, Consumer<LogRecord> reader) {
        try (DiskFile stored = disk.open(path(segment))) {
            return new Replayed(LogFrames.replay(path(segment), stored, segment, reader), stored.force());
        }
    }

    /** Completes once the empty file's name is durable. */
    CompletableFuture<Void> create(long segment) {
        try (DiskFile file = disk.open(path(segment))) {
            return file.forceHere();
        }
    }

    /** The file's frames have the old number, so it then counts as empty. */
    void renumber(long from, long to) {
        disk.move(path(from), path(to));
    }

    DiskFile openToWrite(long segment) {
        return disk.openUncached(path(segment));
    }

    void delete(long segment) {
        disk.delete(path(segment));
    }

    boolean isRefilled(long segment, long hole) {
        return disk.list(DAMAGED).contains(noteOf(segment, hole));
    }

    CompletableFuture<Void> noteRefilled(long segment, long hole) {
        return disk.replace(DAMAGED + "/" + noteOf(segment, hole));
    }

    /** Nothing reads it again, but it may hold the only copy of the writes past its hole. */
    void setAside(long segment) {
        String kept = String.format(Locale.ROOT, "%s/%012d", DAMAGED, segment);
        disk.delete(kept);
        disk.move(path(segment), kept);
    }

    private static String noteOf(long segment, long hole) {
        return String.format(Locale.ROOT, "%012d-%d.refilled", segment, hole);
    }

    private static String path(long segment) {
        return String.format(Locale.ROOT, "%s/%012d", DIRECTORY, segment);
    }
}
