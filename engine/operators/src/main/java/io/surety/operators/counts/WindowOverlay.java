package io.surety.operators.counts;

import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A disposable view of a {@link RangeWindow} at a later slide, for answers before the close. It corrects the buckets'
 * totals from section headers, and decodes pairs only for the bucket that a question falls in. Expiring slides are read
 * from the ring, so any call may throw {@link MissingSlidesException}.
 */
public final class WindowOverlay {
    private final RangeWindow window;
    private final WindowedRing ring;
    private final long baseSlide;
    private final @Nullable Lookahead ahead;
    private final long aheadChanges;
    private final List<byte[]> entering = new ArrayList<>();
    private final LongArrayList leaving = new LongArrayList();
    private final List<byte[]> leavingOpen;
    private final @Nullable BucketTotals totals;
    private WindowTotal total;

    // What enters and leaves one bucket, with running totals for counts.
    private final Pairs added = new Pairs();
    private final Pairs removed = new Pairs();
    private int decodedBucket = -1;

    /** With a lookahead, it starts from the window at that one's slide. */
    WindowOverlay(RangeWindow window, WindowedRing ring, @Nullable Lookahead ahead, long slide, List<Span.Item> open) {
        this.window = window;
        this.ring = ring;
        baseSlide = window.total().slide();
        this.ahead = ahead;
        aheadChanges = ahead == null ? 0 : ahead.changes();
        long from = ahead == null ? baseSlide : ahead.slide();
        if (slide < from || from < baseSlide) {
            throw new IllegalArgumentException(
                    "slides " + baseSlide + ", " + from + " and " + slide + " are not in order");
        }
        total = window.total().at(slide);
        totals = window.keepsRanks() ? window.arrivedTree().copyOfTotals() : null;
        if (ahead != null) {
            total = ahead.applyTo(total);
            if (totals != null) {
                ahead.applyTo(totals);
            }
        }
        leavingOpen = ahead == null ? List.of() : ahead.partsThrough(ring.after(slide));
        leavingOpen.forEach(counts -> applyToTotals(new CountsReader(counts), -1));
        long expiredThrough = Math.min(ring.after(slide), ring.through(baseSlide));
        ring.require(ring.after(from), expiredThrough);
        long item = ring.log().nextItem(ring.after(from));
        for (; item <= expiredThrough; item = ring.log().nextItem(item)) {
            leaving.add(item);
        }
        for (int i = 0; i < leaving.size(); i++) {
            applyToTotals(ring.counts(leaving.getLong(i)), -1);
        }
        for (Span.Item counts : open) {
            if (counts.slide() <= from || counts.slide() > slide) {
                throw new IllegalArgumentException(
                        "open slide " + counts.slide() + " is outside (" + from + ", " + slide + "]");
            }
            if (counts.slide() > ring.after(slide)) {
                entering.add(counts.value());
                applyToTotals(new CountsReader(counts.value()), 1);
            }
        }
    }

    private void applyToTotals(CountsReader counts, int sign) {
        total = total.plus(counts.header(), sign);
        for (; totals != null && counts.hasSection(); counts.advance()) {
            totals.add(counts.bucket(), sign * counts.readings());
        }
    }

    public WindowTotal total() {
        return total;
    }

    /** The value at a rank, from 1, within this range. */
    public long valueAtRank(long rank) {
        int bucket = buckets().bucketAtRank(rank);
        long rankInBucket = rank - buckets().below(bucket);
        long low = 0;
        long high = Buckets.highest(bucket) - Buckets.lowest(bucket);
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (countInBucketAtMost(bucket, middle) >= rankInBucket) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return Buckets.lowest(bucket) + low;
    }

    /** The readings in this range that are at most {@code value}. */
    public long countAtMost(long value) {
        int bucket = Buckets.of(value);
        if (value == Buckets.highest(bucket)) {
            return buckets().below(bucket + 1);
        }
        return buckets().below(bucket) + countInBucketAtMost(bucket, value - Buckets.lowest(bucket));
    }

    private BucketTotals buckets() {
        if (totals == null) {
            throw new IllegalStateException("this window keeps no ranks");
        }
        return totals;
    }

    private long countInBucketAtMost(int bucket, long offset) {
        if (window.total().slide() != baseSlide || (ahead != null && ahead.changes() != aheadChanges)) {
            throw new IllegalStateException("the window has moved from slide " + baseSlide + " under its overlay");
        }
        if (bucket != decodedBucket) {
            decode(bucket);
        }
        long closed = window.arrivedTree().countInBucketAtMost(bucket, offset);
        long far = ahead == null ? 0 : ahead.countInBucketAtMost(bucket, offset);
        return closed + far - runningTotal(removed, offset) + runningTotal(added, offset);
    }

    private void decode(int bucket) {
        decodedBucket = -1;
        PairCombiner combiner = new PairCombiner();
        for (byte[] counts : entering) {
            addSection(new CountsReader(counts), bucket, combiner);
        }
        drainRunningTotals(combiner, added);
        for (int i = 0; i < leaving.size(); i++) {
            addSection(ring.counts(leaving.getLong(i)), bucket, combiner);
        }
        leavingOpen.forEach(counts -> addSection(new CountsReader(counts), bucket, combiner));
        drainRunningTotals(combiner, removed);
        decodedBucket = bucket;
    }

    private static void addSection(CountsReader counts, int bucket, PairCombiner combiner) {
        counts.advanceTo(bucket);
        if (counts.bucket() == bucket) {
            combiner.add(counts);
        }
    }

    private static void drainRunningTotals(PairCombiner combiner, Pairs into) {
        combiner.drainTo(into);
        for (int i = 1; i < into.size; i++) {
            into.counts[i] += into.counts[i - 1];
        }
    }

    private static long runningTotal(Pairs pairs, long offset) {
        int above = pairs.firstAbove(offset, 0, pairs.size);
        return above == 0 ? 0 : pairs.counts[above - 1];
    }
}
