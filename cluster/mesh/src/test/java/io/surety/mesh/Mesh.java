package io.surety.mesh;

import io.surety.api.NodeAddress;
import io.surety.api.NodeSettings;
import io.surety.api.Release;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Simulated nodes that only ping and call each other. */
public final class Mesh {
    static final Method<Boolean, String> NAME = new Method<>("name", Network.Lane.URGENT, Codec.BOOLEAN, Codec.STRING);
    static final Method<Long, byte[]> ZEROS = new Method<>("zeros", Network.Lane.BULK, Codec.LONG, Codec.BYTES);

    public final Simulation simulation;
    final List<NodeAddress> addresses;
    private final Node[] nodes;

    public record Node(Peers peers, Rpc rpc, Relay relay, ClusterClock clock, Platform platform) {}

    public Mesh(long seed, int size) {
        simulation = new Simulation(seed);
        addresses = IntStream.range(0, size)
                .mapToObj(Mesh::id)
                .map(id -> new NodeAddress(id, "http://" + id + ":7400", id + ":7401", id + ":7402", ""))
                .toList();
        nodes = new Node[size];
        for (int node : those(_ -> true)) {
            Platform platform = machine(node).boot();
            platform.mainLoop()
                    .schedule(
                            simulation.random().nextInt(75), () -> nodes[node] = start(platform, addresses.get(node)));
        }
        simulation.runFor(1_500);
    }

    static String id(int node) {
        return "n" + node;
    }

    public Node node(int node) {
        return nodes[node];
    }

    public SimulatedMachine machine(int node) {
        return simulation.machine(addresses.get(node).peer());
    }

    List<Integer> those(IntPredicate test) {
        return IntStream.range(0, addresses.size()).filter(test).boxed().toList();
    }

    public void cut(IntPredicate senders, IntPredicate receivers) {
        for (int from : those(senders)) {
            for (int to : those(receivers)) {
                simulation.network().cut(machine(from).address(), machine(to).address());
            }
        }
    }

    /** Starts a second process with a node's id, on another machine. */
    Node startElsewhere(int node) {
        NodeAddress address = new NodeAddress(id(node), "http://other:7400", "other:7401", "other:7402", "");
        Platform platform = simulation.machine(address.peer()).boot();
        return simulation.await(
                Async.call(platform.mainLoop(), () -> CompletableFuture.completedFuture(start(platform, address))));
    }

    private Node start(Platform platform, NodeAddress self) {
        Messenger messenger = new Messenger(platform, self, Release.UNNAMED);
        messenger.identify(Identity.founding(1, false, addresses));
        messenger.listen();
        ClusterClock clock = new ClusterClock(platform.clock());
        Peers peers = new Peers(platform, messenger, clock, NodeSettings.FAN_OUT);
        peers.setMembers(addresses);
        peers.start();
        Rpc rpc = new Rpc(platform, messenger, peers);
        rpc.serve(NAME, now -> now ? CompletableFuture.completedFuture(self.id()) : new CompletableFuture<>());
        rpc.serve(ZEROS, size -> CompletableFuture.completedFuture(new byte[Math.toIntExact(size)]));
        return new Node(peers, rpc, new Relay(platform, rpc, peers), clock, platform);
    }
}
