package io.surety.consensus.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.consensus.model.Members;
import io.surety.consensus.model.Position;
import io.surety.consensus.model.Snapshot;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SnapshotFilesTest {
    @Test
    @ExpectedToFail(value = "a start holds every group's state at once", withExceptions = AssertionError.class)
    void whatAStartReadsFitsTheHeap() {
        Simulation simulation = new Simulation(1);
        SimulatedMachine machine = simulation.machine("a");
        machine.setHeapBytes(4 << 20);
        Platform platform = machine.boot();
        for (int group = 0; group < 8; group++) {
            Snapshot snapshot = new Snapshot(new Position(1, 1), Members.founders(List.of("a")), new byte[1 << 20]);
            String name = "group-" + group;
            platform.mainLoop().execute(() -> new SnapshotFiles(platform).write(name, snapshot, () -> {}));
        }
        simulation.runFor(1_000);

        long heldBytes = new SnapshotFiles(platform)
                .readAll().values().stream()
                        .flatMap(group -> Stream.ofNullable(group.snapshot()))
                        .mapToLong(snapshot -> snapshot.state().length)
                        .sum();
        assertThat(heldBytes).isLessThan(platform.heapBytes());
    }
}
