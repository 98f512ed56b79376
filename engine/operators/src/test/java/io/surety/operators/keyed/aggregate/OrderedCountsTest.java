package io.surety.operators.keyed.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.Slice;
import io.surety.query.plan.Quantile;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderedCountsTest {
    /** Enough readings for three levels of branches, which then drain away. The spread is also the seed. */
    @ParameterizedTest
    @ValueSource(longs = {5, 20_000, 1L << 30, Long.MAX_VALUE})
    void aDeepTreeMatchesASortedWindow(long spread) {
        SplittableRandom random = new SplittableRandom(spread);
        OrderedCounts counts = new OrderedCounts(200);
        List<Quantile> quantiles = LongStream.rangeClosed(0, 40)
                .mapToObj(step -> new Quantile(step * 25_000_000))
                .toList();
        List<IntToLongFunction> answers = quantiles.stream().map(counts::select).toList();
        counts.grow(1);
        Deque<GroupedValues> window = new ArrayDeque<>();
        for (int slide = 0; slide < 30; slide++) {
            int size = slide < 18 ? 8000 : 1;
            long[] values = random.longs(size, -spread, slide < 9 ? 0 : spread).toArray();
            window.add(new GroupedValues(size, new int[size], values));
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
            for (int i = 0; i < quantiles.size(); i++) {
                assertThat(answers.get(i).applyAsLong(0))
                        .isEqualTo(sorted[(int) quantiles.get(i).rank(sorted.length) - 1]);
            }
        }
    }

    /** Groups of many sizes, so that some move from queues to trees, and back after a silence. The spread is also the seed. */
    @ParameterizedTest
    @ValueSource(longs = {2, 300, 1L << 20, Long.MAX_VALUE})
    void groupsOfEverySizeMatchASortedWindow(long spread) {
        SplittableRandom random = new SplittableRandom(spread);
        Quantile quantile = new Quantile(spread == 300 ? 900_000_000 : 500_000_000);
        OrderedCounts counts = new OrderedCounts(3600);
        IntToLongFunction answer = counts.select(quantile);
        counts.grow(40);
        Slice endless = new Slice(Long.MAX_VALUE);
        Deque<GroupedValues> window = new ArrayDeque<>();
        for (int slide = 0; slide < 700; slide++) {
            if (window.size() == 100) {
                counts.remove(slide - 100, window.removeFirst());
                assertThat(counts.digest(endless)).isTrue();
            }
            int size = slide > 300 && slide < 420 ? 0 : 500;
            long drift = spread / 200 * slide;
            int[] groups = random.doubles(size)
                    .mapToInt(draw -> (int) (40 * draw * draw * draw))
                    .toArray();
            window.add(new GroupedValues(
                    size,
                    groups,
                    random.longs(size, -spread, spread)
                            .map(value -> value + drift)
                            .toArray()));
            counts.add(slide, window.getLast());
            assertThat(counts.digest(endless) && counts.catchUp(endless)).isTrue();
            for (int group : List.of(0, random.nextInt(40))) {
                long[] sorted = window.stream()
                        .flatMapToLong(readings -> IntStream.range(0, readings.size())
                                .filter(row -> readings.groups()[row] == group)
                                .mapToLong(row -> readings.values()[row]))
                        .sorted()
                        .toArray();
                assertThat(counts.isEmpty(group)).isEqualTo(sorted.length == 0);
                if (sorted.length > 0) {
                    assertThat(answer.applyAsLong(group)).isEqualTo(sorted[(int) quantile.rank(sorted.length) - 1]);
                }
            }
        }
    }

    @Test
    void aValueMayRepeatMoreOftenThanSixteenBitsCount() {
        OrderedCounts counts = new OrderedCounts(200);
        IntToLongFunction median = counts.select(new Quantile(500_000_000));
        counts.grow(1);
        long[] values =
                LongStream.range(0, 100_000).map(row -> row < 70_000 ? 5 : row).toArray();

        counts.add(0, new GroupedValues(values.length, new int[values.length], values));

        assertThat(counts.digest(new Slice(Long.MAX_VALUE))).isTrue();
        assertThat(counts.catchUp(new Slice(Long.MAX_VALUE))).isTrue();
        assertThat(median.applyAsLong(0)).isEqualTo(5);
    }

    /** A reading or two a slide, whose level wanders, jumps and falls silent. The spread is also the seed. */
    @ParameterizedTest
    @ValueSource(longs = {1, 3, 40, 1000, 1L << 40})
    void slowQuantilesAreFollowedThroughTheirBands(long spread) {
        SplittableRandom random = new SplittableRandom(spread);
        OrderedCounts counts = new OrderedCounts(200);
        List<Quantile> quantiles = LongStream.of(0, 500_000_000, 990_000_000, 1_000_000_000)
                .mapToObj(Quantile::new)
                .toList();
        List<IntToLongFunction> answers = quantiles.stream().map(counts::select).toList();
        counts.grow(1);
        Slice endless = new Slice(Long.MAX_VALUE);
        Deque<GroupedValues> window = new ArrayDeque<>();
        long level = 0;
        for (int slide = 0; slide < 6000; slide++) {
            if (window.size() == 200) {
                counts.remove(slide - 200, window.removeFirst());
                assertThat(counts.digest(endless)).isTrue();
            }
            level += random.nextInt(150) == 0 ? random.nextLong(-9, 10) * spread : random.nextLong(-2, 3);
            int size = slide % 1500 > 1250 ? 0 : random.nextInt(4);
            long[] values = random.longs(size, level, level + spread).toArray();
            window.add(new GroupedValues(size, new int[size], values));
            counts.add(slide, window.getLast());
            assertThat(counts.digest(endless)).isTrue();
            if (random.nextInt(5) == 0) {
                continue;
            }
            assertThat(counts.catchUp(endless)).isTrue();
            long[] sorted = window.stream()
                    .flatMapToLong(readings -> Arrays.stream(readings.values()))
                    .sorted()
                    .toArray();
            assertThat(counts.isEmpty(0)).isEqualTo(sorted.length == 0);
            for (int i = 0; i < quantiles.size() && sorted.length > 0; i++) {
                assertThat(answers.get(i).applyAsLong(0))
                        .isEqualTo(sorted[(int) quantiles.get(i).rank(sorted.length) - 1]);
            }
        }
    }
}
