package io.surety.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * The dead letters that Connect itself has begun, of records on which a converter or transform threw. It never asks whether
 * they were written, and a later record's offset would pass them. The producer's buffer bounds their number.
 */
final class ConnectsLetters {
    private final ArrayDeque<Future<?>> unwritten = new ArrayDeque<>();

    void add(Future<?> letter) {
        unwritten.add(letter);
    }

    /** Whether all are written in time. One that failed stays, so that no offset is committed again. */
    boolean await(Duration patience) {
        try {
            return awaitOrFail(patience);
        } catch (ExecutionException _) {
            return false;
        }
    }

    void throwAnyFailure() {
        try {
            var _ = awaitOrFail(Duration.ZERO);
        } catch (ExecutionException e) {
            throw new ConnectException(
                    "cannot write a record that a converter or transform refused to the dead-letter topic",
                    e.getCause());
        }
    }

    private boolean awaitOrFail(Duration patience) throws ExecutionException {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        try {
            while (!unwritten.isEmpty()) {
                unwritten.element().get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
                unwritten.remove();
            }
        } catch (TimeoutException _) {
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return unwritten.isEmpty();
    }
}
