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
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Within its stream's {@code outage.lateness}, no reading is late for a second whose count ends up plainly short. Unlike
 * {@link ShortSecondsAreHeld} it knows nothing of the rule, so it can fail where the rule itself is wrong.
 */
final class ThinSecondsAreHeld {
    private static final Check CHECK = new Check(ThinSecondsAreHeld.class);

    private ThinSecondsAreHeld() {}

    static void check(History history, Set<Reading> counted) {
        Outage outage = history.setup.stream().outage();
        if (outage == null) {
            return;
        }
        Map<Place, Attempt> refused = new HashMap<>();
        for (Attempt attempt : history.attempts) {
            if (attempt.verdict() == Verdict.LATE
                    && attempt.latestClockMs() < attempt.slide() * 1000 + outage.latenessMs()) {
                refused.put(Place.of(history, attempt.reading(), attempt.slide()), attempt);
            }
        }
        long first = history.firstResults.getOrDefault(history.setup.ledger().name(), Long.MAX_VALUE);
        refused.forEach((place, attempt) -> {
            Map<Long, Long> bySlide = new HashMap<>();
            counted.stream()
                    .filter(reading -> Place.of(history, reading, place.slide()).equals(place))
                    .forEach(reading -> bySlide.merge(reading.second() + 1, 1L, Long::sum));
            long[] before = LongStream.range(Math.max(first, place.slide() - 60), place.slide())
                    .map(slide -> bySlide.getOrDefault(slide, 0L))
                    .toArray();
            long count = bySlide.getOrDefault(place.slide(), 0L);
            boolean silence = isSteady(before)
                    && history.layout.afterSlideOf(place.partition()) == null
                    && LongStream.range(place.slide(), place.slide() + 5).noneMatch(bySlide::containsKey);
            CHECK.require(
                    !silence && (before.length < 10 || count >= leastByChance(before, outage)),
                    "%s closed with %s readings after %s, and refused %s",
                    place,
                    count,
                    Arrays.toString(before),
                    attempt);
        });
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
