package io.surety.operators.keyed.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.Slice;
import io.surety.query.plan.Quantile;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderedCountsTest {
    /** Enough readings for three levels of branches, which then drain away. The spread is also the seed. */
    @ParameterizedTest
    @ValueSource(longs = {5, 20_000, 1L << 30, Long.MAX_VALUE})
    void aDeepTreeMatchesASortedWindow(long spread) {
        SplittableRandom random = new SplittableRandom(spread);
        OrderedCounts counts = new OrderedCounts();
        counts.grow(1);
        Deque<GroupedValues> window = new ArrayDeque<>();
        for (int slide = 0; slide < 30; slide++) {
            int size = slide < 18 ? 8000 : 1;
            long[] values = random.longs(size, -spread, slide < 9 ? 0 : spread).toArray();
            window.add(new GroupedValues(size, new int[size], values, false));
            counts.add(slide, window.getLast());
            assertThat(counts.digest(new Slice(Long.MAX_VALUE))).isTrue();
            if (window.size() > 8) {
                counts.remove(slide - 8, window.removeFirst());
                assertThat(counts.digest(new Slice(Long.MAX_VALUE))).isTrue();
            }
            assertThat(counts.catchUp(new Slice(Long.MAX_VALUE))).isTrue();
            long[] sorted = window.stream()
                    .flatMapToLong(readings -> Arrays.stream(readings.values()))
                    .sorted()
                    .toArray();
            for (long billionths = 0; billionths <= 1_000_000_000; billionths += 5_000_000) {
                Quantile quantile = new Quantile(billionths);
                assertThat(counts.valueAt(0, quantile)).isEqualTo(sorted[(int) quantile.rank(sorted.length) - 1]);
            }
        }
    }
}
