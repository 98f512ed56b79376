package io.surety.server.http;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.server.request.Failures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets only a few of a stream's large bodies be parsed and saved at a time, so that those are saved whole. Were all begun
 * at once, each would lose a batch at some partition, and be sent again. So fewer are begun while partitions push them back. One that waits until it risks being late is refused
 * unparsed. Thread-safe.
 */
final class LargeBodies {
    private static final long MOST_BYTES = 8 << 20;

    /** So that a few huge bodies do not shut out the rest. */
    private static final long MOST_BYTES_OF_ONE = MOST_BYTES / 4;

    /** Those that wait hold the budget that all streams' requests share. */
    private static final long MOST_WAITING_BYTES = 2 * MOST_BYTES;

    /** So about one in this many is parsed in vain, however much is offered. */
    private static final int SAVED_PER_PUSHED_BACK = 16;

    /** Senders that were all pushed back leave a line empty for a moment. */
    private static final long FORGOTTEN_AFTER_MS = 5_000;

    /** Starved nodes also time out and lose their leaders. A bad body or a plain failover fails sooner than this. */
    private static final long SLOW_FAILURE_MS = 1_000;

    private static final long LEAST_PATIENCE_MS = 1_000;
    private static final int LATENESS_PER_PATIENCE = 4;

    private record Waiting(long bytes, long deadlineMs, CompletableFuture<Boolean> turn) {}

    /** One stream's bodies. */
    private static final class Line {
        final Queue<Waiting> waiting = new ArrayDeque<>();
        final Queue<Waiting> refused = new ArrayDeque<>();
        long begunBytes;
        long usedAtMs;
        long windowBytes = MOST_BYTES;

        void end(Waiting body, @Nullable Throwable thrown, long tookMs) {
            begunBytes -= body.bytes;
            if (thrown == null) {
                windowBytes = Math.min(MOST_BYTES, windowBytes + body.bytes / SAVED_PER_PUSHED_BACK);
            } else if (Failures.isOverload(thrown) || tookMs >= SLOW_FAILURE_MS) {
                windowBytes = Math.clamp(windowBytes - body.bytes, 0, begunBytes);
            }
        }

        void join(Waiting body) {
            boolean fits = waiting.stream().mapToLong(Waiting::bytes).sum() + body.bytes <= MOST_WAITING_BYTES;
            (fits ? waiting : refused).add(body);
        }
    }

    private final LongSupplier monotonicMs;
    private final Map<Long, Line> lines = new HashMap<>();

    LargeBodies(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
    }

    /** Begins to save a body when its turn comes. {@code save} must only hand the work to another thread. */
    <T> CompletableFuture<T> inTurn(long streamId, long latenessMs, long bytes, Supplier<CompletableFuture<T>> save) {
        long patienceMs = Math.max(LEAST_PATIENCE_MS, latenessMs / LATENESS_PER_PATIENCE);
        Waiting body = new Waiting(
                Math.min(bytes, MOST_BYTES_OF_ONE), monotonicMs.getAsLong() + patienceMs, new CompletableFuture<>());
        CompletableFuture<T> saved = body.turn.thenCompose(_ -> {
            long begunAtMs = monotonicMs.getAsLong();
            return Failures.attempt(save)
                    .whenComplete((_, thrown) ->
                            change(streamId, line -> line.end(body, thrown, monotonicMs.getAsLong() - begunAtMs)));
        });
        change(streamId, line -> line.join(body));
        return saved;
    }

    /** Changes a stream's line, and then begins or refuses those at its head, outside the lock. */
    private void change(long streamId, Consumer<Line> change) {
        List<Runnable> calls = new ArrayList<>();
        synchronized (this) {
            long nowMs = monotonicMs.getAsLong();
            lines.values().removeIf(line -> line.begunBytes == 0 && nowMs - line.usedAtMs > FORGOTTEN_AFTER_MS);
            Line line = lines.computeIfAbsent(streamId, _ -> new Line());
            change.accept(line);
            for (Waiting next = line.waiting.peek(); next != null; next = line.waiting.peek()) {
                CompletableFuture<Boolean> turn = next.turn;
                if (nowMs > next.deadlineMs) {
                    line.refused.add(next);
                } else if (line.begunBytes == 0 || line.begunBytes + next.bytes <= line.windowBytes) {
                    line.begunBytes += next.bytes;
                    calls.add(() -> turn.complete(true));
                } else {
                    break;
                }
                line.waiting.remove();
            }
            line.refused.forEach(body -> calls.add(() -> body.turn.completeExceptionally(new SuretyException(
                    ErrorCode.OVERLOADED, "this stream gets more readings than it can save; send them again"))));
            line.refused.clear();
            line.usedAtMs = nowMs;
        }
        calls.forEach(Runnable::run);
    }
}
