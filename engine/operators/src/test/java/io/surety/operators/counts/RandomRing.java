package io.surety.operators.counts;

import io.surety.platform.sim.SingleMachine;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Random slides as plain lists, and a ring on a simulated disk that holds whichever of them it has been given. */
final class RandomRing {
    final SingleMachine machine;
    final SlideLog log;
    final NavigableMap<Long, long[]> slides = new TreeMap<>();

    RandomRing(long seed) {
        machine = new SingleMachine(seed);
        log = SlideLog.open(machine.disk(), "ring", machine.loop());
    }

    /** Makes up slides in (after, through], in spells of different sizes, some of them silent. */
    void invent(SplittableRandom random, ValueMix mix, long after, long through) {
        int size = 0;
        for (long slide = after + 1; slide <= through; slide++) {
            if (slide == after + 1 || random.nextInt(8) == 0) {
                size = new int[] {0, 1, 5, 60, 1200}[random.nextInt(5)];
            }
            if (size > 0) {
                slides.put(slide, mix.sorted(random, random.nextInt(size + 1), slide));
            }
        }
    }

    /** Gives the ring (after, through]. */
    void fill(long after, long through) {
        List<Span.Item> items = new ArrayList<>();
        slides.subMap(after, false, through, true).forEach((slide, values) -> {
            byte[] counts = SlideCounts.ofSorted(values, values.length, failuresAt(slide));
            if (counts != null) {
                items.add(new Span.Item(slide, counts));
            }
        });
        log.append(new Span(after, through, items));
    }

    static long failuresAt(long slide) {
        return slide % 7 == 0 ? 2 : 0;
    }

    long[] sorted(long after, long through) {
        return within(after, through).values().stream()
                .flatMapToLong(Arrays::stream)
                .sorted()
                .toArray();
    }

    WindowTotal total(long after, long through) {
        long[] values = sorted(after, through);
        long failures = within(after, through).keySet().stream()
                .mapToLong(RandomRing::failuresAt)
                .sum();
        return new WindowTotal(through, values.length, SlideCountsTest.sum(values), failures);
    }

    private NavigableMap<Long, long[]> within(long after, long through) {
        return slides.subMap(Math.min(after, through), false, through, true);
    }
}
