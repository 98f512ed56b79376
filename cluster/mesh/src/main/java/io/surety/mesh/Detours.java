package io.surety.mesh;

import io.surety.platform.Loop;
import io.surety.platform.Network;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Calls a node through another, when cut links keep this one from it. Used on the main loop. */
final class Detours {
    /** The node is more often down than cut off, and then every try is wasted. */
    private static final int TRIES_PER_CALL = 3;

    private static final Codec<Errand> ERRAND = new Codec<>(
            (out, errand) -> out.putString(errand.node).putString(errand.method).putBytes(errand.request),
            in -> new Errand(in.getString(), in.getString(), in.getBytes()));

    /** The reply is the node's, or none if the one in between cannot reach it either. */
    private static final Method<Errand, List<byte[]>> URGENT =
            new Method<>("detour", Network.Lane.URGENT, ERRAND, Codec.BYTES.list());

    private static final Method<Errand, List<byte[]>> BULK =
            new Method<>("detour.bulk", Network.Lane.BULK, ERRAND, Codec.BYTES.list());

    private record Errand(String node, String method, byte[] request) {}

    private final Loop loop;
    private final Rpc rpc;
    private final Peers peers;
    /** By node, the last one that got a call through to it. */
    private final Map<String, String> ways = new HashMap<>();

    private int searches;

    Detours(Loop loop, Rpc rpc, Peers peers) {
        this.loop = loop;
        this.rpc = rpc;
        this.peers = peers;
        rpc.serve(URGENT, errand -> passOn(errand, Network.Lane.URGENT));
        rpc.serve(BULK, errand -> passOn(errand, Network.Lane.BULK));
    }

    <Q, A> CompletableFuture<A> call(String node, Method<Q, A> method, Q request) {
        List<String> between = new ArrayList<>(peers.nearby());
        // It may have begun to answer since the direct call failed.
        between.remove(node);
        String known = ways.get(node);
        Collections.rotate(between, known != null && between.contains(known) ? -between.indexOf(known) : searches++);
        return Async.map(
                loop,
                tryEach(
                        between.subList(0, Math.min(TRIES_PER_CALL, between.size())),
                        method.lane() == Network.Lane.BULK ? BULK : URGENT,
                        new Errand(node, method.name(), method.request().encode(request))),
                method.reply()::decode);
    }

    private CompletableFuture<byte[]> tryEach(
            List<String> between, Method<Errand, List<byte[]>> carrier, Errand errand) {
        if (between.isEmpty()) {
            return Async.unavailable("node " + errand.node + " is unreachable");
        }
        return Async.then(loop, rpc.call(between.getFirst(), carrier, errand), reply -> {
            if (reply.isEmpty()) {
                ways.remove(errand.node, between.getFirst());
                return tryEach(between.subList(1, between.size()), carrier, errand);
            }
            ways.put(errand.node, between.getFirst());
            return CompletableFuture.completedFuture(reply.getFirst());
        });
    }

    private CompletableFuture<List<byte[]>> passOn(Errand errand, Network.Lane lane) {
        if (!peers.reachable(errand.node)) {
            return CompletableFuture.completedFuture(List.of());
        }
        return rpc.call(errand.node, new Method<>(errand.method, lane, Codec.AS_IT_IS, Codec.AS_IT_IS), errand.request)
                .thenApply(List::of);
    }
}
