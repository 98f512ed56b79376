package io.surety.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.cluster.api.NodeAddress;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.platform.sim.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RpcTest {
    private static final Method<Long, byte[]> ZEROS = new Method<>("zeros", Network.Lane.BULK, Codec.LONG, Codec.BYTES);

    private final Simulation simulation = new Simulation(1);
    private final List<NodeAddress> nodes = Stream.of("a", "b")
            .map(id -> new NodeAddress(id, "http://" + id + ":7400", id + ":7401", id + ":7402", ""))
            .toList();

    @Test
    void aReplyThatIsTooLargeIsRefusedAndHaltsNobody() {
        Rpc caller = start(nodes.getFirst());
        start(nodes.getLast());
        simulation.runFor(500);

        assertThatThrownBy(() -> simulation.await(caller.call("b", ZEROS, (long) Network.MAX_MESSAGE_BYTES)))
                .hasMessageContaining("too large to send");
        assertThat(simulation.await(caller.call("b", ZEROS, 3L))).hasSize(3);
        simulation.requireNoHalt();
    }

    private Rpc start(NodeAddress self) {
        Platform platform = simulation.machine(self.peer()).boot();
        return simulation.await(Async.call(platform.mainLoop(), () -> {
            Messenger messenger = new Messenger(platform.network(), self);
            messenger.identify(Identity.founding(1, false, nodes));
            messenger.listen();
            Peers peers = new Peers(platform, messenger, new ClusterClock(platform.clock()), 1);
            peers.setMembers(nodes);
            peers.start();
            Rpc rpc = new Rpc(platform, messenger, peers);
            rpc.serve(ZEROS, size -> CompletableFuture.completedFuture(new byte[Math.toIntExact(size)]));
            return CompletableFuture.completedFuture(rpc);
        }));
    }
}
