package io.surety.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedNetwork;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** n5 is cut off while a control node is removed with no controller, and so hears nothing of it. */
class MissedRemovalTest {
    private final LiveCluster live = new LiveCluster(1, 5);
    private final SimulatedCluster cluster = live.cluster;
    private final SimulatedNetwork network = live.simulation.network();

    @Test
    void itRunsOnThoughItReadsTheNextControllersDecisionsBeforeItsState() {
        live.start("outliers priority: 1");
        // What is sent through a dead node gets no verdict, and so could not be checked.
        live.silent = true;
        live.run(1);
        network.isolate(cluster.machine(4).address());
        List.of(0, 1, 2).forEach(node -> cluster.machine(node).kill());
        List.of(0, 1).forEach(cluster::restart);
        live.simulation.runFor(8_000);
        live.simulation.await(cluster.gateway(0).removeNode(cluster.id(2)));
        live.run(2);

        network.lose(MissedRemovalTest::asksForTheState);
        network.healAll();
        live.simulation.runFor(8_000);
        network.lose(_ -> false);
        live.silent = false;
        live.run(15);

        assertThat(cluster.machine(4).haltCause()).isNull();
        assertThat(live.stateOf(4)).isEqualTo(live.stateOf(3));
        assertThat(live.checkedLabels("outliers")).isNotEmpty();
    }

    private static boolean asksForTheState(byte[] message) {
        String text = new String(message, ISO_8859_1);
        return Stream.of("control.watch", "control.follow", "control.peek").anyMatch(text::contains);
    }
}
