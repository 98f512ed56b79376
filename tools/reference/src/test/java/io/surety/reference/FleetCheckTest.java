package io.surety.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.reference.Window.OutlierRow;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The checker for full scale agrees with the plain model. */
class FleetCheckTest {
    private static final long START = 1_000;

    private record Fleet(int[] firstPlugs, int[][][] loadsBySecond, int maxLoad, StreamModel model)
            implements SavedLoads {
        static Fleet random(SplittableRandom random, int homes, int seconds) {
            int[] firstPlugs = new int[homes + 1];
            int maxLoad = random.nextBoolean() ? 3 : 9_000;
            for (int home = 0; home < homes; home++) {
                firstPlugs[home + 1] = firstPlugs[home] + random.nextInt(1, 6);
            }
            Fleet fleet = new Fleet(firstPlugs, new int[seconds][firstPlugs[homes]][], maxLoad, new StreamModel(0));
            for (int second = 0; second < seconds; second++) {
                double silent = random.nextDouble(1.4);
                for (int home = 0; home < homes; home++) {
                    for (int plug = firstPlugs[home]; plug < firstPlugs[home + 1]; plug++) {
                        int count = random.nextDouble() < silent ? 0 : plug % 4 == 0 ? random.nextInt(1, 6) : 1;
                        int[] loads = random.ints(count, 0, maxLoad + 1).toArray();
                        fleet.loadsBySecond[second][plug] = loads;
                        for (int ms = 0; ms < count; ms++) {
                            fleet.model.save(Reading.of(home, plug, (START + second) * 1000 + ms, loads[ms]));
                        }
                    }
                }
            }
            return fleet;
        }

        @Override
        public int homeCount() {
            return firstPlugs.length - 1;
        }

        @Override
        public int firstPlug(int home) {
            return firstPlugs[home];
        }

        @Override
        public long firstSecond() {
            return START;
        }

        @Override
        public void visit(long second, int fromPlug, int toPlug, Visitor visitor) {
            for (int plug = fromPlug; plug < toPlug; plug++) {
                for (int load : loadsBySecond[(int) (second - START)][plug]) {
                    visitor.visit(plug, load);
                }
            }
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void globalAnswersAgree(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        // The first fleet is large enough to be split between threads.
        int seconds = seed == 0 ? 6 : 60;
        Fleet fleet = Fleet.random(random, seed == 0 ? 15_000 : random.nextInt(1, 80), seconds);
        int size = random.nextInt(1, 20);
        FleetWindow window = new FleetWindow(fleet, size);
        for (long end = START - 2; end <= START + seconds; end += random.nextInt(1, 5)) {
            window.moveTo(end);
            Window expected = fleet.model.window(end, size);
            long value = random.nextInt(-2, fleet.maxLoad + 3);
            assertThat(window.count()).isEqualTo(expected.count());
            assertThat(window.newestCount())
                    .isEqualTo(fleet.model.window(end, 1).count());
            assertThat(window.median()).isEqualTo(expected.median());
            assertThat(window.medianRankError(value)).isEqualTo(expected.rankError(0.5, value));
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void outlierRowsAgree(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Fleet fleet = Fleet.random(random, random.nextInt(1, 80), 60);
        int size = random.nextInt(1, 20);
        long firstEnd = START + random.nextInt(-5, 30);
        int results = 30;
        List<long[]> series = Stream.generate(
                        () -> random.longs(results, -1, fleet.maxLoad + 2).toArray())
                .limit(2)
                .toList();
        Map<List<Integer>, Map<Object, OutlierRow>> actual = new ConcurrentHashMap<>();
        new FleetOutliers(fleet, size, firstEnd, series).forEachHome(_ -> true, (home, above, plugs) -> {
            for (int result = 0; result < results; result++) {
                for (int which = 0; which < 2 && plugs[result] > 0; which++) {
                    actual.computeIfAbsent(List.of(which, result), _ -> new ConcurrentHashMap<>())
                            .put((long) home, new OutlierRow(above[which][result], plugs[result]));
                }
            }
        });
        for (int result = 0; result < results; result++) {
            for (int which = 0; which < 2; which++) {
                assertThat(actual.getOrDefault(List.of(which, result), Map.of()))
                        .isEqualTo(fleet.model.window(firstEnd + result, size).outliers(series.get(which)[result]));
            }
        }
    }
}
