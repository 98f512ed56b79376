package io.surety.cluster.kept;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.KeptBatches.Shelf;
import io.surety.api.KeptBatches.Space;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class KeptMachineTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedMachine machine = simulation.machine("a");
    private Loop loop;

    private KeptMachine boot() {
        Platform platform = machine.boot();
        loop = platform.mainLoop();
        return new KeptMachine(
                loop, new PageFiles(platform.disk(), loop), _ -> 0, _ -> Async.unavailable("there is no other copy"));
    }

    /** The log that a snapshot covers may be deleted at once, and the snapshot only names its pages. */
    @Test
    void thePagesOfASnapshotOutliveAPowerCut() {
        KeptMachine before = boot();
        machine.disk().slowForces(1_000, 1_000);
        byte[] content = new byte[PagedSpace.PAGE_BYTES];
        simulation.random().nextBytes(content);
        byte[] snapshot = simulation.await(Async.call(loop, () -> {
            before.apply(1, KeptMachine.keep(1, new KeptCalls.Keep(new Space(Shelf.READINGS, 1 << 30), content)));
            return before.snapshot();
        }));
        machine.powerLoss();

        KeptMachine after = boot();
        assertThat(simulation.await(Async.call(loop, () -> {
                    after.restore(snapshot);
                    return after.read(0, after.newestMs());
                })))
                .singleElement()
                .satisfies(batch -> assertThat(batch.content()).isEqualTo(content));
    }

    @Test
    void aSnapshotAndCommandsOfTheFirstVersionAreRead() {
        KeptMachine kept = boot();
        // A batch at 1 ms on the first shelf, one at 2 ms on the second, and then a command for the second.
        byte[] snapshot = HexFormat.of().parseHex("010400" + "0001020161" + "0001040162");
        byte[] command = HexFormat.of().parseHex("010006" + "017f0163");
        byte[] rewritten = simulation.await(Async.call(loop, () -> {
            kept.restore(snapshot);
            kept.apply(1, command);
            kept.apply(2, KeptMachine.keep(4, new KeptCalls.Keep(new Space(Shelf.STRAYS, 127), new byte[] {'d'})));
            return kept.snapshot();
        }));
        assertThat(simulation.await(Async.call(loop, () -> {
                    kept.restore(rewritten);
                    return kept.read(0, kept.newestMs());
                })))
                .map(batch -> (char) batch.content()[0])
                .containsExactly('a', 'b', 'c', 'd');
    }
}
