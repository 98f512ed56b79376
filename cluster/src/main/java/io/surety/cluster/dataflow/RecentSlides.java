package io.surety.cluster.dataflow;

import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.ValueRange;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The counts that a range last merged and stored, from which its load is worked out when somebody asks. */
final class RecentSlides {
    private final NavigableMap<Long, List<byte[]>> bySlide = new TreeMap<>();

    void add(long slide, List<byte[]> contributions, byte[] merged) {
        List<byte[]> all = new ArrayList<>(contributions);
        all.add(merged);
        bySlide.put(slide, all);
        bySlide.headMap(slide - RangeCalls.Load.SLIDES, true).clear();
    }

    List<RangeCalls.BucketPairs> pairs(long through) {
        long[] pairs = new long[ValueRange.BUCKETS];
        bySlide.tailMap(through - RangeCalls.Load.SLIDES, false)
                .values()
                .forEach(slide -> slide.forEach(counts -> SlideCounts.addPairsByBucket(counts, pairs)));
        List<RangeCalls.BucketPairs> used = new ArrayList<>();
        for (int bucket = 0; bucket < pairs.length; bucket++) {
            if (pairs[bucket] > 0) {
                used.add(new RangeCalls.BucketPairs(bucket, pairs[bucket]));
            }
        }
        return used;
    }
}
