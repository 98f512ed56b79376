package io.surety.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.consensus.model.Snapshot;
import io.surety.consensus.store.SnapshotFiles;
import io.surety.consensus.store.StoredGroup;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * A node starts from a disk on which one group's snapshot is damaged behind a sound checksum. Only a bug could do that,
 * so the node may halt. It must still neither hang nor exhaust the heap. The other nodes are down, so inputs are independent.
 */
final class SnapshotTarget {
    private static final FileSizes SNAPSHOT_OFTEN =
            new FileSizes(FileSizes.DEFAULT.logSegmentBytes(), 1, FileSizes.DEFAULT.feeds());
    private static final int RUN_MS = 200;

    private final Specimen specimen = new Specimen(SNAPSHOT_OFTEN, (_, _) -> {});
    private final SimulatedMachine machine = specimen.cluster.machine(0);
    private final SimulatedDisk.Copy sound;

    private SnapshotTarget() {
        for (int node = 0; node < specimen.cluster.size(); node++) {
            specimen.cluster.machine(node).kill();
        }
        sound = machine.disk().copy();
    }

    static Target create() {
        SnapshotTarget target = new SnapshotTarget();
        Map<String, StoredGroup> groups = new SnapshotFiles(target.machine.boot()).readAll();
        assertThat(groups).as("the control group, and four partitions").hasSize(5);
        Decoders decoders = new Decoders(RuntimeException.class);
        groups.forEach((group, stored) -> {
            Snapshot snapshot = Objects.requireNonNull(stored.snapshot());
            decoders.add(
                    List.of(snapshot.state()),
                    state -> target.startFrom(group, new Snapshot(snapshot.position(), snapshot.members(), state)));
        });
        return decoders;
    }

    private void startFrom(String group, Snapshot snapshot) {
        machine.kill();
        machine.disk().restore(sound);
        CompletableFuture<Boolean> written = new CompletableFuture<>();
        new SnapshotFiles(machine.boot()).write(group, snapshot, () -> written.complete(true));
        specimen.simulation.await(written);
        machine.kill();

        specimen.cluster.restart(0);
        specimen.simulation.runFor(RUN_MS);
        switch (machine.haltCause()) {
            case null -> {}
            case Error fatal -> throw fatal;
            case Throwable refusal -> throw new IllegalStateException(refusal);
        }
    }
}
