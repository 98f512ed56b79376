package io.surety.cluster.range;

import io.surety.cluster.services.RangeCalls;
import io.surety.operators.counts.BucketLoad;
import io.surety.operators.counts.ValueRange;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The counts that a range last merged and stored, from which its load is worked out when somebody asks. */
final class RecentSlides {
    private final NavigableMap<Long, Slide> bySlide = new TreeMap<>();

    private record Slide(List<byte[]> contributions, byte[] merged) {}

    void add(long slide, List<byte[]> contributions, byte[] merged) {
        bySlide.put(slide, new Slide(contributions, merged));
        bySlide.headMap(slide - RangeCalls.Load.SLIDES, true).clear();
    }

    List<RangeCalls.BucketCost> costs(long through, int slides) {
        long[] ns = new long[ValueRange.BUCKETS];
        bySlide.tailMap(through - slides, false)
                .values()
                .forEach(slide -> BucketLoad.addSlide(slide.contributions, slide.merged, ns));
        List<RangeCalls.BucketCost> used = new ArrayList<>();
        for (int bucket = 0; bucket < ns.length; bucket++) {
            if (ns[bucket] > 0) {
                used.add(new RangeCalls.BucketCost(bucket, ns[bucket]));
            }
        }
        return used;
    }
}
