package io.surety.cluster.gateway;

import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;

/** Which streams each node has declared devices of. Used on the main loop. */
final class PeersDevices {
    record Declaration(String node, long streamId) {}

    private static final Method<Declaration, Boolean> DECLARE =
            new Method<>("gateway.devices", Network.Lane.URGENT, Codec.json(Declaration.class), Codec.BOOLEAN);

    private final Links links;
    private final Map<String, Set<Long>> streamsByNode = new TreeMap<>();

    PeersDevices(Links links, LongConsumer lostDevicesOf) {
        this.links = links;
        links.rpc()
                .serve(
                        DECLARE,
                        said -> java.util.concurrent.CompletableFuture.completedFuture(streamsByNode
                                .computeIfAbsent(said.node, _ -> new TreeSet<>())
                                .add(said.streamId)));
        links.peers().onUnreachable(node -> {
            streamsByNode.getOrDefault(node, Set.of()).forEach(lostDevicesOf::accept);
            streamsByNode.remove(node);
        });
    }

    void declareTo(String node, long streamId) {
        var _ = links.rpc().call(node, DECLARE, new Declaration(links.self(), streamId));
    }
}
