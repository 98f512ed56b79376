package io.surety.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Each false alarm fails every call that waits at its node, and all are then made again. */
class StarvedPeersTest {
    private static final int NODES = 12;

    private final Mesh mesh = new Mesh(1, NODES);
    private final List<String> alarms = new ArrayList<>();
    private boolean starved = true;

    @Test
    void starvedNodesSeldomGiveEachOtherUp() {
        starveAll();
        mesh.simulation.runFor(60_000);
        assertThat(alarms).hasSizeLessThan(NODES);
    }

    @Test
    void theyStillGiveUpOneThatIsLost() {
        starveAll();
        mesh.machine(1).kill();
        mesh.simulation.runFor(4_000);
        assertThat(mesh.those(node -> node != 1 && mesh.node(node).peers().reachable(Mesh.id(1))))
                .isEmpty();
    }

    @Test
    void andAreAsQuickAsEverSoonAfterwards() {
        starveAll();
        starved = false;
        mesh.simulation.runFor(11_000);
        String neighbour = mesh.node(0).peers().nearby().getFirst();
        mesh.those(node -> Mesh.id(node).equals(neighbour))
                .forEach(node -> mesh.machine(node).pause(10_000));
        mesh.simulation.runFor(400);
        assertThat(mesh.node(0).peers().reachable(neighbour)).isFalse();
    }

    private void starveAll() {
        mesh.those(_ -> true).forEach(this::stall);
        mesh.simulation.runFor(10_000);
        mesh.those(_ -> true).forEach(node -> mesh.node(node).peers().onUnreachable(alarms::add));
    }

    private void stall(int node) {
        RandomGenerator random = mesh.simulation.random();
        int stallMs = random.nextInt(400);
        if (starved) {
            mesh.machine(node).pause(stallMs);
            mesh.simulation.schedule(stallMs + random.nextInt(20, 200), () -> stall(node));
        }
    }
}
