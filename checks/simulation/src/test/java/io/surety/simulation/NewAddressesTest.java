package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.api.Gateway;
import io.surety.api.NodeAddress;
import io.surety.api.NodeSettings;
import io.surety.cluster.Node;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.protocol.StreamRoute;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import io.surety.sql.PlanReview;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Data directories are started on other machines, with seeds that name those. */
class NewAddressesTest {
    private SimulatedCluster cluster;

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 2", "3, 3", "5, 3", "12, 12"})
    void nodesThatHaveMovedFindEachOther(int nodes, int moved) {
        cluster = new SimulatedCluster(1, nodes);
        IntStream.range(0, nodes).forEach(node -> cluster.machine(node).kill());
        IntStream.range(0, moved).forEach(this::copyToSpare);

        IntStream.range(0, nodes).forEach(cluster::restart);

        cluster.awaitServing();
        assertThat(cluster.status(0).nodes().getFirst().url())
                .isEqualTo(cluster.status(0).node().url());
    }

    /** No controller can tell either of them where the other is, since its election waits for both. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void twoLostControlNodesAreReplacedOnEmptySpares(int nodes) {
        cluster = new SimulatedCluster(1, nodes);
        for (int node : List.of(1, 2)) {
            cluster.machine(node).kill();
            cluster.moveToSpare(node);
        }

        List.of(1, 2).forEach(cluster::restart);
        cluster.simulation().runFor(20_000);
        for (int node : List.of(1, 2)) {
            assertThat(cluster.status(node).reasons()).anyMatch(reason -> reason.contains("have started empty"));
        }
        cluster.machine(2).kill();
        cluster.simulation().runFor(3_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(2)));
        cluster.addNode();

        cluster.awaitServing();
        assertThat(cluster.status(1).serving()).isTrue();
    }

    /** The copy is a majority, and its directories list the live addresses for the two nodes that it lacks. */
    @Test
    void aRestoredCopyLeavesTheLiveClusterAlone() {
        cluster = new SimulatedCluster(1, 5);
        List<SimulatedMachine> machines =
                IntStream.range(0, 5).mapToObj(cluster::machine).toList();
        List<Gateway> live = IntStream.range(0, 5).mapToObj(cluster::gateway).toList();
        IntStream.range(0, 5).forEach(this::copyToSpare);

        for (int start = 0; start < 2; start++) {
            IntStream.range(0, 3).forEach(node -> cluster.machine(node).kill());
            IntStream.range(0, 3).forEach(cluster::restart);
            for (SimulatedMachine machine : machines) {
                machine.pause(2_000);
                cluster.simulation().runFor(4_000);
            }
        }

        cluster.simulation().requireNoHalt();
        assertThat(live).map(node -> cluster.simulation().await(node.status())).allSatisfy(status -> {
            assertThat(status.serving()).isTrue();
            assertThat(status.nodes()).allMatch(node -> node.url().equals("http://" + node.id() + ":7400"));
        });
        assertThat(cluster.status(0).nodes())
                .map(node -> node.state())
                .containsExactly("up", "up", "up", "unreachable", "unreachable");
    }

    @Test
    void soDoesOneThatWasCopiedDuringARollingRestart() {
        cluster = new SimulatedCluster(1, 5);
        SimulatedDisk.Copy[] copies = new SimulatedDisk.Copy[5];
        for (int node : List.of(0, 4, 1, 2, 3)) {
            cluster.machine(node).kill();
            copies[node] = cluster.machine(node).disk().copy();
            cluster.restart(node);
            cluster.awaitServing();
        }

        rehearseOnFour(List.of(copies));
    }

    /** The first node's directory knows nothing of what the fifth has done meanwhile. */
    @ParameterizedTest
    @ValueSource(strings = {"restarted", "moved", "added"})
    void soDoesOneThatWasCopiedWhileANodeWasDown(String fifthWas) {
        cluster = new SimulatedCluster(1, fifthWas.equals("added") ? 4 : 5);
        cluster.machine(0).kill();
        if (fifthWas.equals("added")) {
            cluster.addNode();
        } else {
            cluster.machine(4).kill();
            if (fifthWas.equals("moved")) {
                copyToSpare(4);
            }
            cluster.restart(4);
        }
        cluster.simulation().runFor(15_000);
        List<SimulatedDisk.Copy> copies = IntStream.range(0, 5)
                .mapToObj(node -> cluster.machine(node).disk().copy())
                .toList();
        cluster.restart(0);
        cluster.awaitServing();

        rehearseOnFour(copies);
    }

    @Test
    void aCopyDoesNotSendItsClientsToLiveNodes() {
        cluster = new SimulatedCluster(1, 5);
        String manifest = "streams: {s: {columns: {ts: TIMESTAMP, home: BIGINT}, time: ts, key: [home], lateness: 3s}}";
        cluster.simulation()
                .await(cluster.gateway(0)
                        .apply(ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of())), false));
        IntStream.range(0, 5).forEach(this::copyToSpare);
        IntStream.range(0, 4).forEach(cluster::restart);
        cluster.simulation().runFor(10_000);

        List<NodeAddress> copies = IntStream.range(0, 4)
                .mapToObj(node -> cluster.status(node).node())
                .toList();
        StreamRoute route = cluster.simulation().await(cluster.gateway(0).route("s"));
        assertThat(route.nodes())
                .isEqualTo(copies.stream().map(NodeAddress::ingest).toList());
        assertThat(route.partitions()).allMatch(target -> route.nodes().contains(target.leader()));
        assertThat(cluster.status(0).nodes())
                .map(node -> node.url())
                .isEqualTo(Stream.concat(copies.stream().map(NodeAddress::url), Stream.of(""))
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void twoNodesCanSwapMachines(int nodes) {
        cluster = new SimulatedCluster(1, nodes);
        List.of(1, 2).forEach(node -> cluster.machine(node).kill());
        cluster.swapMachines(1, 2);

        List.of(1, 2).forEach(cluster::restart);

        cluster.awaitServing();
        assertThat(cluster.status(0).nodes().get(1).url()).isEqualTo("http://n3:7400");
    }

    /** The copy of the third node looks like a plain restart, and lists the live addresses of the others. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyOnTheMachineThatItsNodeHasLeftStaysApart(boolean withTheOthers) {
        cluster = new SimulatedCluster(1, 5);
        SimulatedMachine former = cluster.machine(2);
        NodeAddress address = moveTheThirdNode();
        List<SimulatedMachine> live =
                IntStream.range(0, 5).mapToObj(cluster::machine).toList();
        List.of(0, 1).forEach(this::copyToSpare);
        List<String> seeds =
                List.of(cluster.machine(0).address(), cluster.machine(1).address(), address.peer());

        var _ = startOn(former, address, seeds);
        for (int node = 0; withTheOthers && node < 2; node++) {
            String peer = seeds.get(node);
            var _ = startOn(
                    cluster.machine(node), new NodeAddress(cluster.id(node), "http://" + peer, peer, peer), seeds);
        }
        for (SimulatedMachine machine : live) {
            machine.pause(3_000);
            cluster.simulation().runFor(8_000);
        }

        cluster.simulation().requireNoHalt();
    }

    @Test
    void aNodeReturnsToTheMachineThatItHasLeftThroughALiveSeed() {
        cluster = new SimulatedCluster(1, 3);
        SimulatedMachine former = cluster.machine(2);
        NodeAddress address = moveTheThirdNode();
        cluster.machine(2).kill();

        Gateway returned = startOn(former, address, List.of(cluster.machine(0).address()));
        cluster.simulation().runFor(10_000);

        assertThat(cluster.simulation().await(returned.status()).serving()).isTrue();
    }

    /** Returns its former address. */
    private NodeAddress moveTheThirdNode() {
        NodeAddress address = cluster.status(2).node();
        cluster.machine(2).kill();
        copyToSpare(2);
        cluster.restart(2);
        cluster.awaitServing();
        return address;
    }

    private static Gateway startOn(SimulatedMachine machine, NodeAddress address, List<String> seeds) {
        return Node.start(
                machine.boot(),
                new NodeSettings(
                        address,
                        seeds,
                        new PlanReview(),
                        FileSizes.DEFAULT,
                        NodeSettings.FAN_OUT,
                        NodeSettings.FAN_IN));
    }

    /** A paused live node would lose its id to any copy that called the live cluster. */
    private void rehearseOnFour(List<SimulatedDisk.Copy> copies) {
        List<SimulatedMachine> live =
                IntStream.range(0, 5).mapToObj(cluster::machine).toList();
        for (int node = 0; node < 5; node++) {
            cluster.moveToSpare(node);
            cluster.machine(node).disk().restore(copies.get(node));
        }

        IntStream.range(0, 4).forEach(cluster::restart);
        cluster.simulation().runFor(10_000);
        live.getFirst().pause(8_000);
        cluster.simulation().runFor(20_000);

        cluster.simulation().requireNoHalt();
        assertThat(cluster.status(0).serving()).isTrue();
    }

    private void copyToSpare(int node) {
        SimulatedDisk.Copy copy = cluster.machine(node).disk().copy();
        cluster.moveToSpare(node);
        cluster.machine(node).disk().restore(copy);
    }
}
