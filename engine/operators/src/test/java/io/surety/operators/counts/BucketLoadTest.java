package io.surety.operators.counts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BucketLoadTest {
    @Test
    void aSplitCoversEveryBucketAndIsWithinOneBucketOfEven() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            long[] ns = new long[ValueRange.BUCKETS];
            int spread = 1 + random.nextInt(ns.length);
            for (int left = random.nextInt(1 << random.nextInt(12)); left > 0; left--) {
                int bucket = random.nextInt(spread);
                ns[seed % 2 == 0 ? bucket : ns.length - 1 - bucket] += random.nextLong(1L << random.nextInt(20));
            }
            int count = 1 + random.nextInt(16);
            BucketLoad load = new BucketLoad(ns);
            List<ValueRange> ranges = load.split(count);
            assertThat(ranges).as("seed %d", seed).hasSize(count);
            int next = 0;
            for (ValueRange range : ranges) {
                assertThat(range.fromBucket()).as("seed %d", seed).isEqualTo(next);
                next = range.toBucket();
            }
            assertThat(next).as("seed %d", seed).isEqualTo(ValueRange.BUCKETS);
            assertThat(load.busiest(ranges))
                    .as("seed %d", seed)
                    .isLessThanOrEqualTo(Arrays.stream(ns).sum() / count
                            + Arrays.stream(ns).max().orElseThrow());
        }
    }

    @Test
    void aHotBucketHasARangeToItselfAndTheRestIsSharedEvenly() {
        long[] ns = new long[ValueRange.BUCKETS];
        Arrays.fill(ns, 2_000, 2_301, 10);
        ns[2_100] = 50_000;
        BucketLoad load = new BucketLoad(ns);
        assertThat(load.split(4).stream().map(load::nsIn)).containsExactly(1_000L, 50_000L, 1_000L, 1_000L);
    }

    @Test
    void scatteredValuesCostFarMoreThanAsManyNeighbours() {
        long[] values = LongStream.concat(
                        LongStream.range(0, 500).map(i -> (1L << 14) + i),
                        LongStream.range(0, 500).map(i -> (1L << 40) + (i << 20)))
                .toArray();
        byte[] counts = SlideCounts.ofSorted(values, values.length, 0);
        long[] ns = new long[ValueRange.BUCKETS];
        BucketLoad.addSlide(List.of(counts), counts, ns);
        assertThat(Arrays.stream(ns).filter(cost -> cost > 0)).hasSize(2);
        assertThat(ns[Buckets.of(1L << 40)]).isGreaterThan(20 * ns[Buckets.of(1L << 14)]);
    }

    @Test
    void neitherASmallShareNorAFewReadingsAreWorthAMove() {
        assertThat(isWorthMoving(1_000_000, 60)).isFalse();
        assertThat(isWorthMoving(1_000_000, 70)).isTrue();
        assertThat(isWorthMoving(100, 70)).isFalse();
    }

    private static boolean isWorthMoving(long nsPerBucket, int boundary) {
        long[] ns = new long[ValueRange.BUCKETS];
        Arrays.fill(ns, 0, 100, nsPerBucket);
        BucketLoad load = new BucketLoad(ns);
        return load.isWorthMoving(
                List.of(new ValueRange(0, boundary), new ValueRange(boundary, ValueRange.BUCKETS)), load.split(2));
    }
}
