package io.surety.stages.results;

import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.platform.Timings;
import io.surety.storage.Span;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A subscriber's place in one feed, with the little that it has read ahead. Used on the subscriber's loop. */
final class FeedCursor {

    /** Where cursors read, and whom they tell when a read has ended, well or not. */
    record Source(Reader reader, Loop loop, Runnable onRead) {}

    /** What a read is for. */
    enum Need {
        /** Slides that may not exist yet, and that nobody waits for. */
        NEXT,
        /** Slides that some replica is known to hold. */
        KNOWN,
        /** The same for a cursor's first read, which may skip to anything that serves for the wanted slide. */
        FIRST
    }

    /** Reads at least one slide past {@code after}, or fails. Throws if there is no use in trying. */
    interface Reader {
        CompletableFuture<Span> read(FeedId feed, long after, long wanted, Need need);
    }

    private final Source source;
    private final FeedId feed;
    private final Deque<Span.Item> items = new ArrayDeque<>();

    /** Of the reads that are under way. A read for a slide that is now due need not wait for an earlier one. */
    private final Set<Need> reading = EnumSet.noneOf(Need.class);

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
    boolean reaches(long slide, Need need) {
        if (through < slide && !reading.contains(need)) {
            CompletableFuture<Span> read = source.reader.read(feed, through, slide, need);
            reading.add(need);
            Runnable done = () -> {
                reading.remove(need);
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
                        source.loop.schedule(Timings.RETRY_MS, done);
                    });
        }
        return through >= slide;
    }
}
