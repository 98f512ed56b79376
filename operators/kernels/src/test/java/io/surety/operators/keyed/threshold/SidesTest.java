package io.surety.operators.keyed.threshold;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.Quantile;
import io.surety.storage.block.KeySet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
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
            sides.cross(1, 1);
            sides.flush(1);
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

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 333_333_333, 500_000_000, 950_000_000, 1_000_000_000})
    void verdictsFollowTheRankWhateverFormTheReadingsComeIn(long billionths) {
        int groups = 1000;
        Quantile quantile = new Quantile(billionths);
        SplittableRandom random = new SplittableRandom(billionths);
        Sides sides = new Sides(quantile);
        sides.grow(groups);
        long[] atMost = new long[groups];
        long[] total = new long[groups];
        for (int round = 0; round < 200; round++) {
            int times = 1 + random.nextInt(1 << random.nextInt(20));
            boolean lower = random.nextBoolean();
            BitSet bits = new BitSet();
            random.ints(random.nextInt(1 << random.nextInt(11)), 0, groups).forEach(bits::set);
            int[] listed = random.ints(random.nextInt(1 << random.nextInt(12)), 0, round % 4 == 0 ? 3 : groups)
                    .toArray();
            KeySet set = new KeySet(bits.cardinality() + listed.length, bits.toLongArray(), listed, listed.length);
            sides.count(set, lower ? set : KeySet.of(listed, 0), times);
            IntStream.concat(bits.stream(), Arrays.stream(listed)).forEach(group -> {
                total[group] += times;
                atMost[group] += lower ? times : 0;
            });
            GroupSet changed = new GroupSet();
            changed.grow(groups);
            sides.judge(changed);
            for (int group = 0; group < groups; group++) {
                boolean above = total[group] > 0 && atMost[group] < quantile.rank(total[group]);
                if (sides.isAbove(group) != above || sides.isEmpty(group) != (total[group] == 0)) {
                    throw new AssertionError("group " + group + " is misjudged in round " + round);
                }
            }
        }
    }

    private static Sides newSides() {
        Sides sides = new Sides(new Quantile(500_000_000));
        sides.grow(2);
        return sides;
    }

    private static void count(Sides sides, long value, int times) {
        KeySet one = KeySet.of(new int[] {1}, 1);
        sides.count(one, value <= PIVOT ? one : KeySet.of(new int[0], 0), times);
    }

    private static boolean isAbove(Sides sides) {
        GroupSet groups = new GroupSet();
        groups.grow(2);
        groups.addEverything();
        sides.judge(groups);
        assertThat(sides.isEmpty(0)).isTrue();
        return sides.isAbove(1);
    }
}
