package io.surety.operators.keyed.threshold;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.Quantile;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SidesTest {
    private static final int MANY = 1 << 30;
    private static final long PIVOT = 5;

    @Test
    void countsPassThirtyTwoBitsOnBothSidesAndSurviveACheckpoint() {
        Sides sides = newSides();
        for (int round = 0; round < 6; round++) {
            count(sides, PIVOT, MANY);
            count(sides, PIVOT + 1, MANY);
            assertThat(isAbove(sides)).as("level, in round %d", round).isFalse();

            ByteWriter checkpoint = new ByteWriter();
            sides.write(checkpoint);
            sides = newSides();
            sides.restore(new ByteReader(checkpoint.toBytes()));
            count(sides, PIVOT + 1, 1);
            assertThat(isAbove(sides)).as("one more above, in round %d", round).isTrue();
            sides.cross(new int[] {1}, 1, 1);
            assertThat(isAbove(sides))
                    .as("that one crossed, in round %d", round)
                    .isFalse();
            count(sides, PIVOT, -1);
        }
        for (int round = 0; round < 6; round++) {
            count(sides, PIVOT, -MANY);
            assertThat(isAbove(sides)).isTrue();
            count(sides, PIVOT + 1, -MANY);
        }
        assertThat(isAbove(sides)).isFalse();
        assertThat(sides.isEmpty(1)).isTrue();
    }

    private static Sides newSides() {
        Sides sides = new Sides(new Quantile(500_000_000));
        sides.grow(2);
        return sides;
    }

    private static void count(Sides sides, long value, int times) {
        sides.count(new GroupedValues(1, new int[] {1}, new long[] {value}), PIVOT, times);
    }

    private static boolean isAbove(Sides sides) {
        GroupSet groups = new GroupSet();
        groups.grow(2);
        sides.judge(groups);
        assertThat(sides.isEmpty(0)).isTrue();
        return sides.isAbove(1);
    }

    /** Groups come in runs and at random, over several tiles, and most quantiles need many additions. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 123_456_789, 500_000_000, 990_000_000, 1_000_000_000})
    void verdictsAreThoseOfPlainCounts(int billionths) {
        int groupLimit = 2_500;
        Random random = new Random(billionths);
        Quantile quantile = new Quantile(billionths);
        Sides sides = new Sides(quantile);
        sides.grow(groupLimit);
        GroupSet changed = new GroupSet();
        changed.grow(groupLimit);
        long[] total = new long[groupLimit];
        long[] atMost = new long[groupLimit];
        for (int round = 0; round < 40; round++) {
            int[] groups = new int[3_000];
            long[] values = new long[groups.length];
            for (int row = 0; row < groups.length; row++) {
                groups[row] = row > 0 && random.nextInt(40) < round ? groups[row - 1] : random.nextInt(groupLimit);
                values[row] = random.nextDouble() < Math.clamp(billionths / 1e9, 0.02, 0.98) ? PIVOT : PIVOT + 1;
                total[groups[row]]++;
                atMost[groups[row]] += PIVOT + 1 - values[row];
            }
            sides.count(new GroupedValues(groups.length, groups, values), PIVOT, 1);
            sides.judge(changed);

            assertThat(IntStream.range(0, groupLimit))
                    .allMatch(group -> sides.isEmpty(group) == (total[group] == 0)
                            && sides.isAbove(group)
                                    == (total[group] > 0 && atMost[group] < quantile.rank(total[group])));
        }
    }
}
