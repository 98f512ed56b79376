package io.surety.operators.counts;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Random walks of a window over a ring with holes and damage, against a plain sorted list. */
class RangeWindowModelTest {
    private static final long FIRST = 1_800_000_000;
    private static final long LAST = FIRST + 120;

    @ParameterizedTest
    @EnumSource
    void agreesWithASortedList(ValueMix mix) {
        int holesMet = 0;
        for (int seed = 0; seed < 12; seed++) {
            Walk walk = new Walk(seed, mix);
            try {
                for (int step = 0; step < 50; step++) {
                    walk.step();
                }
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed, e);
            }
            holesMet += walk.holesMet;
        }
        assertThat(holesMet).isGreaterThan(50);
    }

    private static final class Walk {
        private final SplittableRandom random;
        private final ValueMix mix;
        private final RandomRing ring;
        private final long origin;
        private final long seconds;
        private final boolean ranks;
        private RangeWindow window;
        private Lookahead ahead;
        private final NavigableMap<Long, long[]> openValues = new TreeMap<>();
        private final Map<Long, List<byte[]>> openCounts = new TreeMap<>();
        private long slide = FIRST;
        private long lastSlide = FIRST;
        private int holesMet;

        Walk(int seed, ValueMix mix) {
            this.mix = mix;
            random = new SplittableRandom(seed * 31L + mix.ordinal());
            ring = new RandomRing(seed);
            ring.invent(random, mix, FIRST - 5, LAST);
            origin = FIRST + random.nextInt(3);
            seconds = new long[] {1, 3, 12, 40}[seed % 4];
            ranks = seed % 5 != 4;
            window = new RangeWindow(ring.log, origin, seconds, ranks);
            ahead = window.lookahead(FIRST);
        }

        void step() {
            long move = random.nextInt(4) == 0 ? random.nextLong(-50, 50) : random.nextLong(-2, 6);
            slide = Math.clamp(slide + move, FIRST - 3, LAST - 1);
            if (random.nextInt(10) == 0) {
                damageTheDisk();
            }
            if (random.nextInt(4) == 0) {
                startASeekAndAbandonIt();
            }
            boolean arrived = false;
            while (!arrived) {
                arrived = repairing(() -> window.seek(slide));
            }
            if (random.nextInt(6) == 0) {
                byte[] checkpoint = window.checkpoint();
                window = new RangeWindow(ring.log, origin, seconds, ranks);
                assertThat(window.restore(checkpoint)).isEqualTo(slide);
                ahead = window.lookahead(slide);
            }
            checkTotalsAhead();
            checkLookahead();
            if (ranks) {
                checkOverlay();
                checkRanks(ring.sorted(after(slide), slide), window::valueAtRank, window::countAtMost);
            }
            assertThat(window.total()).isEqualTo(ring.total(after(slide), slide));
        }

        private void damageTheDisk() {
            if (ring.machine.diskFaults().usedBytes() > 0) {
                List<String> paths = ring.machine.diskFaults().paths();
                ring.machine.diskFaults().flipByte(paths.get(random.nextInt(paths.size())));
            }
        }

        private void startASeekAndAbandonIt() {
            try {
                window.seek(random.nextLong(FIRST, LAST));
            } catch (MissingSlidesException e) {
                holesMet++;
            }
        }

        /** After each miss, the ring gets one more random run of slides, which may not be the one needed. */
        private <T> T repairing(Supplier<T> call) {
            for (int attempt = 0; attempt < 10_000; attempt++) {
                try {
                    return call.get();
                } catch (MissingSlidesException e) {
                    holesMet++;
                    long from = random.nextLong(slide - seconds - 5, slide + 10);
                    ring.fill(from, from + random.nextLong(1, 5));
                }
            }
            throw new AssertionError("still missing slides after every repair");
        }

        private long after(long end) {
            return Math.max(origin, end - seconds);
        }

        private void checkTotalsAhead() {
            long limit = slide + random.nextLong(1, 6);
            RangeWindow.Totals totals = repairing(() -> window.totals(limit));
            assertThat(totals.after()).isEqualTo(slide);
            assertThat(totals.through()).isBetween(slide + 1, limit);
            int next = 0;
            for (long end = slide + 1; end <= totals.through(); end++) {
                if (next < totals.changes().size() && totals.changes().get(next).slide() == end) {
                    next++;
                } else {
                    assertThat(ring.sorted(after(end), end)).isEqualTo(ring.sorted(after(end - 1), end - 1));
                }
                assertThat(totals.changes().get(next - 1).at(end)).isEqualTo(ring.total(after(end), end));
            }
            assertThat(totals.changes()).hasSize(next);
        }

        private void checkOverlay() {
            long end = slide + random.nextInt(7);
            List<Span.Item> open = new ArrayList<>();
            List<long[]> expected = new ArrayList<>(List.of(ring.sorted(after(end), slide)));
            for (int part = end == slide ? 0 : random.nextInt(8); part > 0; part--) {
                long openSlide = random.nextLong(slide + 1, end + 1);
                long[] values = mix.sorted(random, 1 + random.nextInt(200), openSlide);
                open.add(new Span.Item(openSlide, SlideCounts.ofSorted(values, values.length, 0)));
                if (openSlide > after(end)) {
                    expected.add(values);
                }
            }
            long[] sorted =
                    expected.stream().flatMapToLong(Arrays::stream).sorted().toArray();
            WindowOverlay overlay = repairing(() -> window.overlay(end, open));
            assertThat(overlay.total().count()).isEqualTo(sorted.length);
            assertThat(overlay.total().sum()).isEqualTo(SlideCountsTest.sum(sorted));
            checkRanks(
                    sorted,
                    rank -> repairing(() -> overlay.valueAtRank(rank)),
                    value -> repairing(() -> overlay.countAtMost(value)));
        }

        private void checkLookahead() {
            if (ahead.slide() < slide || random.nextBoolean()) {
                ahead.moveTo(slide + random.nextInt(30));
            }
            for (int change = 0; change < 8; change++) {
                long openSlide = slide + 1 + random.nextInt(35);
                long[] values = mix.sorted(random, 1 + random.nextInt(100), openSlide);
                openValues.put(openSlide, values);
                openCounts.put(openSlide, List.of(SlideCounts.ofSorted(values, values.length, 0)));
                ahead.review(openSlide - 1, openSlide);
            }
            // Slides that the window has gone back over are open again.
            ahead.review(slide, lastSlide);
            lastSlide = slide;
            while (!ahead.isReady()) {
                repairing(() -> {
                    ahead.advance(openSlide -> openCounts.getOrDefault(openSlide, List.of()));
                    return true;
                });
            }
            long end = ahead.slide() + random.nextInt(5);
            List<Span.Item> between = new ArrayList<>();
            for (long each : openValues.subMap(ahead.slide(), false, end, true).keySet()) {
                between.add(new Span.Item(each, openCounts.get(each).getFirst()));
            }
            List<long[]> expected = new ArrayList<>(openValues
                    .subMap(Math.min(end, Math.max(slide, after(end))), false, end, true)
                    .values());
            expected.add(ring.sorted(after(end), slide));
            long[] sorted =
                    expected.stream().flatMapToLong(Arrays::stream).sorted().toArray();
            WindowOverlay overlay = repairing(() -> ahead.overlay(end, between));
            assertThat(overlay.total().count()).isEqualTo(sorted.length);
            assertThat(overlay.total().sum()).isEqualTo(SlideCountsTest.sum(sorted));
            if (ranks) {
                checkRanks(
                        sorted,
                        rank -> repairing(() -> overlay.valueAtRank(rank)),
                        value -> repairing(() -> overlay.countAtMost(value)));
            }
        }

        private void checkRanks(long[] sorted, LongUnaryOperator valueAtRank, LongUnaryOperator countAtMost) {
            assertThat(countAtMost.applyAsLong(Long.MAX_VALUE)).isEqualTo(sorted.length);
            for (int probe = 0; probe < 10 && sorted.length > 0; probe++) {
                int index = probe < 2 ? probe * (sorted.length - 1) : random.nextInt(sorted.length);
                assertThat(valueAtRank.applyAsLong(index + 1L)).isEqualTo(sorted[index]);
                long value = probe % 4 == 3 ? mix.next(random, slide) : sorted[index] + random.nextInt(-1, 2);
                assertThat(countAtMost.applyAsLong(value))
                        .isEqualTo(Arrays.stream(sorted)
                                .filter(other -> other <= value)
                                .count());
            }
        }
    }
}
