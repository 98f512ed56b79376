package io.surety.cluster.results;

import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.storage.Span;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A subscriber's place in one feed, with the little that it has read ahead. Used on the subscriber's loop. */
final class FeedCursor {
    static final long RETRY_DELAY_MS = 25;

    /** Where cursors read, and whom they tell when a read has ended, well or not. */
    record Source(Reader reader, Loop loop, Runnable onRead) {}

    /** Reads at least one slide past {@code after}, or fails. Throws if there is no use in trying. */
    interface Reader {
        CompletableFuture<Span> read(FeedId feed, long after, long patienceMs);
    }

    private final Source source;
    private final FeedId feed;
    private final Deque<Span.Item> items = new ArrayDeque<>();

    /** The patience of each read that is under way. A read for a slide that is now due need not wait for an earlier one. */
    private final Set<Long> reading = new HashSet<>();

    private long skippedThrough;
    private long through;
    private long heldBytes;
    private boolean hasRead;

    FeedCursor(Source source, FeedId feed, long after) {
        this.source = source;
        this.feed = feed;
        this.skippedThrough = after;
        this.through = after;
    }

    /** The last slide that has been read. */
    long through() {
        return through;
    }

    /** Whether any read has come back. Until one has, a reader of rows still lacks its base. */
    boolean hasRead() {
        return hasRead;
    }

    /** Passes over everything before a slide, read or not. If this has gone past it, a new cursor goes back. */
    FeedCursor at(long slide) {
        if (slide <= skippedThrough) {
            return new FeedCursor(source, feed, slide - 1);
        }
        skippedThrough = slide - 1;
        takeThrough(skippedThrough, _ -> {});
        through = Math.max(through, skippedThrough);
        return this;
    }

    /** The bytes that it has read ahead. */
    long heapBytes() {
        return heldBytes;
    }

    void takeThrough(long slide, Consumer<byte[]> consumer) {
        while (!items.isEmpty() && items.peek().slide() <= slide) {
            byte[] value = items.remove().value();
            heldBytes -= value.length;
            consumer.accept(value);
        }
    }

    Span.@Nullable Item peek() {
        return items.peek();
    }

    /** The first slide that may have an item. */
    long nextPossibleItem() {
        return items.isEmpty() ? through + 1 : items.peek().slide();
    }

    /** Says whether a slide has been read. If not, reads on. */
    boolean reaches(long slide, long patienceMs) {
        if (through < slide && !reading.contains(patienceMs)) {
            CompletableFuture<Span> read = source.reader.read(feed, through, patienceMs);
            reading.add(patienceMs);
            Runnable done = () -> {
                reading.remove(patienceMs);
                source.onRead.run();
            };
            Async.when(
                    source.loop,
                    read,
                    span -> {
                        if (span.through() > through) {
                            for (Span.Item item :
                                    span.slice(through, span.through()).items()) {
                                items.add(item);
                                heldBytes += item.value().length;
                            }
                            through = span.through();
                            hasRead = true;
                        }
                        done.run();
                    },
                    failure -> {
                        Async.expected(failure);
                        source.loop.schedule(RETRY_DELAY_MS, done);
                    });
        }
        return through >= slide;
    }
}
