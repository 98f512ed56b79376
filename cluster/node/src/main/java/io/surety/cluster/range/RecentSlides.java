package io.surety.cluster.range;

import io.surety.cluster.services.RangeCalls;
import io.surety.operators.counts.BucketLoad;
import io.surety.operators.counts.ValueRange;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The counts that a range last merged and stored, from which its load is worked out when somebody asks. */
final class RecentSlides {
    /** No budget is charged for these, so larger counts are let go, and only their costs are kept. */
    private static final int MAX_KEPT_BYTES = 16 << 10;

    /** Each adds a slide's costs to an array of buckets. */
    private final NavigableMap<Long, Consumer<long[]>> bySlide = new TreeMap<>();

    void add(long slide, List<byte[]> contributions, byte[] merged) {
        Consumer<long[]> costs = ns -> BucketLoad.addSlide(contributions, merged, ns);
        bySlide.put(slide, merged.length > MAX_KEPT_BYTES ? workedOut(costs) : costs);
        bySlide.headMap(slide - RangeCalls.Load.SLIDES, true).clear();
    }

    List<RangeCalls.BucketCost> costs(long through, int slides) {
        long[] ns = new long[ValueRange.BUCKETS];
        bySlide.tailMap(through - slides, false).values().forEach(slide -> slide.accept(ns));
        return usedOf(ns);
    }

    private static Consumer<long[]> workedOut(Consumer<long[]> costs) {
        long[] own = new long[ValueRange.BUCKETS];
        costs.accept(own);
        List<RangeCalls.BucketCost> used = usedOf(own);
        return ns -> used.forEach(cost -> ns[cost.bucket()] += cost.ns());
    }

    private static List<RangeCalls.BucketCost> usedOf(long[] ns) {
        List<RangeCalls.BucketCost> used = new ArrayList<>();
        for (int bucket = 0; bucket < ns.length; bucket++) {
            if (ns[bucket] > 0) {
                used.add(new RangeCalls.BucketCost(bucket, ns[bucket]));
            }
        }
        return used;
    }
}
