package io.surety.server.request;

import io.surety.api.Gateway;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Lets requests that come close together share a question for their stream's route, which costs the node's main loop more
 * than a small request's rows do. Each is asked after its requests came, so it shows every change that was answered by then.
 * Thread-safe.
 */
public final class Routes {
    /** About a commit, so a sender that waits for each reply is not held up. */
    private static final long INTERVAL_NS = Duration.ofMillis(2).toNanos();

    private final Gateway gateway;
    private final ScheduledExecutorService timer;
    private final Map<String, CompletableFuture<Merger.Target>> unasked = new HashMap<>();
    private long nextNs = System.nanoTime();

    public Routes(Gateway gateway, ScheduledExecutorService timer) {
        this.gateway = gateway;
        this.timer = timer;
    }

    public synchronized CompletableFuture<Merger.Target> of(String stream) {
        long waitNs = nextNs - System.nanoTime();
        return waitNs <= 0 && !unasked.containsKey(stream)
                ? ask(stream)
                : unasked.computeIfAbsent(stream, _ -> askAfter(waitNs, stream));
    }

    private CompletableFuture<Merger.Target> askAfter(long waitNs, String stream) {
        CompletableFuture<String> due = new CompletableFuture<>();
        CompletableFuture<Merger.Target> answer = due.thenCompose(this::ask);
        var _ = timer.schedule(() -> due.complete(stream), waitNs, TimeUnit.NANOSECONDS);
        return answer;
    }

    private synchronized CompletableFuture<Merger.Target> ask(String stream) {
        unasked.remove(stream);
        nextNs = System.nanoTime() + INTERVAL_NS;
        return Failures.attempt(() -> gateway.route(stream)).thenApply(Merger.Target::new);
    }
}
