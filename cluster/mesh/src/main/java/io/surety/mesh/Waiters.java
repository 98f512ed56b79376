package io.surety.mesh;

import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Requests that wait on one loop for something to happen. Each fails after a while, which bounds their number. */
public final class Waiters {
    private final Loop loop;
    private List<BooleanSupplier> waiting = new ArrayList<>();

    public Waiters(Loop loop) {
        this.loop = loop;
    }

    /** Completes with the first answer that is not null, trying now and at every {@link #wake}. */
    public <T> CompletableFuture<T> await(long timeoutMs, String what, Supplier<@Nullable T> answer) {
        CompletableFuture<T> result = new CompletableFuture<>();
        BooleanSupplier attempt = () -> tryAnswer(answer, result);
        if (!attempt.getAsBoolean()) {
            waiting.add(attempt);
            // Only a request that was not answered needs a step of its own.
            var _ = Async.within(loop, timeoutMs, what, result).exceptionally(_ -> {
                loop.execute(() -> waiting.remove(attempt));
                return null;
            });
        }
        return result;
    }

    public void wake() {
        List<BooleanSupplier> woken = waiting;
        waiting = new ArrayList<>();
        for (BooleanSupplier attempt : woken) {
            if (!attempt.getAsBoolean()) {
                waiting.add(attempt);
            }
        }
    }

    private static <T> boolean tryAnswer(Supplier<@Nullable T> answer, CompletableFuture<T> result) {
        Async.attempt(result, () -> {
            T value = result.isDone() ? null : answer.get();
            if (value != null) {
                result.complete(value);
            }
        });
        return result.isDone();
    }
}
