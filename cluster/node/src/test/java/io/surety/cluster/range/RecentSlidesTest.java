package io.surety.cluster.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.services.RangeCalls;
import io.surety.operators.counts.BucketLoad;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.ValueRange;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentSlidesTest {
    @Test
    void ofALargeSlideOnlyTheCostsAreKept() {
        RecentSlides recent = new RecentSlides();
        long[] ns = new long[ValueRange.BUCKETS];

        WeakReference<byte[]> counts = addLargeSlide(recent, ns);
        System.gc();

        assertThat(counts.refersTo(null)).isTrue();
        assertThat(recent.costs(1, 1).stream().mapToLong(RangeCalls.BucketCost::ns))
                .containsExactlyElementsOf(
                        Arrays.stream(ns).filter(cost -> cost > 0).boxed().toList());
    }

    private static WeakReference<byte[]> addLargeSlide(RecentSlides recent, long[] ns) {
        long[] values = LongStream.range(0, 100_000).map(value -> value * 1_000).toArray();
        byte[] counts = SlideCounts.ofSorted(values, values.length, 0);
        BucketLoad.addSlide(List.of(counts), counts, ns);
        recent.add(1, List.of(counts), counts);
        return new WeakReference<>(counts);
    }
}
