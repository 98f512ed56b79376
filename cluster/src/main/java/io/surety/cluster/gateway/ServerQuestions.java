package io.surety.cluster.gateway;

import io.surety.cluster.api.NodeAddress;
import io.surety.cluster.api.OtherServers;
import io.surety.cluster.net.Async;
import io.surety.cluster.net.Codec;
import io.surety.cluster.net.Links;
import io.surety.cluster.net.Method;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Carries questions between the nodes' servers. */
public final class ServerQuestions implements OtherServers {
    private static final Method<byte[], byte[]> ASK =
            new Method<>("server.ask", Network.Lane.BULK, Codec.BYTES, Codec.BYTES);
    private static final long PATIENCE_MS = 2_000;

    private final Platform platform;
    private final Supplier<List<NodeAddress>> members;
    private volatile @Nullable UnaryOperator<byte[]> answers;
    private @Nullable Links links;

    /** @param members called on the main loop, once this node is one */
    public ServerQuestions(Platform platform, Supplier<List<NodeAddress>> members) {
        this.platform = platform;
        this.members = members;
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
            List<String> others = members.get().stream()
                    .map(NodeAddress::id)
                    .filter(node -> !node.equals(known.self()))
                    .toList();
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
    public long nowMs() {
        return platform.clock().monotonicMs();
    }
}
