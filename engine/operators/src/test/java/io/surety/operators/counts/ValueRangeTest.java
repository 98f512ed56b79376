package io.surety.operators.counts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ValueRangeTest {
    @Test
    void bucketsTileAllValuesInOrder() {
        long next = Long.MIN_VALUE;
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
            assertThat(Buckets.lowest(bucket)).isEqualTo(next);
            assertThat(Buckets.of(next)).isEqualTo(bucket);
            assertThat(Buckets.of(Buckets.highest(bucket))).isEqualTo(bucket);
            next = Buckets.highest(bucket) + 1;
        }
        assertThat(ValueRange.ALL.highestValue()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void splitTilesTheBucketsForAnyTypeAndCount() {
        for (ColumnType type : List.of(
                ColumnType.BIGINT, ColumnType.TIMESTAMP, ColumnType.decimal(1, 1), ColumnType.decimal(19, 18))) {
            for (int count : new int[] {1, 2, 3, 100, 1000, ValueRange.BUCKETS}) {
                List<ValueRange> ranges = ValueRange.split(measureOf(type), count);
                assertThat(ranges).hasSize(count);
                int next = 0;
                for (ValueRange range : ranges) {
                    assertThat(range.fromBucket()).isEqualTo(next);
                    next = range.toBucket();
                }
                assertThat(next).isEqualTo(ValueRange.BUCKETS);
            }
        }
    }

    @Test
    void splitSharesOutThePairsOfTypicalLoads() {
        long[] loads = ValueMix.LOADS.sorted(new SplittableRandom(1), 400_000, 0);
        long[] pairs = new long[ValueRange.BUCKETS];
        Arrays.stream(loads).distinct().forEach(load -> pairs[Buckets.of(load)]++);
        long all = Arrays.stream(pairs).sum();
        for (ValueRange range : ValueRange.split(measureOf(ColumnType.decimal(9, 3)), 6)) {
            assertThat(Arrays.stream(pairs, range.fromBucket(), range.toBucket())
                            .sum())
                    .isBetween(all / 9, all / 4);
        }
    }

    @Test
    void measureWithNoValueGetsOneRange() {
        assertThat(ValueRange.split(Measure.EVERY_READING, 5)).containsExactly(ValueRange.ALL);
    }

    @Test
    void refusesImpossibleRanges() {
        assertThatIllegalArgumentException().isThrownBy(() -> new ValueRange(5, 5));
        assertThatIllegalArgumentException().isThrownBy(() -> ValueRange.split(Measure.EVERY_READING, 0));
    }

    private static Measure measureOf(ColumnType type) {
        return new Measure(new Expression.Input(0, type), null);
    }
}
