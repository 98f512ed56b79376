package io.surety.cluster.partition;

import io.surety.dataflow.feed.Feed;
import io.surety.mesh.Async;
import io.surety.mesh.Waiters;
import io.surety.platform.Loop;
import io.surety.storage.Span;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The changes at a partition's last base slide. There the feed holds every row, which takes long to write and to send,
 * so those who have all that came before are answered from these.
 */
final class BasePreview {
    private final Loop loop;
    private final Waiters waiters;
    private Span changes = Span.empty(Long.MIN_VALUE, Long.MIN_VALUE);

    BasePreview(Loop loop) {
        this.loop = loop;
        this.waiters = new Waiters(loop);
    }

    void offer(Span newest) {
        if (newest.through() > changes.through()) {
            changes = newest;
            waiters.wake();
        }
    }

    /** Answers someone whose next result is a base slide: from its changes, unless the feed is quicker. */
    <T> CompletableFuture<T> answer(
            long after, Function<Span, T> fromChanges, Supplier<CompletableFuture<T>> fromFeed) {
        CompletableFuture<T> early = waiters.await(
                Feed.WAIT_MS,
                "a base slide",
                () -> changes.after() <= after && after < changes.through()
                        ? fromChanges.apply(changes.slice(after, changes.through()))
                        : null);
        if (early.isDone()) {
            return early;
        }
        CompletableFuture<T> answer = fromFeed.get();
        loop.when(early, answer::complete, Async::expected);
        return answer;
    }
}
