package io.surety.ingest.hold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentCountsTest {
    @Test
    void chanceAloneMakesNoSecondShort() {
        assertThat(shortByChance()).isZero();
    }

    @Test
    void aFewLostSecondsDoNotPassForNoise() {
        RecentCounts before =
                RecentCounts.before(60, second -> second >= 0 && (second < 14 || second % 10 == 0) ? 0 : 10_000);
        assertThat(before.isFarUnder(9_499, 0.95, HoldRule.FLEET)).isTrue();
        assertThat(before.isFarUnder(9_500, 0.95, HoldRule.FLEET)).isFalse();
    }

    @Test
    void aFleetsThinFirstSecondsAreNoPrecedentButLaterOnesAre() {
        RecentCounts begun = RecentCounts.before(22, second -> second < 0 ? 0 : second < 5 ? 1 : 43);
        RecentCounts uneven = RecentCounts.before(60, second -> second >= 30 && second < 37 ? 12 : 43);
        assertThat(begun.isSuddenFall(12, 0.95)).isTrue();
        assertThat(uneven.isSuddenFall(12, 0.95)).isFalse();
        assertThat(uneven.isSuddenFall(1, 0.95)).isTrue();
    }

    /** Of 200,000 seconds. */
    private static long shortByChance() {
        Random random = new Random(3);
        long found = 0;
        for (int mean : List.of(10, 30, 100, 1_000)) {
            long[] counts = LongStream.range(0, 50_000)
                    .map(_ -> Math.max(0, Math.round(random.nextGaussian(mean, Math.sqrt(mean)))))
                    .toArray();
            found += IntStream.range(RecentCounts.SECONDS, counts.length)
                    .filter(next -> RecentCounts.before(next, slide -> counts[(int) slide])
                            .isFarUnder(counts[next], 0.95, 1))
                    .count();
        }
        return found;
    }
}
