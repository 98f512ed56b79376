package io.surety.operators.counts;

import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A disposable view of a {@link RangeWindow} at a later slide, for answers before the close. It corrects the buckets'
 * totals from section headers, and decodes pairs only for the bucket that a question falls in. Expiring slides are read
 * from the ring, so making one may throw {@link MissingSlidesException}.
 */
public final class WindowOverlay implements Ranks {
    private final RangeWindow window;

    private final long baseSlide;
    private final List<byte[]> entering = new ArrayList<>();
    private final List<byte[]> leaving = new ArrayList<>();
    private final @Nullable BucketTotals totals;
    private WindowTotal total;

    // What enters and leaves one bucket, with running totals for counts.
    private final Pairs added = new Pairs();
    private final Pairs removed = new Pairs();
    private int decodedBucket = -1;

    WindowOverlay(RangeWindow window, WindowedRing ring, long slide, List<Span.Item> open) {
        this.window = window;

        baseSlide = window.total().slide();
        if (slide < baseSlide) {
            throw new IllegalArgumentException("slide " + slide + " is before the window's, " + baseSlide);
        }
        total = window.total().at(slide);
        totals = window.keepsRanks() ? window.arrivedTree().copyOfTotals() : null;
        long expiredThrough = Math.min(ring.after(slide), ring.through(baseSlide));
        ring.require(ring.after(baseSlide), expiredThrough);
        long item = ring.log().nextItem(ring.after(baseSlide));
        for (; item <= expiredThrough; item = ring.log().nextItem(item)) {
            leaving.add(ring.counts(item));
            applyToTotals(new CountsReader(leaving.getLast()), -1);
        }
        for (Span.Item counts : open) {
            if (counts.slide() <= baseSlide || counts.slide() > slide) {
                throw new IllegalArgumentException(
                        "open slide " + counts.slide() + " is outside (" + baseSlide + ", " + slide + "]");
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

    @Override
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

    @Override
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
        if (window.total().slide() != baseSlide) {
            throw new IllegalStateException("the window has moved from slide " + baseSlide + " under its overlay");
        }
        if (bucket != decodedBucket) {
            decode(bucket);
        }
        long closed = window.arrivedTree().countInBucketAtMost(bucket, offset);
        return closed - removed.runningTotalAt(offset) + added.runningTotalAt(offset);
    }

    private void decode(int bucket) {
        decodedBucket = -1;
        PairCombiner combiner = new PairCombiner();
        for (byte[] counts : entering) {
            addSection(new CountsReader(counts), bucket, combiner);
        }
        drainRunningTotals(combiner, added);
        for (byte[] counts : leaving) {
            addSection(new CountsReader(counts), bucket, combiner);
        }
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
        into.accumulate();
    }
}
