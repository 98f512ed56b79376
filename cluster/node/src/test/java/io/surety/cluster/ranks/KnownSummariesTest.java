package io.surety.cluster.ranks;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KnownSummariesTest {
    /** The window changes at every third slide. Tasks also skip slides, as estimates do. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aTaskGetsOnlyRightSummariesWhateverWasLetGo(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        KnownSummaries known = new KnownSummaries();
        long[] decided = new long[4];
        int gapsMet = 0;
        for (int step = 0; step < 20_000; step++) {
            int task = random.nextInt(decided.length);
            Long endOfGap = known.endOfGapAt(decided[task]);
            long after = endOfGap != null ? decided[task] : Math.max(0, known.newest());
            long through = Math.min(after + random.nextInt(1, 9), Objects.requireNonNullElse(endOfGap, Long.MAX_VALUE));
            gapsMet += endOfGap != null ? 1 : 0;
            List<Long> positions = Arrays.stream(decided).sorted().boxed().toList();
            known.forgetThrough(positions.getFirst());
            known.thin(positions, 3);
            known.add(after, through, summariesOf(after, through));

            long reach = Math.min(known.throughFrom(decided[task]), decided[task] + random.nextInt(1 + 12 * task));
            while (decided[task] < reach) {
                assertThat(known.at(++decided[task]).count()).isEqualTo(decided[task] / 3);
            }
            decided[task] += random.nextInt(20) == 0 ? 5 : 0;
        }
        assertThat(gapsMet).isGreaterThan(100);
    }

    private static Map<Long, WindowSummary> summariesOf(long after, long through) {
        Map<Long, WindowSummary> summaries = new TreeMap<>();
        for (long slide = after + 1; slide <= through; slide++) {
            if (slide == after + 1 || slide % 3 == 0) {
                summaries.put(
                        slide, new WindowSummary(slide / 3, BigInteger.ZERO, 0, new TreeMap<>(), new TreeMap<>()));
            }
        }
        return summaries;
    }
}
