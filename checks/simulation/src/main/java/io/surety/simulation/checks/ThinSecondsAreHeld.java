package io.surety.simulation.checks;

import io.surety.protocol.Outage;
import io.surety.protocol.Verdict;
import io.surety.reference.Reading;
import io.surety.simulation.history.Attempt;
import io.surety.simulation.history.History;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Within its stream's {@code outage.lateness}, no reading is late for a second whose count ends up plainly short. Unlike
 * {@link ShortSecondsAreHeld} it knows nothing of the rule, so it can fail where the rule itself is wrong.
 */
final class ThinSecondsAreHeld {
    private static final Check CHECK = new Check(ThinSecondsAreHeld.class);

    private ThinSecondsAreHeld() {}

    static void check(History history, Outage outage, Map<Place, Attempt> refused, Set<Reading> counted) {
        long first = history.firstResults.getOrDefault(history.setup.ledger().name(), Long.MAX_VALUE);
        // No second is held for readings that it would refuse.
        Set<Place> full = history.attempts.stream()
                .filter(attempt -> attempt.verdict() == Verdict.OVER_RATE)
                .map(attempt -> Place.of(history, attempt.reading(), attempt.slide()))
                .collect(Collectors.toSet());
        refused.forEach((place, attempt) -> {
            long slide = place.slide();
            boolean original = history.layout.afterSlideOf(place.partition()) == null;
            Stream<Reading> own = counted.stream()
                    .filter(reading -> Place.of(history, reading, slide).equals(place));
            // `below` is a share of the whole stream, which one small partition may not reach.
            CHECK.require(
                    full.contains(place)
                            || !isThin(own, first, slide, original, outage)
                            || !isThin(counted.stream(), first, slide, original, outage),
                    "%s is plainly short, and yet refused %s",
                    place,
                    attempt);
        });
    }

    private static boolean isThin(Stream<Reading> readings, long first, long slide, boolean original, Outage outage) {
        Map<Long, Long> bySlide = new HashMap<>();
        readings.forEach(reading -> bySlide.merge(reading.second() + 1, 1L, Long::sum));
        long[] before = LongStream.range(Math.max(first, slide - 60), slide)
                .map(earlier -> bySlide.getOrDefault(earlier, 0L))
                .toArray();
        boolean silence = isSteady(before)
                && original
                && LongStream.range(slide, slide + 5).noneMatch(bySlide::containsKey);
        return silence || (before.length >= 10 && bySlide.getOrDefault(slide, 0L) < leastByChance(before, outage));
    }

    /** Whether a fleet has sent about as much in each of six seconds or more since it began, however little that is. */
    private static boolean isSteady(long[] counts) {
        LongSummaryStatistics fleet =
                Arrays.stream(counts).dropWhile(count -> count == 0).skip(1).summaryStatistics();
        return fleet.getCount() >= 6 && fleet.getSum() >= 60 && 3 * fleet.getMin() >= 2 * fleet.getMax();
    }

    /** Allows a little more for chance than a partition does. */
    private static double leastByChance(long[] counts, Outage outage) {
        long median = Arrays.stream(counts).sorted().toArray()[(counts.length - 1) / 2];
        double variance = IntStream.range(1, counts.length)
                .mapToDouble(index -> Math.pow((double) Math.max(0, counts[index - 1] - counts[index]), 2))
                .average()
                .orElseThrow();
        return outage.below() * (double) median - Math.max(3 * Math.sqrt((double) median), 11 * Math.sqrt(variance));
    }
}
