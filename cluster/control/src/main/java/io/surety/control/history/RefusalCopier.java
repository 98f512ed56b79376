package io.surety.control.history;

import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Has neighbours store this node's counts of refusals, so that they outlive its disk. Used on the main loop. */
final class RefusalCopier {
    private static final Method<NodeRun.Copy, Boolean> STORE =
            new Method<>("refusals.copy", Network.Lane.URGENT, NodeRun.Copy.CODEC, Codec.BOOLEAN);

    /** The first to have it is enough, so one that has just died delays no answer. */
    private static final int NEIGHBOURS = 2;

    private final Links links;
    private final Loop loop;
    private final Supplier<NodeRun.Ended> counts;
    private @Nullable CompletableFuture<Boolean> next;
    private boolean sending;

    RefusalCopier(Links links, RefusalFile file, Supplier<NodeRun.Ended> counts) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.counts = counts;
        links.rpc().serve(STORE, file::keep);
    }

    /** Completes once another disk has all that has been counted so far, or has had its chance. It never fails. */
    CompletableFuture<Boolean> copy() {
        if (next == null) {
            next = new CompletableFuture<>();
            CompletableFuture<Boolean> waiting = next;
            loop.schedule(RefusalFile.PATIENCE_MS, () -> waiting.complete(false));
        }
        CompletableFuture<Boolean> copied = next;
        send();
        return copied;
    }

    private void send() {
        CompletableFuture<Boolean> waiting = next;
        if (sending || waiting == null) {
            return;
        }
        next = null;
        sending = true;
        NodeRun.Copy copy = new NodeRun.Copy(links.self(), counts.get());
        List<String> neighbours = links.peers().nearby().stream()
                .filter(node -> !node.equals(links.self()) && links.peers().reachable(node))
                .limit(NEIGHBOURS)
                .toList();
        for (String node : neighbours) {
            Async.when(
                    loop,
                    links.rpc().call(node, STORE, copy),
                    stored -> {
                        if (stored) {
                            waiting.complete(true);
                        }
                    },
                    Async::expected);
        }
        loop.when(waiting, _ -> {
            sending = false;
            send();
        });
    }
}
