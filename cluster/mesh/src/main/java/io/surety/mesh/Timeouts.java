package io.surety.mesh;

import io.surety.platform.Clock;
import io.surety.protocol.SuretyException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Fails the calls that take too long. Hardly any does, so a timer for each would cost far more than a sweep. Used on the main loop. */
final class Timeouts {
    private static final class Watched {
        final String node;
        final long untilMs;

        /** Null once it is complete, so that its reply does not stay on the heap. */
        volatile @Nullable CompletableFuture<?> call;

        Watched(String node, long untilMs, CompletableFuture<?> call) {
            this.node = node;
            this.untilMs = untilMs;
            this.call = call;
        }
    }

    private final Clock clock;
    private final Queue<Watched> calls = new ArrayDeque<>();

    Timeouts(Clock clock) {
        this.clock = clock;
    }

    <A> CompletableFuture<A> watch(String node, CompletableFuture<A> call) {
        Watched watched = new Watched(node, clock.monotonicMs() + Rpc.TIMEOUT_MS, call);
        calls.add(watched);
        Async.always(call, () -> watched.call = null);
        return call;
    }

    void sweep() {
        calls.removeIf(watched -> watched.call == null);
        while (!calls.isEmpty() && calls.element().untilMs <= clock.monotonicMs()) {
            Watched overdue = calls.remove();
            CompletableFuture<?> call = overdue.call;
            if (call != null) {
                call.completeExceptionally(SuretyException.unavailable("timed out waiting for " + overdue.node));
            }
        }
    }
}
