package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.api.Gateway;
import io.surety.api.NodeAddress;
import io.surety.api.NodeSettings;
import io.surety.cluster.Node;
import io.surety.platform.sim.Simulation;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import io.surety.sql.PlanReview;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A stream is declared while some of a new cluster's nodes have yet to join. */
class EarlyStreamTest {
    private final Simulation simulation = new Simulation(1);

    @Test
    void itsPartitionsAreFoundedOnceTheyHave() {
        List<NodeAddress> addresses = IntStream.rangeClosed(1, 6)
                .mapToObj(number -> "n" + number)
                .map(id -> new NodeAddress(id, "http://" + id + ":7400", id + ":7401", id + ":7402"))
                .toList();
        List<Gateway> nodes = addresses.stream().map(this::start).toList();
        addresses
                .subList(3, 6)
                .forEach(node -> simulation.machine(node.peer()).disk().hangForces(8_000));
        simulation.await(nodes.getFirst().form(addresses, false));
        simulation.runFor(3_000);
        String manifest =
                "streams: {s: {columns: {ts: TIMESTAMP, home: BIGINT}, time: ts, key: [home], lateness: 3s, partitions: 2}}";
        var _ = nodes.getFirst().apply(ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of())), false);
        simulation.runFor(30_000);

        assertThat(simulation
                        .await(nodes.getFirst().status())
                        .streams()
                        .getFirst()
                        .partitions()
                        .getLast()
                        .replicas())
                .containsExactlyInAnyOrder("n4", "n5", "n6");
        assertThat(nodes)
                .allSatisfy(node ->
                        assertThat(simulation.await(node.status()).reasons()).isEmpty());
    }

    private Gateway start(NodeAddress address) {
        return Node.start(
                simulation.machine(address.peer()).boot(),
                new NodeSettings(
                        address,
                        List.of("n1:7402"),
                        new PlanReview(),
                        FileSizes.DEFAULT,
                        NodeSettings.FAN_OUT,
                        NodeSettings.FAN_IN));
    }
}
