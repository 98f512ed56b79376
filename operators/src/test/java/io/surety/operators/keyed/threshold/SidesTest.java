package io.surety.operators.keyed.threshold;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.Quantile;
import org.junit.jupiter.api.Test;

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
}
