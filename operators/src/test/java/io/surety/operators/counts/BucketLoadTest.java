package io.surety.operators.counts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BucketLoadTest {
    @Test
    void aSplitCoversEveryBucketAndIsWithinOneBucketOfEven() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            long[] pairs = new long[ValueRange.BUCKETS];
            int spread = 1 + random.nextInt(pairs.length);
            for (int left = random.nextInt(1 << random.nextInt(12)); left > 0; left--) {
                int bucket = random.nextInt(spread);
                pairs[seed % 2 == 0 ? bucket : pairs.length - 1 - bucket] += random.nextLong(1L << random.nextInt(20));
            }
            int count = 1 + random.nextInt(16);
            BucketLoad load = new BucketLoad(pairs);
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
                    .isLessThanOrEqualTo(Arrays.stream(pairs).sum() / count
                            + Arrays.stream(pairs).max().orElseThrow());
        }
    }

    @Test
    void aHotBucketHasARangeToItselfAndTheRestIsSharedEvenly() {
        long[] pairs = new long[ValueRange.BUCKETS];
        Arrays.fill(pairs, 2_000, 2_301, 10);
        pairs[2_100] = 50_000;
        BucketLoad load = new BucketLoad(pairs);
        assertThat(load.split(4).stream().map(load::pairsIn)).containsExactly(1_000L, 50_000L, 1_000L, 1_000L);
    }

    @Test
    void neitherASmallShareNorAFewPairsAreWorthAMove() {
        assertThat(isWorthMoving(10_000, 60)).isFalse();
        assertThat(isWorthMoving(10_000, 70)).isTrue();
        assertThat(isWorthMoving(1, 70)).isFalse();
    }

    private static boolean isWorthMoving(long pairsPerBucket, int boundary) {
        long[] pairs = new long[ValueRange.BUCKETS];
        Arrays.fill(pairs, 0, 100, pairsPerBucket);
        BucketLoad load = new BucketLoad(pairs);
        return load.isWorthMoving(
                List.of(new ValueRange(0, boundary), new ValueRange(boundary, ValueRange.BUCKETS)), load.split(2));
    }
}
