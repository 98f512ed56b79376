package io.surety.cluster.gateway;

import io.surety.cluster.feed.FeedId;
import io.surety.cluster.feed.FeedReader;
import io.surety.storage.Span;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A subscriber's place in one feed, with the little that it has read ahead. */
final class FeedCursor {
    private final FeedId feed;
    private final Deque<Span.Item> items = new ArrayDeque<>();
    private long through;

    FeedCursor(FeedId feed, long after) {
        this.feed = feed;
        this.through = after;
    }

    /** The last slide that has been read. */
    long through() {
        return through;
    }

    /** Passes over everything up to a slide, read or not. */
    void skipThrough(long slide) {
        takeThrough(slide, _ -> {});
        through = Math.max(through, slide);
    }

    void takeThrough(long slide, Consumer<byte[]> consumer) {
        while (!items.isEmpty() && items.peek().slide() <= slide) {
            consumer.accept(items.remove().value());
        }
    }

    Span.@Nullable Item peek() {
        return items.peek();
    }

    /** The first slide that may have an item. */
    long nextPossibleItem() {
        return items.isEmpty() ? through + 1 : items.peek().slide();
    }

    /** Reads on, and completes with the step that takes in what was read, to be run on the subscriber's loop. */
    CompletableFuture<Runnable> fetch(FeedReader reader, long limit, long patienceMs) {
        return reader.read(feed, through, limit, patienceMs).thenApply(span -> () -> {
            items.addAll(span.items());
            through = span.through();
        });
    }
}
