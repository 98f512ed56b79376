package io.surety.cluster.gateway;

import io.surety.api.NodeAddress;
import io.surety.api.OtherServers;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Identity;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Carries questions between the nodes' servers. */
public final class ServerQuestions implements OtherServers {
    private static final Method<byte[], byte[]> ASK =
            new Method<>("server.ask", Network.Lane.BULK, Codec.BYTES, Codec.BYTES);
    private static final long PATIENCE_MS = 2_000;

    private final Platform platform;
    private volatile List<String> members = List.of();
    private int removed;
    private volatile long lastDepartureMs = Long.MIN_VALUE;
    private volatile @Nullable UnaryOperator<byte[]> answers;
    private volatile @Nullable Links links;

    public ServerQuestions(Platform platform) {
        this.platform = platform;
    }

    /** Called on the main loop. */
    public void follow(Identity identity) {
        // One may also have come and gone while this node was cut off.
        if (identity.removed().size() > removed) {
            removed = identity.removed().size();
            lastDepartureMs = nowMs();
        }
        members = identity.nodes().stream().map(NodeAddress::id).sorted().toList();
    }

    public void answerBy(UnaryOperator<byte[]> server) {
        answers = server;
    }

    /** Called on the main loop. */
    public void open(Links opened) {
        links = opened;
        opened.rpc().serve(ASK, question -> {
            UnaryOperator<byte[]> server = answers;
            return server == null
                    ? Async.unavailable("node " + opened.self() + " is starting")
                    : CompletableFuture.completedFuture(server.apply(question));
        });
    }

    @Override
    public CompletableFuture<List<byte[]>> askAll(byte[] question) {
        return Async.call(platform.mainLoop(), () -> {
            Links known = links;
            if (known == null) {
                return Async.unavailable("this node belongs to no cluster yet");
            }
            List<String> others =
                    members.stream().filter(node -> !node.equals(known.self())).toList();
            if (!others.stream().allMatch(known.peers()::reachable)) {
                return Async.unavailable("a node does not answer");
            }
            return Async.within(
                    platform.mainLoop(),
                    PATIENCE_MS,
                    "the other nodes",
                    Async.all(
                            platform.mainLoop(),
                            others.stream()
                                    .map(node -> known.rpc().call(node, ASK, question))
                                    .toList()));
        });
    }

    @Override
    public Rank rank() {
        Links known = links;
        List<String> all = members;
        int index = known == null ? -1 : Collections.binarySearch(all, known.self());
        return index < 0 ? Rank.ALONE : new Rank(index, all.size());
    }

    @Override
    public long lastDepartureMs() {
        return lastDepartureMs;
    }

    @Override
    public long nowMs() {
        return platform.clock().monotonicMs();
    }
}
