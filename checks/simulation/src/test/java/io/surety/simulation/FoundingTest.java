package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.api.NodeAddress;
import io.surety.api.NodeSettings;
import io.surety.cluster.Node;
import io.surety.platform.sim.Simulation;
import io.surety.sql.PlanReview;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However often and wherever it is asked for, a node is formed into one cluster. */
class FoundingTest {
    private static final String FORMED = "formed";

    private final List<NodeAddress> addresses = new ArrayList<>();
    private final List<Gateway> nodes = new ArrayList<>();
    private Simulation simulation;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void ofSeveralFoundersAtOnceOneSucceeds(int seed) {
        start(seed, 3);

        List<CompletableFuture<String>> replies = List.of(form(1, 0, 2), form(2, 1, 0), form(0, 1, 2));

        assertThat(replies.stream().map(simulation::await))
                .containsOnlyOnce(FORMED)
                .allMatch(reply -> reply.equals(FORMED) || reply.contains("already belongs to a cluster"));
        simulation.runFor(2_000);
        assertThat(nodes).allMatch(node -> simulation.await(node.status()).serving());
    }

    @Test
    void aRefusedFounderDoesNotJoinTheClusterThatItListedANodeOf() {
        start(1, 6);
        assertThat(simulation.await(form(0, 1, 2))).isEqualTo(FORMED);
        simulation.runFor(2_000);

        assertThat(simulation.await(form(3, 4, 2))).contains("already belongs to a cluster");
        simulation.runFor(2_000);

        assertThat(simulation.await(nodes.get(3).status()).cluster()).isNull();
        assertThat(simulation.await(form(3, 4, 5))).isEqualTo(FORMED);
    }

    @Test
    void aFounderThatDiesHoldsTheOthersOnlyForAWhile() {
        start(1, 5);
        simulation.machine(addresses.get(4).peer()).kill();
        var _ = form(3, 0, 1, 2, 4);
        simulation.runFor(1_000);
        simulation.machine(addresses.get(3).peer()).kill();
        simulation.runFor(2_000);

        assertThat(simulation.await(form(0, 1, 2))).isEqualTo(FORMED);
    }

    private void start(int seed, int count) {
        simulation = new Simulation(seed);
        for (int node = 0; node < count; node++) {
            String id = "n" + node;
            NodeAddress address = new NodeAddress(id, "http://" + id + ":7400", id + ":7401", id + ":7402");
            addresses.add(address);
            nodes.add(Node.start(
                    simulation.machine(address.peer()).boot(), new NodeSettings(address, List.of(), new PlanReview())));
        }
        simulation.runFor(100);
    }

    /** Asks the first of them. */
    private CompletableFuture<String> form(int... founders) {
        return nodes.get(founders[0])
                .form(IntStream.of(founders).mapToObj(addresses::get).toList(), false)
                .handle((_, failure) -> failure == null ? FORMED : failure.toString());
    }
}
