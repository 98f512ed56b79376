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

/** One question put to equivalent replicas in turn, until one answers or each has refused. */
final class Race<A> {
    private static final long ASK_AGAIN_MS = 100;

    private final Loop loop;
    private final List<String> replicas;
    private final long patienceMs;
    private final Function<String, CompletableFuture<A>> call;
    private final CompletableFuture<Answer<A>> result = new CompletableFuture<>();
    private final Set<String> refused = new HashSet<>();
    private Loop.@Nullable Timer timer;
    private int asked;

    Race(Loop loop, List<String> replicas, long patienceMs, Function<String, CompletableFuture<A>> call) {
        this.loop = loop;
        this.replicas = replicas;
        this.patienceMs = patienceMs;
        this.call = call;
    }

    CompletableFuture<Answer<A>> result() {
        return result;
    }

    /** Asks so many at once. */
    void start(int first) {
        do {
            askNext();
        } while (asked < Math.min(first, replicas.size()) && !result.isDone());
    }

    private void askNext() {
        cancelTimer();
        if (replicas.isEmpty()) {
            result.completeExceptionally(SuretyException.unavailable("no replica is known"));
        }
        if (result.isDone() || asked == replicas.size()) {
            return;
        }
        ask(replicas.get(asked++));
        if (patienceMs == 0) {
            askNext();
        } else {
            timer = loop.schedule(patienceMs, this::askNext);
        }
    }

    private void ask(String node) {
        Async.when(
                loop,
                call.apply(node),
                value -> {
                    cancelTimer();
                    result.complete(new Answer<>(node, value));
                },
                refusal -> onRefusal(node, refusal));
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
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
