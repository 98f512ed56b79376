package io.surety.platform;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs tasks one at a time, in order. Any thread may add one. A task that throws halts the node. */
public interface Loop extends Executor {
    /** A scheduled task. */
    interface Timer {
        void cancel();
    }

    Timer schedule(long delayMs, Runnable task);

    /** Called on this loop. */
    Buffers buffers();

    /** How long ago its thread last finished a task, or Long.MAX_VALUE if that is not known. Safe on any loop. */
    default long sinceLastTaskMs() {
        return Long.MAX_VALUE;
    }

    /** This loop, but with each task handed to a runner. */
    default Loop wrapping(Consumer<Runnable> runner) {
        Loop inner = this;
        return new Loop() {
            @Override
            public void execute(Runnable task) {
                inner.execute(() -> runner.accept(task));
            }

            @Override
            public Timer schedule(long delayMs, Runnable task) {
                return inner.schedule(delayMs, () -> runner.accept(task));
            }

            @Override
            public Buffers buffers() {
                return inner.buffers();
            }

            @Override
            public long sinceLastTaskMs() {
                return inner.sinceLastTaskMs();
            }
        };
    }

    /** Continues on this loop. Unlike a future's own callbacks, these cannot swallow an exception. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback only hands over to the loop.
    default <T extends @Nullable Object> void when(
            CompletableFuture<T> future, Consumer<? super T> onValue, Consumer<Throwable> onFailure) {
        // whenComplete would make a stack trace for each failure: a quarter of an overloaded loop's work.
        future.handle((value, failure) -> {
            execute(() -> {
                if (failure == null) {
                    onValue.accept(value);
                } else if (failure instanceof CompletionException && failure.getCause() != null) {
                    onFailure.accept(failure.getCause());
                } else {
                    onFailure.accept(failure);
                }
            });
            return true;
        });
    }

    /** For work that must not fail, such as forcing a file: a failure halts the node. */
    default <T extends @Nullable Object> void when(CompletableFuture<T> future, Consumer<? super T> onValue) {
        when(future, onValue, failure -> {
            throw new IllegalStateException(failure.getMessage(), failure);
        });
    }
}
