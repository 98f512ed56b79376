package io.surety.operators.counts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RankBoundsTest {
    private static final int[] PERCENTS = {0, 1, 10, 25, 33, 50, 67, 90, 99, 100};
    private static final BigDecimal HALF = new BigDecimal("0.5");

    /** Tries every way that missing readings can fall below, on and above a value. */
    @Test
    void boundHoldsWhateverIsMissingAndIsZeroExactlyWhenNothingCouldChangeTheAnswer() {
        for (int percent : PERCENTS) {
            for (int present = 1; present <= 12; present++) {
                for (int missing = 0; missing <= 9; missing++) {
                    RankBounds bounds = new RankBounds(BigDecimal.valueOf(percent, 2), present, missing);
                    for (int below = 0; below <= present; below++) {
                        for (int atMost = below; atMost <= present; atMost++) {
                            double worst = worstError(percent, bounds, below, atMost);
                            double proven = bounds.error(below, atMost);
                            assertThat(proven >= worst && proven <= 1 && (proven == 0) == (worst == 0))
                                    .as("%s, %d to %d: proven %s, worst %s", bounds, below, atMost, proven, worst)
                                    .isTrue();
                        }
                    }
                }
            }
        }
    }

    /** The least e with count(&lt; v) &lt;= k - 1 + e*n and count(&lt;= v) &gt;= k - e*n in every final window. */
    private static double worstError(int percent, RankBounds bounds, int below, int atMost) {
        double worst = 0;
        for (int under = 0; under <= bounds.maxMissing(); under++) {
            for (int equal = 0; under + equal <= bounds.maxMissing(); equal++) {
                for (int over = 0; under + equal + over <= bounds.maxMissing(); over++) {
                    long n = bounds.present() + under + equal + over;
                    long k = Math.max(1, Math.ceilDiv(percent * n, 100));
                    long off = Math.max(below + under - (k - 1), k - (atMost + under + equal));
                    worst = Math.max(worst, (double) off / n);
                }
            }
        }
        return worst;
    }

    @Test
    void noPresentValueHasASmallerErrorThanTheOneAtTheBestRank() {
        for (int seed = 0; seed < 20_000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            int[] values = random.ints(1 + random.nextInt(30), 0, 1 + random.nextInt(40))
                    .sorted()
                    .toArray();
            BigDecimal quantile = BigDecimal.valueOf(PERCENTS[seed % PERCENTS.length], 2);
            RankBounds bounds = new RankBounds(quantile, values.length, random.nextInt(20));
            double least = Arrays.stream(values)
                    .mapToDouble(value -> errorOf(value, values, bounds))
                    .min()
                    .orElseThrow();
            assertThat(errorOf(values[(int) bounds.bestRank() - 1], values, bounds))
                    .as("seed %d", seed)
                    .isEqualTo(least)
                    .isLessThanOrEqualTo(errorWithoutTies(bounds));
        }
    }

    private static double errorWithoutTies(RankBounds bounds) {
        return bounds.error(bounds.bestRank() - 1, bounds.bestRank());
    }

    private static double errorOf(int value, int[] values, RankBounds bounds) {
        return bounds.error(
                Arrays.stream(values).filter(other -> other < value).count(),
                Arrays.stream(values).filter(other -> other <= value).count());
    }

    @Test
    void roundsUpBothAsADoubleAndAsItPrints() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 5000; i++) {
            long present = 2 + random.nextLong(1L << random.nextInt(1, 62));
            long off = 1 + random.nextLong(present - 1);
            double error = new RankBounds(BigDecimal.ONE, present, 0).error(0, present - off);
            for (BigDecimal seen : new BigDecimal[] {new BigDecimal(error), BigDecimal.valueOf(error)}) {
                assertThat(seen.multiply(BigDecimal.valueOf(present))).isGreaterThanOrEqualTo(BigDecimal.valueOf(off));
            }
            assertThat(error).isLessThanOrEqualTo((double) off / present * (1 + 1e-15));
        }
        assertThat(errorWithoutTies(new RankBounds(HALF, 1000, 2))).isEqualTo(0.001);
    }

    @Test
    void ranksAreExactWhereDoublesAreNot() {
        assertThat(RankBounds.exactRank(new BigDecimal("0.07"), 100)).isEqualTo(7);
        assertThat(RankBounds.exactRank(HALF, Long.MAX_VALUE)).isEqualTo(1L << 62);
    }

    @Test
    void provesNothingWithNoReadings() {
        assertThatIllegalArgumentException().isThrownBy(() -> new RankBounds(HALF, 0, 5));
    }
}
