package io.surety.mesh;

import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One question put to equivalent replicas in turn, until one answers or each has refused. Used on the main loop. */
final class Race<A> {
    private static final long ASK_AGAIN_MS = 100;

    private final Loop loop;
    private final List<String> replicas;
    private final long patienceMs;
    private final Function<String, CompletableFuture<A>> call;
    private final CompletableFuture<Answer<A>> result;
    private final Set<String> refused = new HashSet<>();
    private volatile Loop.@Nullable Timer timer;
    private int asked;

    /** @param result completed on whichever loop has the answer, which spares one on this node a turn of the main loop */
    Race(
            Loop loop,
            List<String> replicas,
            long patienceMs,
            Function<String, CompletableFuture<A>> call,
            CompletableFuture<Answer<A>> result) {
        this.result = result;
        this.loop = loop;
        this.replicas = replicas;
        this.patienceMs = patienceMs;
        this.call = call;
    }

    /** Asks so many at once, even if one of them has the answer at hand. With no patience, that is all of them. */
    void start(int first) {
        if (replicas.isEmpty()) {
            result.completeExceptionally(SuretyException.unavailable("no replica is known"));
        }
        while (asked < replicas.size() && (asked < Math.max(1, first) || patienceMs == 0)) {
            ask(replicas.get(asked++));
        }
        awaitAnswer();
    }

    private void askNext() {
        cancelTimer();
        if (!result.isDone() && asked < replicas.size()) {
            ask(replicas.get(asked++));
            awaitAnswer();
        }
    }

    private void awaitAnswer() {
        if (!result.isDone() && asked < replicas.size()) {
            timer = loop.schedule(patienceMs, this::askNext);
        }
    }

    private void ask(String node) {
        var _ = call.apply(node).handle((value, failure) -> {
            if (failure == null) {
                cancelTimer();
                result.complete(new Answer<>(node, value));
            } else if (!result.isDone() || !(failure instanceof SuretyException)) {
                loop.execute(() -> onRefusal(node, Async.expected(failure)));
            }
            return node;
        });
    }

    private void onRefusal(String node, SuretyException refusal) {
        if (refused.add(node)) {
            askNext();
        }
        if (refused.containsAll(replicas)) {
            result.completeExceptionally(refusal);
        } else if (!result.isDone() && refusal.code() == ErrorCode.UNAVAILABLE) {
            // It may have the answer soon, and the one that is awaited may answer pings with its disk hung.
            loop.schedule(ASK_AGAIN_MS, () -> {
                if (!result.isDone()) {
                    ask(node);
                }
            });
        }
    }

    private void cancelTimer() {
        Loop.Timer running = timer;
        if (running != null) {
            running.cancel();
        }
    }
}
