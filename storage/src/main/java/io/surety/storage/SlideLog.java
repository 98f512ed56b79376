package io.surety.storage;

import io.surety.platform.Disk;
import io.surety.platform.Loop;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Immutable per-slide values on disk, with checksums. It may have holes: spans can be added in any order, and data that
 * is found damaged becomes a hole, which a peer's copy can fill. Used from one loop.
 */
public final class SlideLog implements AutoCloseable {
    /** Opens or creates the log in a directory of its own. */
    public static SlideLog open(Disk disk, String directory, Loop loop) {
        throw new UnsupportedOperationException();
    }

    /** Adds the parts of a span that the log lacks. They are readable at once, and durable after {@link #force}. */
    public void append(Span span) {
        throw new UnsupportedOperationException();
    }

    /** The greatest slide T such that all of (after, T] is held; {@code after} if the next slide is not. */
    public long heldThrough(long after) {
        throw new UnsupportedOperationException();
    }

    /** Where the hole that follows {@code after} ends: the least T >= after with T+1 held, or Long.MAX_VALUE. */
    public long holeEnd(long after) {
        throw new UnsupportedOperationException();
    }

    /** The first held slide past {@code after} that has a value, or Long.MAX_VALUE. Reads no file. */
    public long nextItem(long after) {
        throw new UnsupportedOperationException();
    }

    /** The last held slide at or before {@code slide} that has a value, or Long.MIN_VALUE. Reads no file. */
    public long previousItem(long slide) {
        throw new UnsupportedOperationException();
    }

    /**
     * Reads on from {@code after}, up to {@code through} or a hole, and stops early, at an item, once it has
     * {@code maxBytes}.
     *
     * @throws MissingSlidesException if the first slide is not held
     */
    public Span read(long after, long through, int maxBytes) {
        throw new UnsupportedOperationException();
    }

    /**
     * One slide's value, or null if the slide is empty.
     *
     * @throws MissingSlidesException if the slide is not held
     */
    public byte @Nullable [] get(long slide) {
        throw new UnsupportedOperationException();
    }

    /** Up to {@code length} bytes of a slide's value. Reads and checks only the few kilobytes around them. */
    public byte[] getPart(long slide, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    /** Makes everything appended so far durable. Completes on the log's loop. */
    public CompletableFuture<Void> force() {
        throw new UnsupportedOperationException();
    }

    /** Frees the files that hold only slides up to {@code slide}. */
    public void dropThrough(long slide) {
        throw new UnsupportedOperationException();
    }

    /** Checks about {@code maxBytes} more of the files, round and round, so that damage is found while peers have a copy. */
    public void scrub(int maxBytes) {
        throw new UnsupportedOperationException();
    }

    public long diskBytes() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
        throw new UnsupportedOperationException();
    }
}
