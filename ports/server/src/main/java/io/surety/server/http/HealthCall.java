package io.surety.server.http;

import io.surety.api.Gateway;
import io.surety.protocol.SuretyException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells anyone whether this node serves, and nothing else. Callers share an answer, so strangers cannot load the controller. */
final class HealthCall {
    private static final long REUSE_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final Reply SERVING = Reply.ok(Map.of("serving", true));
    private static final Reply NOT_SERVING =
            Reply.error(SuretyException.unavailable("this node is not serving; /v1/status says why"));

    private final Gateway gateway;
    private @Nullable CompletableFuture<Reply> answer;
    private long askedNs;

    HealthCall(Gateway gateway) {
        this.gateway = gateway;
    }

    synchronized CompletableFuture<Reply> get() {
        long nowNs = System.nanoTime();
        if (answer == null || (answer.isDone() && nowNs - askedNs >= REUSE_NS)) {
            askedNs = nowNs;
            answer = gateway.status()
                    .thenApply(status -> status.healthy() ? SERVING : NOT_SERVING)
                    .exceptionally(_ -> NOT_SERVING);
        }
        return answer;
    }
}
