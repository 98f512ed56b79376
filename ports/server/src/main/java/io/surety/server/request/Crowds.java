package io.surety.server.request;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * While a stream's requests overlap, has them saved together on a tick, since each batch that leaves alone wakes several
 * threads on each replica. A lone sender that waits for each reply never waits here. Thread-safe. See journal/decisions/text-on-a-tick.md.
 */
public final class Crowds {
    /** A little over a leader's interval between entries, so that batches do not wait there again. */
    private static final long TICK_MS = 40;

    /** Requests that are answered quickly overlap only now and then. */
    private static final long CROWDED_FOR_NS = Duration.ofMillis(500).toNanos();

    /** So many rows are worth their batches. */
    private static final int FULL_ROWS = 1 << 15;

    private static final class Crowd {
        final List<CompletableFuture<Boolean>> turns = new ArrayList<>();
        int rows;
        int unanswered;
        long untilNs = System.nanoTime();
    }

    private final ScheduledExecutorService loop;
    private final Map<Long, Crowd> crowds = new HashMap<>();

    /** @param loop the {@link Merger}'s, so that no batch leaves before it has all of a tick's requests */
    public Crowds(ScheduledExecutorService loop) {
        this.loop = loop;
    }

    public <T> CompletableFuture<T> together(long streamId, int rows, Supplier<CompletableFuture<T>> save) {
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        CompletableFuture<T> saved = turn.thenCompose(_ -> save.get()).whenComplete((_, _) -> leave(streamId));
        if (!join(streamId, rows, turn)) {
            turn.complete(true);
        }
        return saved;
    }

    /** Returns whether the request must wait for its turn. */
    private synchronized boolean join(long streamId, int rows, CompletableFuture<Boolean> turn) {
        Crowd crowd = crowds.computeIfAbsent(streamId, _ -> new Crowd());
        long nowNs = System.nanoTime();
        if (crowd.unanswered++ > 0) {
            crowd.untilNs = nowNs + CROWDED_FOR_NS;
        } else if (nowNs - crowd.untilNs >= 0) {
            crowds.values().removeIf(other -> other.unanswered == 0 && nowNs - other.untilNs >= 0);
            return false;
        }
        if (crowd.turns.isEmpty()) {
            long waitMs = WallTicks.untilNextMs(TICK_MS);
            var _ = loop.schedule(() -> release(crowd), waitMs, TimeUnit.MILLISECONDS);
        }
        crowd.turns.add(turn);
        crowd.rows += rows;
        if (crowd.rows >= FULL_ROWS) {
            loop.execute(() -> release(crowd));
        }
        return true;
    }

    private synchronized void leave(long streamId) {
        Objects.requireNonNull(crowds.get(streamId)).unanswered--;
    }

    private void release(Crowd crowd) {
        List<CompletableFuture<Boolean>> turns;
        synchronized (this) {
            turns = List.copyOf(crowd.turns);
            crowd.turns.clear();
            crowd.rows = 0;
        }
        turns.forEach(turn -> turn.complete(true));
    }
}
