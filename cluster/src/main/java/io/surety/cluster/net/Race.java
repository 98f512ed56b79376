package io.surety.cluster.net;

import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One question put to equivalent replicas in turn, until one answers or all have failed. */
final class Race<A> {
    private final Loop loop;
    private final List<String> replicas;
    private final long patienceMs;
    private final Function<String, CompletableFuture<A>> ask;
    private final CompletableFuture<Answer<A>> result = new CompletableFuture<>();
    private Loop.@Nullable Timer timer;
    private int asked;
    private int failed;

    Race(Loop loop, List<String> replicas, long patienceMs, Function<String, CompletableFuture<A>> ask) {
        this.loop = loop;
        this.replicas = replicas;
        this.patienceMs = patienceMs;
        this.ask = ask;
    }

    CompletableFuture<Answer<A>> result() {
        return result;
    }

    void askNext() {
        cancelTimer();
        if (replicas.isEmpty()) {
            result.completeExceptionally(SuretyException.unavailable("no replica is known"));
        }
        if (result.isDone() || asked == replicas.size()) {
            return;
        }
        String node = replicas.get(asked++);
        Async.when(
                loop,
                ask.apply(node),
                value -> {
                    cancelTimer();
                    result.complete(new Answer<>(node, value));
                },
                this::onRefusal);
        if (patienceMs == 0) {
            askNext();
        } else {
            timer = loop.schedule(patienceMs, this::askNext);
        }
    }

    private void onRefusal(SuretyException refusal) {
        if (++failed == replicas.size()) {
            result.completeExceptionally(refusal);
        }
        askNext();
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
