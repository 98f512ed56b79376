package io.surety.server;

import io.surety.api.MqttSessions;
import io.surety.cluster.sessions.SessionMachine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The real machines, with no replication. The clock stands still, so it is moved for a step that is told to wait. */
final class FakeSessions implements MqttSessions {
    final AtomicInteger commits = new AtomicInteger();
    final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    final Queue<Step> taken = new ConcurrentLinkedQueue<>();
    final Queue<Open> deferred = new ConcurrentLinkedQueue<>();
    volatile CompletableFuture<Void> beforeDeferring = CompletableFuture.completedFuture(null);
    volatile long maxBytes = 1 << 24;
    volatile Function<List<Step>, CompletableFuture<Void>> beforeCommit = _ -> CompletableFuture.completedFuture(null);
    volatile Function<List<Step>, CompletableFuture<Void>> beforeReply = _ -> CompletableFuture.completedFuture(null);
    private final Map<Integer, SessionMachine> machines = new HashMap<>();
    private final LongSupplier clockMs;
    private int groups = 1;
    private boolean placed;
    private long waitedMs;

    FakeSessions(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    /** For nodes that start afterwards. */
    synchronized void regroup(int count) {
        groups = count;
        machines.clear();
    }

    synchronized void tell(Setbacks setbacks) {
        for (int group = 0; group < groups; group++) {
            commit(group, List.of(setbacks));
        }
    }

    @Override
    public synchronized CompletableFuture<Integer> groups(boolean place) {
        placed = placed || place;
        return CompletableFuture.completedFuture(placed ? groups : 0);
    }

    @Override
    public CompletableFuture<List<Reply>> take(int group, List<Step> steps) {
        return beforeCommit
                .apply(steps)
                .thenApply(_ -> commit(group, steps))
                .thenCompose(given -> beforeReply.apply(steps).thenApply(_ -> given));
    }

    @Override
    public CompletableFuture<Void> defer(int group, List<Open> cleanStarts) {
        return beforeDeferring.thenRun(() -> deferred.addAll(cleanStarts));
    }

    private synchronized List<Reply> commit(int group, List<Step> steps) {
        List<Reply> given = machines.computeIfAbsent(group, _ -> new SessionMachine(group, groups))
                .apply(
                        commits.incrementAndGet(),
                        SessionMachine.command(clockMs.getAsLong() + waitedMs, maxBytes, steps));
        waitedMs += given.contains(Status.AGAIN) ? 200 : 0;
        replies.addAll(given);
        taken.addAll(steps);
        return given;
    }
}
