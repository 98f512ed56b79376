package io.surety.consensus.store;

import io.surety.consensus.model.Members;
import io.surety.consensus.model.Position;
import io.surety.consensus.model.Snapshot;
import io.surety.platform.Disk;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.storage.CheckedFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One snapshot file for each group. Called on the main loop; a group's file operations run in turn on a worker. */
public final class SnapshotFiles {
    private static final String DIRECTORY = "raft/snapshots";
    private static final String SUFFIX = ".snapshot";
    private static final int FORMAT_VERSION = 2;
    private static final int OLDEST_VERSION = 1;

    private final Platform platform;
    private final Map<String, CompletableFuture<?>> lastOperations = new HashMap<>();

    public SnapshotFiles(Platform platform) {
        this.platform = platform;
    }

    /**
     * Begins a group with a machine's state, in a folder that is to become a node's directory. Each voter must be given the
     * same, and then starts as it would after a stop.
     */
    public static CompletableFuture<Void> found(
            Disk disk, String folder, String group, List<String> voters, byte[] state) {
        Snapshot first = new Snapshot(new Position(1, 1), Members.founders(voters), state);
        return write(disk, folder + "/" + path(group), first);
    }

    /** Blocks, so it is only for start-up. */
    public Map<String, StoredGroup> readAll() {
        return readAll(platform.disk());
    }

    static Map<String, StoredGroup> readAll(Disk disk) {
        Map<String, StoredGroup> groups = new TreeMap<>();
        for (String file : disk.list(DIRECTORY)) {
            if (file.endsWith(SUFFIX)) {
                String group = file.substring(0, file.length() - SUFFIX.length());
                Snapshot snapshot =
                        readNow(disk, group).map(Snapshot::fromBytes).orElse(null);
                groups.put(group, new StoredGroup(snapshot, snapshot == null));
            }
        }
        return groups;
    }

    /** Gives a snapshot's bytes, or none if the file is missing or damaged. */
    public void read(String group, Consumer<Optional<byte[]>> reader) {
        inTurn(group, () -> CompletableFuture.completedFuture(readNow(platform.disk(), group)), reader);
    }

    public void write(String group, Snapshot snapshot, Runnable whenDurable) {
        inTurn(group, () -> write(platform.disk(), path(group), snapshot).thenApply(_ -> true), _ -> whenDurable.run());
    }

    public void delete(String group) {
        inTurn(
                group,
                () -> {
                    platform.disk().delete(path(group));
                    return CompletableFuture.completedFuture(true);
                },
                _ -> {});
    }

    private static CompletableFuture<Void> write(Disk disk, String path, Snapshot snapshot) {
        return CheckedFile.write(disk, path, FORMAT_VERSION, snapshot.head(), snapshot.state(), snapshot.tail());
    }

    private static Optional<byte[]> readNow(Disk disk, String group) {
        return Optional.ofNullable(CheckedFile.read(disk, path(group), OLDEST_VERSION, FORMAT_VERSION))
                .map(CheckedFile.Versioned::content);
    }

    private <T> void inTurn(String group, Supplier<CompletableFuture<T>> operation, Consumer<T> then) {
        Loop worker = platform.workerLoop(group.hashCode() & Integer.MAX_VALUE);
        CompletableFuture<?> previous = lastOperations.getOrDefault(group, CompletableFuture.completedFuture(true));
        CompletableFuture<T> done = previous.thenComposeAsync(_ -> operation.get(), worker);
        lastOperations.put(group, done);
        platform.mainLoop().when(done, result -> {
            lastOperations.remove(group, done);
            then.accept(result);
        });
    }

    private static String path(String group) {
        return DIRECTORY + "/" + group + SUFFIX;
    }
}
