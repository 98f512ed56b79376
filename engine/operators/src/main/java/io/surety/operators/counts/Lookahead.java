package io.surety.operators.counts;

import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link RangeWindow} differs from the one at a slide that is far ahead: what has expired by then, and what is known
 * of the open slides. It follows both as they move, so an overlay on top of it need only read the slides that are later still.
 */
public final class Lookahead {
    private static final long WORK_PER_STEP = 500_000;
    private static final long WORK_PER_SLIDE = 50;
    private static final int SLIDES_A_RUN = 8;

    /** With the records that its source keeps of it. */
    private static final int PART_OVERHEAD_BYTES = 160;

    private final RangeWindow window;
    private final WindowedRing ring;
    private final RangeWindow expired;
    private final @Nullable CountTree open;
    private final NavigableMap<Long, List<byte[]>> counted = new TreeMap<>();

    /** The runs of slides whose counts may have changed. */
    private final LongSortedSet doubtful = new LongAVLTreeSet();

    private WindowTotal openTotal = WindowTotal.empty(0);
    private long slide;
    private long partBytes;
    private long changes;

    Lookahead(RangeWindow window, WindowedRing ring, long slide) {
        this.window = window;
        this.ring = ring;
        this.slide = slide;
        expired = new RangeWindow(ring.log(), ring.origin(), ring.windowSeconds(), window.keepsRanks());
        open = window.keepsRanks() ? new CountTree() : null;
        review(ring.after(slide), slide);
    }

    public long slide() {
        return slide;
    }

    /** Grows whenever an overlay on top of it stops being valid. */
    public long changes() {
        return changes;
    }

    public long heapBytes() {
        return expired.heapBytes() + (open == null ? 0 : open.heapBytes()) + partBytes;
    }

    public void moveTo(long other) {
        review(other > slide ? Math.max(slide, ring.after(other)) : ring.after(other), other);
        slide = other;
        changes++;
    }

    /** Says that the counts of the open slides in (after, through] may have changed. */
    public void review(long after, long through) {
        long first = Math.max(after, window.counted().slide()) + 1;
        for (long run = Math.floorDiv(first, SLIDES_A_RUN); run * SLIDES_A_RUN <= through; run++) {
            doubtful.add(run);
        }
    }

    /** Whether it has caught up with its slide, the window and every review. The window must be at rest. */
    public boolean isReady() {
        return expired.holdsJust(expiredAfter(), expiredThrough()) && stray() == null && doubtful.isEmpty();
    }

    /**
     * Does a few milliseconds of work towards being ready. The window must be at rest.
     *
     * @param countsOf what is known of an open slide. Counts that have not changed must be the same arrays.
     * @throws MissingSlidesException if the ring lacks a slide that expires
     */
    public void advance(LongFunction<List<byte[]>> countsOf) {
        if (!expired.holdsJust(expiredAfter(), expiredThrough())) {
            changes++;
            var _ = expired.moveEdges(expiredAfter(), expiredThrough());
            return;
        }
        long work = 0;
        for (Long stray = stray(); stray != null && work < WORK_PER_STEP; stray = stray()) {
            work += replace(stray, List.of());
        }
        while (!doubtful.isEmpty() && work < WORK_PER_STEP) {
            long first = doubtful.firstLong() * SLIDES_A_RUN;
            doubtful.remove(doubtful.firstLong());
            for (long each = Math.max(first, openAfter() + 1); each < first + SLIDES_A_RUN && each <= slide; each++) {
                work += replace(each, countsOf.apply(each));
            }
            work += WORK_PER_SLIDE;
        }
    }

    /** A view of the window at this slide or a later one, given the open counts in between. It must be ready. */
    public WindowOverlay overlay(long later, List<Span.Item> between) {
        if (!isReady()) {
            throw new IllegalStateException("the lookahead to slide " + slide + " is not ready");
        }
        return new WindowOverlay(window, ring, this, later, between);
    }

    /** The open readings that it counts past a slide, failures included. */
    public long readingsAfter(long other) {
        return openTotal.count()
                + openTotal.failures()
                - partsThrough(other).stream().mapToLong(SlideCounts::readings).sum();
    }

    List<byte[]> partsThrough(long last) {
        return counted.headMap(last, true).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    WindowTotal applyTo(WindowTotal total) {
        return total.plus(expired.counted(), -1).plus(openTotal, 1);
    }

    void applyTo(BucketTotals totals) {
        totals.addAll(expired.tree().copyOfTotals(), -1);
        totals.addAll(openTree().copyOfTotals(), 1);
    }

    /** What it adds to the window's count, which may be less than nothing. */
    long countInBucketAtMost(int bucket, long offset) {
        return openTree().countInBucketAtMost(bucket, offset) - expired.tree().countInBucketAtMost(bucket, offset);
    }

    private CountTree openTree() {
        if (open == null) {
            throw new IllegalStateException("this window keeps no ranks");
        }
        return open;
    }

    private long expiredAfter() {
        return ring.after(window.total().slide());
    }

    private long expiredThrough() {
        return Math.clamp(
                ring.after(slide), expiredAfter(), ring.through(window.total().slide()));
    }

    private long openAfter() {
        return Math.max(window.total().slide(), ring.after(slide));
    }

    /** A slide that is counted, but has closed, expired or yet to come. */
    private @Nullable Long stray() {
        Map.Entry<Long, List<byte[]>> old = counted.floorEntry(openAfter());
        return old != null ? old.getKey() : counted.higherKey(slide);
    }

    private long replace(long openSlide, List<byte[]> parts) {
        List<byte[]> old = counted.getOrDefault(openSlide, List.of());
        long work = WORK_PER_SLIDE;
        // Arrays are equal only if they are the same.
        if (!old.equals(parts)) {
            changes++;
            for (byte[] part : old) {
                work += parts.contains(part) ? 0 : apply(part, -1);
            }
            for (byte[] part : parts) {
                work += old.contains(part) ? 0 : apply(part, 1);
            }
            counted.compute(openSlide, (_, _) -> parts.isEmpty() ? null : parts);
        }
        return work;
    }

    private long apply(byte[] part, int sign) {
        CountsReader counts = new CountsReader(part);
        openTotal = openTotal.plus(counts.header(), sign);
        partBytes += sign * (long) (PART_OVERHEAD_BYTES + part.length);
        return open == null ? WORK_PER_SLIDE : open.apply(counts, sign);
    }
}
