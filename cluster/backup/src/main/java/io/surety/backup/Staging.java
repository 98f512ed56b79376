package io.surety.backup;

import io.surety.api.NodeAddress;
import io.surety.consensus.store.SnapshotFiles;
import io.surety.control.catalog.NodeSize;
import io.surety.mesh.Async;
import io.surety.mesh.Formation;
import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * An empty node's side of a restore. Its files wait in a folder that is named for the new cluster, and are used only if the
 * node comes to belong to that one. So a restore that stops half way leaves it as good as empty.
 */
public final class Staging {
    private static final String DIRECTORY = "restore";
    private static final String BEGUN = "begun";
    private static final String LOGS = "raft";

    private final Platform platform;
    private final Disk disk;
    private final Loop loop;
    private final NodeAddress self;
    private final Formation formation;
    private volatile long formedAs;

    public Staging(Platform platform, NodeAddress self, Formation formation, StepServer server) {
        this.platform = platform;
        this.disk = platform.disk();
        this.loop = StepServer.loopOf(platform);
        this.self = self;
        this.formation = formation;
        server.serve(RestoreSteps.BEGIN, loop, id -> writing(() -> begin(id)));
        server.serve(RestoreSteps.OFFER, loop, this::offer);
        server.serve(RestoreSteps.WRITE, loop, chunk -> writing(() -> write(chunk)));
        server.serve(RestoreSteps.SEED, loop, seed -> writing(() -> seed(seed)));
        server.serve(RestoreSteps.FORM, platform.mainLoop(), this::form);
    }

    /** Runs a task once, on the main loop, when the node knows its cluster and any files for that one are in place. */
    public void whenFormed(Runnable task) {
        formation.onChange(identity -> {
            if (formedAs != 0) {
                return;
            }
            formedAs = identity.clusterId();
            if (disk.list(DIRECTORY).isEmpty()) {
                task.run();
            } else {
                // A crash must not leave data in a directory that belongs to no cluster.
                platform.mainLoop().when(formation.update(identity), _ -> {
                    adopt();
                    task.run();
                });
            }
        });
    }

    private void adopt() {
        for (String name : List.of(BackupIndex.FEEDS, BackupIndex.KEPT, LOGS)) {
            disk.move(folderOf(formedAs) + "/" + name, name);
        }
        disk.delete(DIRECTORY);
    }

    private CompletableFuture<Void> begin(long clusterId) {
        requireUnformed();
        if (Stream.of(BackupIndex.FEEDS, BackupIndex.KEPT, LOGS).anyMatch(disk.list("")::contains)) {
            throw conflict("has data in its directory; start it on an empty one");
        }
        return disk.replace(folderOf(clusterId) + "/" + BEGUN, new byte[0]);
    }

    private CompletableFuture<RestoreSteps.Offer> offer(long clusterId) {
        var _ = begunFolder(clusterId);
        disk.list(DIRECTORY).stream()
                .map(name -> DIRECTORY + "/" + name)
                .filter(folder -> !folder.equals(folderOf(clusterId)))
                .forEach(disk::delete);
        return CompletableFuture.completedFuture(new RestoreSteps.Offer(
                self, NodeSize.of(platform), disk.freeBytes(), platform.clock().wallMs()));
    }

    private CompletableFuture<Void> write(RestoreSteps.Chunk chunk) {
        try (DiskFile file = disk.open(begunFolder(chunk.clusterId()) + "/" + chunk.path())) {
            if (file.size() < chunk.offset()) {
                throw conflict("has lost part of " + chunk.path());
            }
            file.write(chunk.offset(), chunk.bytes(), 0, chunk.bytes().length);
            return file.force();
        }
    }

    private CompletableFuture<Void> seed(RestoreSteps.Seed seed) {
        String folder = begunFolder(seed.clusterId());
        byte[] state = disk.read(folder + "/" + BackupIndex.pathOfGroup(seed.group()));
        if (state == null) {
            throw conflict("has lost the snapshot of " + seed.group());
        }
        return SnapshotFiles.found(disk, folder, seed.group(), seed.voters(), state);
    }

    private CompletableFuture<Boolean> form(RestoreSteps.Form form) {
        if (formedAs == form.clusterId()) {
            return CompletableFuture.completedFuture(true);
        }
        return Async.then(
                platform.mainLoop(),
                Async.call(loop, () -> offer(form.clusterId())),
                _ -> formation.form(form.nodes(), form.singleMachine(), form.redundancy(), form::clusterId));
    }

    /** The node holds nothing yet that a failed write could leave in doubt, so it says why, and need not halt. */
    private CompletableFuture<Boolean> writing(Supplier<CompletableFuture<Void>> work) {
        return CompletableFuture.completedFuture(true)
                .thenCompose(_ -> work.get())
                .handle((_, failure) -> {
                    if (failure == null) {
                        return true;
                    }
                    throw failure.getCause() instanceof UncheckedIOException cause
                            ? new SuretyException(ErrorCode.INTERNAL, "node " + self.id() + ": " + cause.getMessage())
                            : Async.expected(failure);
                });
    }

    private String begunFolder(long clusterId) {
        requireUnformed();
        if (!disk.list(folderOf(clusterId)).contains(BEGUN)) {
            throw conflict("has lost what this restore had sent it, or has begun another");
        }
        return folderOf(clusterId);
    }

    private void requireUnformed() {
        if (formedAs != 0) {
            throw conflict("already belongs to cluster " + Long.toHexString(formedAs)
                    + ". If an earlier run of this restore formed that, it has all of the backup: run `surety status --wait`."
                    + " Otherwise start the nodes on empty directories, which no node of an earlier cluster can reach");
        }
    }

    private SuretyException conflict(String what) {
        return new SuretyException(ErrorCode.CONFLICT, "node " + self.id() + " " + what);
    }

    private static String folderOf(long clusterId) {
        return DIRECTORY + "/" + Long.toHexString(clusterId);
    }
}
