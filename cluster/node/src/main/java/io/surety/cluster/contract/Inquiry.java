package io.surety.cluster.contract;

import io.surety.platform.Loop;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A question about the oldest undecided result. It is put again, one at a time, and the best answer is kept. */
final class Inquiry<T> {
    private final Loop loop;
    private final Alarm alarm;
    private final Comparator<T> bestFirst;
    private long windowEnd = Long.MIN_VALUE;
    private @Nullable T best;
    private boolean asking;
    private long againAtMs;

    Inquiry(Loop loop, Alarm alarm, Comparator<T> bestFirst) {
        this.loop = loop;
        this.alarm = alarm;
        this.bestFirst = bestFirst;
    }

    @Nullable
    T bestFor(long result) {
        return result == windowEnd ? best : null;
    }

    /** Asks, unless a question is out or it is too soon. Either way the root is woken when there is more to do. */
    void pursue(long result, long notBeforeMs, long retryMs, Supplier<CompletableFuture<Optional<T>>> question) {
        if (result != windowEnd) {
            windowEnd = result;
            best = null;
            againAtMs = Long.MIN_VALUE;
        }
        if (asking || !alarm.hasCome(Math.max(againAtMs, notBeforeMs))) {
            return;
        }
        asking = true;
        loop.when(question.get(), answer -> {
            asking = false;
            if (result == windowEnd) {
                againAtMs = alarm.nowMs() + retryMs;
                answer.filter(found -> best == null || bestFirst.compare(found, best) <= 0)
                        .ifPresent(found -> best = found);
            }
            alarm.ring();
        });
    }
}
