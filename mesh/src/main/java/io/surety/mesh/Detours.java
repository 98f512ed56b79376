package io.surety.mesh;

import io.surety.platform.Clock;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries calls round cut links. A node that still answers one of this node's neighbours is called through that one, so
 * whatever the majority holds stays within reach of all its members. Used on the main loop.
 */
final class Detours {
    private static final long FIRST_SEARCH_GAP_MS = 200;
    /** A node that is down costs its callers this seldom. */
    private static final long LAST_SEARCH_GAP_MS = 3_200;

    private static final Method<Boolean, Boolean> HELLO = new Method<>("detour.hello", Network.Lane.URGENT) {};
    private static final Method<Letter, Reply> URGENT = new Method<>("detour", Network.Lane.URGENT) {};
    private static final Method<Letter, Reply> BULK = new Method<>("detour.bulk", Network.Lane.BULK) {};

    /** An encoded request, for its receiver to pass on or to answer. */
    private record Letter(String to, String method, byte[] request) {}

    /** @param value null if the node in between has no link to the receiver either */
    private record Reply(byte @Nullable [] value) {}

    private static final class Way {
        @Nullable
        String through;

        long searchAtMs = Long.MIN_VALUE;
        int searches;
    }

    private final Loop loop;
    private final Clock clock;
    private final Rpc rpc;
    private final Peers peers;
    private final Map<String, Way> ways = new HashMap<>();

    Detours(Platform platform, Rpc rpc, Peers peers) {
        this.loop = platform.mainLoop();
        this.clock = platform.clock();
        this.rpc = rpc;
        this.peers = peers;
        rpc.serve(HELLO, CompletableFuture::completedFuture);
        rpc.serve(URGENT, letter -> receive(URGENT, letter));
        rpc.serve(BULK, letter -> receive(BULK, letter));
        peers.onUnreachable(ways::remove);
    }

    /** Null if no way is known to a node that does not answer this one. One is then looked for, so that no call waits. */
    <Q, A> @Nullable CompletableFuture<A> call(String node, Method<Q, A> method, Q request) {
        if (!peers.hasMajority() || !peers.mayAnswerOthers(node)) {
            return null;
        }
        Way way = ways.computeIfAbsent(node, _ -> new Way());
        String through = way.through;
        if (through == null || !peers.reachable(through)) {
            search(node, way);
            return null;
        }
        return Async.map(loop, send(through, node, method, request), reply -> {
            if (reply.value == null) {
                ways.remove(node, way);
                throw SuretyException.unavailable("node " + node + " is unreachable");
            }
            return method.reply().decode(reply.value);
        });
    }

    private void search(String node, Way way) {
        long nowMs = clock.monotonicMs();
        if (nowMs < way.searchAtMs) {
            return;
        }
        List<String> others = new ArrayList<>(peers.nearby());
        Collections.rotate(others, -way.searches * peers.fanOut());
        way.searchAtMs =
                nowMs + Math.min(LAST_SEARCH_GAP_MS, FIRST_SEARCH_GAP_MS << Math.min(way.searches++, Byte.SIZE));
        way.through = null;
        for (String other : others.subList(0, Math.min(others.size(), peers.fanOut()))) {
            Async.when(
                    loop,
                    send(other, node, HELLO, true),
                    reply -> {
                        if (reply.value != null && way.through == null) {
                            way.through = other;
                            way.searches = 0;
                        }
                    },
                    _ -> {});
        }
    }

    private <Q> CompletableFuture<Reply> send(String through, String node, Method<Q, ?> method, Q request) {
        return rpc.callDirectly(
                through,
                method.lane() == Network.Lane.BULK ? BULK : URGENT,
                new Letter(node, method.name(), method.request().encode(request)),
                false);
    }

    private CompletableFuture<Reply> receive(Method<Letter, Reply> carrier, Letter letter) {
        if (letter.to.equals(peers.self())) {
            return rpc.callHere(letter.method, letter.request).thenApply(Reply::new);
        }
        return Async.recover(
                loop,
                rpc.callDirectly(letter.to, carrier, letter, false),
                refusal -> peers.reachable(letter.to)
                        ? CompletableFuture.failedFuture(refusal)
                        : CompletableFuture.completedFuture(new Reply(null)));
    }
}
