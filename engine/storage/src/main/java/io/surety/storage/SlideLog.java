package io.surety.storage;

import io.surety.platform.Buffers;
import io.surety.platform.Disk;
import io.surety.platform.Loop;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.Coverage.Extent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Immutable per-slide values on disk, with checksums. It may have holes: spans can be added in any order, and data that
 * is found damaged becomes a hole, which a peer's copy can fill. Used from one loop.
 */
public final class SlideLog implements AutoCloseable {
    /** A value is checked, and so read, in parts of this size. */
    public static final int CHUNK_BYTES = Records.CHUNK_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(SlideLog.class);
    private static final int STEP_BYTES = 1 << 20;

    /** Fewer are not worth a new file. */
    private static final int EXPIRED_BYTES = 64 << 10;

    private final String directory;
    private final Segments segments;
    private final Loop loop;
    private final Coverage coverage = new Coverage();
    private long scrubbedThrough = Long.MIN_VALUE;
    /** Of the value that follows. */
    private int scrubbedBytes;

    private long losses;

    private SlideLog(String directory, Segments segments, Loop loop) {
        this.directory = directory;
        this.segments = segments;
        this.loop = loop;
        for (Segment segment : segments.newestFirst()) {
            long after = segment.index().after();
            for (long damaged : segment.index().damagedSlides()) {
                if (damaged > segment.through()) {
                    break;
                }
                coverage.fill(after, damaged - 1, segment);
                if (heldThrough(damaged - 1) < damaged) {
                    warnDamaged(segment, damaged);
                }
                after = damaged;
            }
            coverage.fill(after, segment.through(), segment);
        }
    }

    /** Opens or creates the log in a directory of its own. */
    public static SlideLog open(Disk disk, String directory, Loop loop) {
        return open(disk, directory, loop, SegmentLimits.DEFAULT);
    }

    /** With other file sizes, such as small ones that make a short test roll and trim. */
    public static SlideLog open(Disk disk, String directory, Loop loop, SegmentLimits limits) {
        return new SlideLog(directory, new Segments(disk, directory, loop, limits), loop);
    }

    /** Adds the parts of a span that the log lacks. They are readable at once, and durable after {@link #force}. */
    public void append(Span span) {
        requireWellFormed(span);
        for (long at = heldThrough(span.after()); at < span.through(); at = heldThrough(at)) {
            Segment segment = segments.append(span.slice(at, holeEnd(at)));
            coverage.fill(at, segment.index().through(), segment);
        }
    }

    /** Appends a span that overrules the log: if that holds other values for its slides, it is first cut back. */
    public void overrule(Span span) {
        if (!agreesWith(span)) {
            LOG.warn(
                    "{} holds slides after {} that the replicated log does not; dropping them",
                    directory,
                    span.after());
            cutAfter(span.after());
        }
        append(span);
    }

    private boolean agreesWith(Span span) {
        for (long at = holeEnd(span.after()); at < span.through(); at = holeEnd(at)) {
            try {
                Span held = read(at, span.through(), STEP_BYTES);
                if (!held.hasSameItems(span.slice(at, held.through()))) {
                    return false;
                }
                at = held.through();
            } catch (MissingSlidesException nowAHole) {
                at++;
            }
        }
        return true;
    }

    /** Forgets every slide past this one, for good after {@link #force}. Others can then take their place. */
    public void cutAfter(long slide) {
        if (holeEnd(slide) != Long.MAX_VALUE) {
            segments.cutAfter(slide);
            coverage.cutAfter(slide);
            losses++;
        }
    }

    /** The greatest slide T such that all of (after, T] is held; {@code after} if the next slide is not. */
    public long heldThrough(long after) {
        return coverage.heldThrough(after);
    }

    /** Where the hole that follows {@code after} ends: the least T >= after with T+1 held, or Long.MAX_VALUE. */
    public long holeEnd(long after) {
        return coverage.holeEnd(after);
    }

    /** The first held slide past {@code after} that has a value, or Long.MAX_VALUE. Reads no value. */
    public long nextItem(long after) {
        return coverage.nextItem(after);
    }

    /** The last held slide at or before {@code slide} that has a value, or Long.MIN_VALUE. Reads no value. */
    public long previousItem(long slide) {
        return coverage.previousItem(slide);
    }

    /**
     * Reads on from {@code after}, up to {@code through} or a hole, and stops early, at an item, once it has
     * {@code maxBytes}.
     *
     * @throws MissingSlidesException if the first slide is not held
     */
    public Span read(long after, long through, int maxBytes) {
        List<Span.Item> items = new ArrayList<>();
        long at = after;
        long budgetBytes = Math.max(1, maxBytes);
        while (at < through && budgetBytes > 0) {
            Extent extent = coverage.following(at);
            if (extent == null) {
                break;
            }
            SegmentIndex index = extent.segment().index();
            long stop = Math.min(through, extent.through());
            int first = index.countThrough(at);
            int end = first;
            for (int limit = index.countThrough(stop); end < limit && budgetBytes > 0; end++) {
                budgetBytes -= index.length(end);
            }
            int reached = extent.segment().readItems(first, end, items);
            if (reached < end) {
                discard(extent, index.slide(reached));
                at = index.slide(reached) - 1;
            } else {
                at = budgetBytes > 0 ? stop : index.slide(end - 1);
            }
        }
        if (at == after && after < through) {
            throw missing(after + 1);
        }
        return new Span(after, at, items);
    }

    /**
     * One slide's value, or null if the slide is empty.
     *
     * @throws MissingSlidesException if the slide is not held
     */
    public byte @Nullable [] get(long slide) {
        List<Span.Item> items = read(slide - 1, slide, 1).items();
        return items.isEmpty() ? null : items.getFirst().value();
    }

    /**
     * Up to {@code length} bytes of a slide's value: fewer at its end, and none if the slide is empty. Reads and checks
     * only the few kilobytes around them.
     *
     * @throws MissingSlidesException if the slide is not held
     */
    public byte[] getPart(long slide, int offset, int length) {
        ByteWriter chunks = Scratch.writer(buffers(), 0);
        getChunks(slide, offset, length, chunks);
        int from = Math.min(chunks.size(), offset % CHUNK_BYTES);
        return Arrays.copyOfRange(chunks.reserve(0), from, from + Math.min(length, chunks.size() - from));
    }

    /** Like {@link #getPart}, but replaces a buffer's bytes by the whole chunks around those. */
    public void getChunks(long slide, int offset, int length, ByteWriter into) {
        if (offset < 0 || length < 0) {
            throw new IllegalArgumentException("offset " + offset + " or length " + length + " is negative");
        }
        Extent extent = coverage.following(slide - 1);
        if (extent == null) {
            throw missing(slide);
        }
        SegmentIndex index = extent.segment().index();
        int item = index.countThrough(slide) - 1;
        if (item < 0 || index.slide(item) != slide || offset >= index.length(item)) {
            into.resize(0);
        } else if (!extent.segment()
                .readChunks(item, offset, offset + Math.min(length, index.length(item) - offset), into)) {
            discard(extent, slide);
            throw missing(slide);
        }
    }

    /** A hint that a slide's value will soon be read. */
    public void readAhead(long slide) {
        Extent extent = coverage.following(slide - 1);
        int item = extent == null ? -1 : extent.segment().index().countThrough(slide) - 1;
        if (extent != null && item >= 0) {
            extent.segment().readAhead(item);
        }
    }

    /** Makes everything held so far durable, even what was found on opening. Completes on the log's loop. */
    public CompletableFuture<Void> force() {
        CompletableFuture<Void> forced = new CompletableFuture<>();
        loop.when(segments.force(), forced::complete, forced::completeExceptionally);
        return forced;
    }

    /** Frees the files that hold only slides up to {@code slide}. */
    public void dropThrough(long slide) {
        coverage.remove(segments.dropThrough(slide));
    }

    /** The same, and adds no more to a file that has many such slides, which would keep them until it was full. */
    public void dropSoonThrough(long slide) {
        dropThrough(slide);
        segments.endExpiring(slide, EXPIRED_BYTES);
    }

    /** Checks about {@code maxBytes} more of the files, round and round, so that damage is found while peers have a copy. */
    public void scrub(int maxBytes) {
        long budgetBytes = maxBytes;
        while (budgetBytes > 0) {
            long slide = nextItem(scrubbedThrough);
            // The value that was begun may have been dropped since.
            scrubbedBytes = slide == scrubbedThrough + 1 ? scrubbedBytes : 0;
            if (slide == Long.MAX_VALUE) {
                scrubbedThrough = Long.MIN_VALUE;
                return;
            }
            try {
                budgetBytes -= scrubFrom(slide, (int) Math.min(budgetBytes, STEP_BYTES));
            } catch (MissingSlidesException nowAHole) {
                scrubbedThrough = slide;
                scrubbedBytes = 0;
            }
        }
    }

    /** Returns how many bytes it has checked. A large value takes several turns. */
    private long scrubFrom(long slide, int maxBytes) {
        long leftBytes = valueBytes(slide - 1, slide) - scrubbedBytes;
        if (scrubbedBytes > 0 || leftBytes > Math.max(maxBytes, CHUNK_BYTES)) {
            int length = Math.max(maxBytes, CHUNK_BYTES);
            getChunks(slide, scrubbedBytes, length, Scratch.writer(buffers(), 0));
            scrubbedThrough = length < leftBytes ? slide - 1 : slide;
            scrubbedBytes = length < leftBytes ? scrubbedBytes + length : 0;
            return Math.clamp(leftBytes, 0, length);
        }
        Span span = read(slide - 1, Long.MAX_VALUE, maxBytes);
        scrubbedThrough = span.through();
        return span.items().stream().mapToLong(item -> item.value().length).sum();
    }

    /** How often it has been cut or found damaged. What takes the place of such slides must be forced anew. */
    public long losses() {
        return losses;
    }

    /** Those of its loop. */
    public Buffers buffers() {
        return loop.buffers();
    }

    /** The size of the held values in (after, through]. Reads none of them. */
    public long valueBytes(long after, long through) {
        long bytes = 0;
        for (long slide = nextItem(after); slide <= through; slide = nextItem(slide)) {
            Extent extent = coverage.following(slide - 1);
            if (extent != null) {
                SegmentIndex index = extent.segment().index();
                bytes += index.length(index.countThrough(slide) - 1);
            }
        }
        return bytes;
    }

    long indexBytes() {
        return segments.indexBytes();
    }

    public long diskBytes() {
        return segments.diskBytes();
    }

    /** The paths of the files of a log that is not open, by their numbers. One that is deleted leaves a hole. */
    public static SortedMap<Long, String> filesIn(Disk disk, String directory) {
        return Segments.pathsIn(disk, directory);
    }

    @Override
    public void close() {
        segments.close();
    }

    private void discard(Extent extent, long slide) {
        warnDamaged(extent.segment(), slide);
        segments.markDamaged(extent.segment(), slide);
        coverage.punch(extent, slide);
        losses++;
    }

    private static void warnDamaged(Segment segment, long slide) {
        LOG.warn("Slide {} in {} is damaged, and is treated as missing", slide, segment.path());
    }

    private MissingSlidesException missing(long slide) {
        return new MissingSlidesException(directory + " does not hold slide " + slide);
    }

    private static void requireWellFormed(Span span) {
        long previous = span.after();
        for (Span.Item item : span.items()) {
            if (item.slide() <= previous || item.value().length > Records.MAX_VALUE_BYTES) {
                throw new IllegalArgumentException("slide " + item.slide() + " is out of order, or over 1 GiB");
            }
            previous = item.slide();
        }
        if (previous > span.through()) {
            throw new IllegalArgumentException("slide " + previous + " is past the span's end, " + span.through());
        }
    }
}
