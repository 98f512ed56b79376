package io.surety.dataflow;

import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedStore;
import io.surety.platform.Loop;
import io.surety.storage.Span;

/** The feed that an operator writes, and how far it has come. It outlives the operator. Used on the feed's loop. */
public final class Output implements Feed.Owner {
    private final Feed feed;
    private final Readers readers;
    private long position;
    private long end = Long.MAX_VALUE;

    /** The operators that read the feed on this node. */
    public interface Readers {
        Readers NONE = new Readers() {};

        /** They still want the slides after this one. */
        default long keepAfter() {
            return Long.MAX_VALUE;
        }

        default void wake() {}
    }

    /** Opens the feed, which holds the slides after {@code start}. */
    public Output(FeedStore feeds, FeedId id, Loop loop, long start, Readers readers) {
        this.feed = feeds.open(id, loop, this);
        this.readers = readers;
        this.position = start;
    }

    public Feed feed() {
        return feed;
    }

    /** The slide after which output is wanted. */
    public long position() {
        return position;
    }

    /** A partition that was split has no slides past its fence. */
    public void endAt(long slide) {
        end = slide;
    }

    public boolean isFinished() {
        return position >= end;
    }

    public void append(Span span) {
        position = span.through();
        feed.append(span);
        readers.wake();
    }

    /** Leaves the slides that two peers hold to be copied from them, which costs less, and whose input may be gone. */
    public void skipTo(long safe) {
        long before = position;
        position = feed.log().heldThrough(Math.max(position, safe));
        if (position > before) {
            feed.repair();
        }
    }

    @Override
    public long writtenThrough() {
        return Math.min(position, end);
    }

    @Override
    public long keepAfter() {
        return readers.keepAfter();
    }

    @Override
    public void repaired() {
        readers.wake();
    }
}
