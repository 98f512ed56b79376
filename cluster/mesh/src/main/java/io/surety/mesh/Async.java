package io.surety.mesh;

import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import io.surety.storage.MissingSlidesException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chains futures across loops. A {@link SuretyException} becomes the reply; any other exception halts the node. */
public final class Async {
    private static final long RETRY_DELAY_MS = 25;

    private Async() {}

    /** Runs a step on a loop. */
    public static <T> CompletableFuture<T> call(Loop loop, Supplier<CompletableFuture<T>> step) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> run(step, result));
        return result;
    }

    /** Ends a chain, on a loop. Unlike {@link Loop#when}, it cannot take a defect for a refusal. */
    public static <T extends @Nullable Object> void when(
            Loop loop, CompletableFuture<T> future, Consumer<? super T> onValue, Consumer<SuretyException> onRefusal) {
        loop.when(future, onValue, failure -> onRefusal.accept(expected(failure)));
    }

    /** Runs a step on a loop once {@code first} has succeeded. */
    public static <T extends @Nullable Object, U extends @Nullable Object> CompletableFuture<U> then(
            Loop loop, CompletableFuture<T> first, Function<T, CompletableFuture<U>> step) {
        CompletableFuture<U> result = new CompletableFuture<>();
        when(loop, first, value -> run(() -> step.apply(value), result), result::completeExceptionally);
        return result;
    }

    /** Like {@link #then}, for a step that finishes at once. */
    public static <T extends @Nullable Object, U> CompletableFuture<U> map(
            Loop loop, CompletableFuture<T> first, Function<T, U> step) {
        return then(loop, first, value -> CompletableFuture.completedFuture(step.apply(value)));
    }

    /** Runs a step on a loop if {@code first} is refused. */
    public static <T> CompletableFuture<T> recover(
            Loop loop, CompletableFuture<T> first, Function<SuretyException, CompletableFuture<T>> step) {
        CompletableFuture<T> result = new CompletableFuture<>();
        when(loop, first, result::complete, refusal -> run(() -> step.apply(refusal), result));
        return result;
    }

    /** The values in order, or the first failure as soon as it happens. */
    public static <T> CompletableFuture<List<T>> all(Loop loop, List<CompletableFuture<T>> parts) {
        CompletableFuture<List<T>> result = new CompletableFuture<>();
        int[] left = {parts.size()};
        for (CompletableFuture<T> part : parts) {
            when(
                    loop,
                    part,
                    _ -> {
                        if (--left[0] == 0) {
                            result.complete(parts.stream()
                                    .map(CompletableFuture::resultNow)
                                    .toList());
                        }
                    },
                    result::completeExceptionally);
        }
        if (parts.isEmpty()) {
            result.complete(List.of());
        }
        return result;
    }

    /** Succeeds as soon as so many have, and fails as soon as too few are left. */
    @SuppressWarnings("FutureReturnValueIgnored") // The outcomes go to the result.
    public static <T> CompletableFuture<Boolean> atLeast(int needed, List<CompletableFuture<T>> parts) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        AtomicInteger successes = new AtomicInteger();
        AtomicInteger failures = new AtomicInteger();
        for (CompletableFuture<T> part : parts) {
            part.whenComplete((_, failure) -> {
                if (failure == null && successes.incrementAndGet() == needed) {
                    result.complete(true);
                } else if (failure != null && failures.incrementAndGet() > parts.size() - needed) {
                    result.completeExceptionally(unwrap(failure));
                }
            });
        }
        return result;
    }

    /** Completes on a loop after a delay. */
    public static CompletableFuture<Boolean> delay(Loop loop, long delayMs) {
        return after(loop, delayMs, true);
    }

    /** Gives a value on a loop after a delay. */
    public static <T> CompletableFuture<T> after(Loop loop, long delayMs, T value) {
        CompletableFuture<T> elapsed = new CompletableFuture<>();
        loop.schedule(delayMs, () -> elapsed.complete(value));
        return elapsed;
    }

    /** Fails the future as unavailable unless it completes in time. */
    public static <T extends @Nullable Object> CompletableFuture<T> within(
            Loop loop, long timeoutMs, String what, CompletableFuture<T> future) {
        if (!future.isDone()) {
            Loop.Timer timer = loop.schedule(
                    timeoutMs,
                    () -> future.completeExceptionally(SuretyException.unavailable("timed out waiting for " + what)));
            always(future, timer::cancel);
        }
        return future;
    }

    /** Replaces a refusal with a value. A defect is passed on, to halt whichever loop takes the result. */
    public static <T> CompletableFuture<T> orElse(CompletableFuture<T> future, T fallback) {
        return future.exceptionally(failure -> {
            expected(failure);
            return fallback;
        });
    }

    /** Repeats an attempt until it succeeds, and hands over its value on the loop, unless that is no longer wanted. */
    public static <T> void insist(
            Loop loop, BooleanSupplier wanted, Supplier<CompletableFuture<T>> attempt, Consumer<T> onValue) {
        if (wanted.getAsBoolean()) {
            when(
                    loop,
                    attempt.get(),
                    value -> {
                        if (wanted.getAsBoolean()) {
                            onValue.accept(value);
                        }
                    },
                    _ -> loop.schedule(RETRY_DELAY_MS, () -> insist(loop, wanted, attempt, onValue)));
        }
    }

    /** The failure as one that callers are told about. Anything else is a defect, and is thrown. */
    public static SuretyException expected(Throwable failure) {
        Throwable cause = unwrap(failure);
        if (cause instanceof SuretyException expected) {
            return expected;
        }
        throw new IllegalStateException("unexpected failure: " + cause, cause);
    }

    public static <T extends @Nullable Object> CompletableFuture<T> unavailable(String detail) {
        return CompletableFuture.failedFuture(SuretyException.unavailable(detail));
    }

    private static Throwable unwrap(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    static void always(CompletableFuture<?> future, Runnable action) {
        var _ = future.handle((_, _) -> {
            action.run();
            return true;
        });
    }

    /** Runs a step here and now, and gives its outcome to the result. */
    @SuppressWarnings("FutureReturnValueIgnored") // The outcome goes to the result.
    public static <T extends @Nullable Object> void run(
            Supplier<CompletableFuture<T>> step, CompletableFuture<T> result) {
        attempt(
                result,
                () -> step.get()
                        .handle((value, failure) -> failure == null
                                ? result.complete(value)
                                : result.completeExceptionally(unwrap(failure))));
    }

    /** Runs a step, and fails the result if it throws a refusal. Any other exception is a defect, and halts the loop. */
    static void attempt(CompletableFuture<?> result, Runnable step) {
        try {
            step.run();
        } catch (SuretyException refusal) {
            result.completeExceptionally(refusal);
        } catch (MissingSlidesException hole) {
            result.completeExceptionally(SuretyException.unavailable(String.valueOf(hole.getMessage())));
        }
    }
}
