package io.surety.cluster.gateway;

import io.surety.api.Webhooks.Turn;
import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.WebhookEntry;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a webhook's standby how far its sender has got. The controller takes seconds to find a sender lost, and a committed
 * cursor is seconds old. Used on the main loop. See journal/decisions/a-standby-by-default.md.
 */
public final class WebhookProgress {
    private static final Method<Long, Long> OWED_FROM =
            new Method<>("webhook.owed", Network.Lane.URGENT, Codec.LONG, Codec.LONG);

    /** It asks twice, since the first wait may have passed in a pause of its own. */
    private static final long PATIENCE_MS = 120;

    private final NodeServices services;
    private final Loop loop;
    private final Map<Long, Long> owedFromById = new HashMap<>();

    public WebhookProgress(NodeServices services) {
        this.services = services;
        this.loop = services.links().platform().mainLoop();
        services.links().rpc().serve(OWED_FROM, id -> {
            services.links().peers().requireMajority();
            return CompletableFuture.completedFuture(owedFromById.getOrDefault(id, Long.MIN_VALUE));
        });
    }

    void note(long id, long owedFrom) {
        owedFromById.put(id, owedFrom);
        owedFromById
                .keySet()
                .removeIf(known -> services.control().state().webhooks().stream()
                        .noneMatch(entry -> entry.duty().id() == known));
    }

    CompletableFuture<Turn> turnFor(long id, long windowEnd) {
        ControlState state = services.control().state();
        WebhookEntry entry = state.webhooks().stream()
                .filter(each -> each.duty().id() == id)
                .findFirst()
                .orElse(null);
        if (entry == null) {
            return CompletableFuture.completedFuture(Turn.WAIT);
        }
        if (entry.duty().cursor().owedFrom() > windowEnd) {
            return CompletableFuture.completedFuture(Turn.SKIP);
        }
        String sender = entry.sender(state.map(), state.attendance());
        if (sender.equals(services.links().self())) {
            return CompletableFuture.completedFuture(Turn.SEND);
        }
        CompletableFuture<Long> owedFrom = Async.recover(loop, ask(sender, id), _ -> ask(sender, id));
        return Async.orElse(owedFrom.thenApply(from -> from > windowEnd ? Turn.SKIP : Turn.WAIT), Turn.SEND);
    }

    private CompletableFuture<Long> ask(String sender, long id) {
        return Async.within(
                loop, PATIENCE_MS, "node " + sender, services.links().rpc().call(sender, OWED_FROM, id));
    }
}
