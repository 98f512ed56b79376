package io.surety.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.consensus.model.Snapshot;
import io.surety.consensus.store.SnapshotFiles;
import io.surety.consensus.store.StoredGroup;
import io.surety.platform.Disk;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.simulation.SimulatedCluster;
import io.surety.storage.CheckedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * A node starts from a disk on which one snapshot, or one of its own files, is damaged behind a sound checksum. Only a bug could do
 * that, so the node may halt. It must still neither hang nor exhaust the heap. The other nodes are down, so inputs are independent.
 */
final class RestartTarget {
    private static final FileSizes SNAPSHOT_OFTEN =
            new FileSizes(FileSizes.DEFAULT.logSegmentBytes(), 1, FileSizes.DEFAULT.feeds());
    private static final String LAST_RELEASE = "/third.zip";
    private static final int RUN_MS = 200;

    private final SimulatedCluster cluster;
    private final SimulatedMachine machine;
    private final Decoders decoders = new Decoders(RuntimeException.class);

    private RestartTarget(SimulatedCluster cluster) {
        this.cluster = cluster;
        machine = cluster.machine(0);
        for (int node = 0; node < cluster.size(); node++) {
            cluster.machine(node).kill();
        }
    }

    static Target ofThisVersion() {
        RestartTarget target = new RestartTarget(Specimen.eventful(SNAPSHOT_OFTEN, (_, _) -> {}).cluster);
        return target.damage("identity", "generations", "lineage", "map", "refusals.twin");
    }

    static Target ofLastRelease() {
        RestartTarget target = new RestartTarget(new SimulatedCluster(1, 3));
        target.unpackLastRelease();
        return target.damage("identity", "generations", "provenance", "refusals");
    }

    private void unpackLastRelease() {
        machine.disk().wipe();
        Disk disk = machine.boot().disk();
        String directory = cluster.id(0) + "/";
        try (ZipInputStream zip =
                new ZipInputStream(Objects.requireNonNull(getClass().getResourceAsStream(LAST_RELEASE)))) {
            for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
                if (!entry.isDirectory() && entry.getName().startsWith(directory)) {
                    cluster.simulation()
                            .await(disk.replace(entry.getName().substring(directory.length()), zip.readAllBytes()));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        machine.kill();
    }

    /** Those files, and every snapshot. */
    private Target damage(String... files) {
        SimulatedDisk.Copy sound = machine.disk().copy();
        Map<String, StoredGroup> groups = new SnapshotFiles(machine.boot()).readAll();
        assertThat(groups).hasSizeGreaterThan(6);
        for (String path : files) {
            machine.kill();
            machine.disk().restore(sound);
            CheckedFile.Versioned file =
                    Objects.requireNonNull(CheckedFile.read(machine.boot().disk(), path, 1, Integer.MAX_VALUE));
            decoders.add(
                    List.of(file.content()),
                    content -> startFrom(
                            sound, platform -> CheckedFile.write(platform.disk(), path, file.version(), content)));
        }
        groups.forEach((group, stored) -> {
            Snapshot snapshot = Objects.requireNonNull(stored.snapshot());
            decoders.add(
                    List.of(snapshot.state()),
                    state -> startFrom(
                            sound,
                            platform -> write(
                                    platform, group, new Snapshot(snapshot.position(), snapshot.members(), state))));
        });
        return decoders;
    }

    private static CompletableFuture<?> write(Platform platform, String group, Snapshot snapshot) {
        CompletableFuture<Boolean> written = new CompletableFuture<>();
        new SnapshotFiles(platform).write(group, snapshot, () -> written.complete(true));
        return written;
    }

    private void startFrom(SimulatedDisk.Copy sound, Function<Platform, CompletableFuture<?>> damage) {
        machine.kill();
        machine.disk().restore(sound);
        cluster.simulation().await(damage.apply(machine.boot()));
        machine.kill();

        cluster.restart(0);
        cluster.simulation().runFor(RUN_MS);
        switch (machine.haltCause()) {
            case null -> {}
            case Error fatal -> throw fatal;
            case Throwable refusal -> throw new IllegalStateException(refusal);
        }
    }
}
