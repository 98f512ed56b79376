package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.control.ControlMachine;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.removal.MapFile;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a change of the map makes the control nodes log, and every node write. */
class MapChangesTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedMachine machine = simulation.machine("node:1");
    private final Map<String, byte[]> files = new HashMap<>();
    private Platform platform = machine.boot();
    private MapFile file = new MapFile(platform);

    @Test
    void oneMoveAmongAThousandNodesIsLoggedInUnderAPage() {
        ControlState state = RebuildPlanTest.draftOf(1_000, 500).state();

        assertThat(ControlMachine.change(state, moved(state, 250))).hasSizeLessThan(4_096);
    }

    @Test
    void andWrittenInAboutThat() {
        ControlState state = RebuildPlanTest.draftOf(1_000, 500).state();
        long wholeBytes = follow(state);
        long bytes = 0;
        for (int partition = 0; partition < 100; partition++) {
            state = moved(state, partition);
            bytes += follow(state);
        }

        assertThat(wholeBytes).isGreaterThan(100_000);
        assertThat(bytes / 100).isLessThan(2 * 4_096);
        assertThat(stored()).isEqualTo(state);
    }

    /** The changes of one edition lie about while the next is written. */
    @Test
    void eachStateIsReadBackThroughRewritesAndRestarts() {
        ControlState state = RebuildPlanTest.draftOf(100, 120).state();
        for (int partition = 0; partition < 60; partition++) {
            state = moved(state, partition);
            follow(state);
            if (partition % 17 == 16) {
                machine.powerLoss();
                platform = machine.boot();
                file = new MapFile(platform);
            }
            assertThat(stored()).isEqualTo(state);
        }
        assertThat(machine.disk().paths()).contains("map-changes/1");
    }

    @Test
    void aDamagedChangeLeavesTheStateBeforeIt() {
        List<ControlState> states =
                new ArrayList<>(List.of(RebuildPlanTest.draftOf(100, 120).state()));
        follow(states.getLast());
        for (int partition = 0; partition < 3; partition++) {
            states.add(moved(states.getLast(), partition));
            follow(states.getLast());
        }
        machine.disk().flipByte("map-changes/1");

        assertThat(stored()).isEqualTo(states.get(1));
    }

    private static ControlState moved(ControlState state, int number) {
        Draft draft = new Draft(state, 1_800_000_000_000L);
        StreamEntry stream = state.map().streams().getFirst();
        List<PartitionEntry> partitions = new ArrayList<>(stream.partitions());
        PartitionEntry partition = partitions.get(number);
        partitions.set(
                number,
                partition.withPlacement(partition
                        .placement()
                        .startMove(partition.placement().replicas().getFirst(), "n99")));
        draft.put(stream.withLayout(partitions, stream.counts()));
        draft.record("moved a copy of partition " + number, "its node was busy");
        return draft.state();
    }

    /** Returns the bytes of the files that it changed. */
    private long follow(ControlState state) {
        platform.mainLoop().execute(() -> file.follow(state));
        simulation.runFor(1_000);
        long bytes = 0;
        for (String path : machine.disk().paths()) {
            byte[] content = machine.disk().content(path);
            bytes += Arrays.equals(content, files.put(path, content)) ? 0 : content.length;
        }
        return bytes;
    }

    private ControlState stored() {
        return MapFile.storedOn(platform.disk());
    }
}
