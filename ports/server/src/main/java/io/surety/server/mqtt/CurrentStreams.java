package io.surety.server.mqtt;

import io.surety.api.Gateway;
import io.surety.server.request.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells messages when the node knows of every change that was answered before they came. One check runs at a time, and
 * those that come meanwhile share the next, so a flood costs the node's main loop little. Thread-safe.
 */
final class CurrentStreams {
    private final Gateway gateway;
    private List<Consumer<@Nullable Throwable>> waiting = new ArrayList<>();
    private boolean checking;

    CurrentStreams(Gateway gateway) {
        this.gateway = gateway;
    }

    /** Callers are told in the order of their calls, with the failure if there was one. They must not block. */
    void check(Consumer<@Nullable Throwable> caller) {
        synchronized (this) {
            waiting.add(caller);
            if (checking) {
                return;
            }
            checking = true;
        }
        checkForThoseWaiting();
    }

    private void checkForThoseWaiting() {
        for (var callers = takeWaiting(); !callers.isEmpty(); callers = takeWaiting()) {
            var sharing = callers;
            CompletableFuture<Void> told = Failures.attempt(gateway::updateStreams)
                    .whenComplete((_, thrown) -> sharing.forEach(caller -> caller.accept(thrown)));
            if (!told.isDone()) {
                var _ = told.whenComplete((_, _) -> checkForThoseWaiting());
                return;
            }
        }
    }

    private synchronized List<Consumer<@Nullable Throwable>> takeWaiting() {
        var callers = waiting;
        waiting = new ArrayList<>();
        checking = !callers.isEmpty();
        return callers;
    }
}
