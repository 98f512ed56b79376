package io.surety.operators.keyed;

import io.surety.operators.Globals;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A stream with ties, drift, churn, bursts and silences, and a threshold that rests, flaps, drifts, jumps and fails. */
record Scenario(NavigableMap<Long, List<Sample>> slides, NavigableMap<Long, Globals> globals, long origin, long end) {
    private static final long START = 1_800_000_200;
    private static final int SECONDS = 220;

    static Scenario random(SplittableRandom random) {
        NavigableMap<Long, List<Sample>> slides = new TreeMap<>();
        NavigableMap<Long, Globals> globals = new TreeMap<>();
        int devices = Plans.pick(random, 2, 8, 60);
        long spread = Plans.pick(random, 4L, 100L, 100L, 100_000L, 1L << 40, Long.MAX_VALUE / 2);
        double tieShare = Plans.pick(random, 0.0, 0.2, 0.7);
        long drift = Plans.pick(random, 0L, spread / 400 + 1, -spread / 400 - 1);
        long threshold = 0;
        int mood = 0;
        int rate = 0;
        for (int second = 1; second <= SECONDS; second++) {
            if (second % 20 == 1) {
                mood = random.nextInt(6);
                rate = Plans.pick(random, 0, 0, 2, 10, 30, 30, 60);
            }
            List<Sample> samples = new ArrayList<>();
            for (int left = random.nextInt(rate + 1); left > 0; left--) {
                long device = random.nextLong(devices) + second / 15;
                long load = random.nextDouble() < tieShare ? 0 : drift * second + random.nextLong(-spread / 4, spread);
                if (random.nextInt(500) == 0) {
                    load = random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
                }
                long timeMs = (START + second - 1) * 1000L + random.nextInt(1000);
                samples.add(new Sample(timeMs, "site " + device % 3, device / 2, load, random.nextInt(-100, 400)));
            }
            samples.sort(Comparator.comparingLong(Sample::load));
            if (!samples.isEmpty()) {
                slides.put(START + second, samples);
            }
            threshold = switch (mood) {
                case 0 -> 0;
                case 1 -> random.nextLong(-1, 2);
                case 2 -> drift * second + random.nextLong(-spread / 4, spread);
                case 3 -> Plans.pick(random, Long.MIN_VALUE, Long.MAX_VALUE, threshold, spread / 2, 150L);
                default -> threshold + random.nextLong(spread / 30 + 2) * (mood == 4 ? 1 : -1);
            };
            if (rate > 0 || mood % 2 == 0) {
                Long value = random.nextInt(40) == 0 ? null : threshold;
                String failure = random.nextInt(80) == 0 ? "the globals failed" : null;
                globals.put(START + second, new Globals(Collections.singletonList(value), 0, 0, failure));
            }
        }
        return new Scenario(slides, globals, START, START + SECONDS + 50);
    }

    Globals globalsAt(QueryPlan plan, long slide) {
        return globals.getOrDefault(slide, Globals.ofEmptyWindows(plan));
    }

    Span span(QueryPlan plan, long after, long through) {
        return new Span(
                after,
                through,
                globals.subMap(after, false, through, true).entrySet().stream()
                        .filter(entry -> entry.getKey() % plan.slideSeconds() == plan.offsetSeconds())
                        .map(entry ->
                                new Span.Item(entry.getKey(), entry.getValue().encode()))
                        .toList());
    }
}
