package io.surety.operators.keyed.threshold;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.query.plan.Quantile;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SidesTest {
    @ParameterizedTest
    @ValueSource(strings = {"0.5", "0.9", "0.999", "0.333333333"})
    void countsFarPastSixteenBitsAreExactAndEveryChangedVerdictIsDoubted(String fraction) {
        Quantile quantile = Quantile.of(new BigDecimal(fraction));
        SplittableRandom random = new SplittableRandom(1);
        GroupSet doubtful = new GroupSet();
        doubtful.grow(1);
        Sides sides = new Sides(quantile, doubtful);
        sides.grow(1);
        long total = 5_000_000;
        long atMost = quantile.rank(total);
        sides.count(readings(0, atMost), 0, 1);
        sides.count(readings(1, total - atMost), 0, 1);
        int changes = 0;
        for (int step = 0; step < 5_000; step++) {
            boolean wasAbove = atMost < quantile.rank(total);
            int count = random.nextInt(1, 2_000);
            int delta = random.nextBoolean() ? 1 : -1;
            // Each step pushes towards the other verdict.
            boolean low = wasAbove == delta > 0;
            doubtful.clear();
            sides.count(readings(low ? 0 : 1, count), 0, delta);
            total += (long) delta * count;
            atMost += low ? (long) delta * count : 0;

            assertThat(sides.atMost(0)).isEqualTo(atMost);
            assertThat(sides.total(0)).isEqualTo(total);
            if (wasAbove != atMost < quantile.rank(total)) {
                changes++;
                assertThat(doubtful.size()).isOne();
            }
        }
        assertThat(changes).isGreaterThan(10);
    }

    private static GroupedValues readings(long value, long count) {
        long[] values = new long[(int) count];
        Arrays.fill(values, value);
        return new GroupedValues(values.length, new int[values.length], values, true);
    }
}
