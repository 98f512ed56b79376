package io.surety.simulation.checks;

import io.surety.protocol.Outage;
import io.surety.protocol.Verdict;
import io.surety.reference.Reading;
import io.surety.simulation.history.Attempt;
import io.surety.simulation.history.History;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** Under {@code outage}, a reading is saved past the lateness only behind a second of its partition that may have been short. */
final class OnlyShortSecondsAreHeld {
    private static final Check CHECK = new Check(OnlyShortSecondsAreHeld.class);

    /** No partition with fewer readings a second holds any. */
    private static final int LEAST_USUAL = 10;

    private OnlyShortSecondsAreHeld() {}

    static void check(History history, Set<Reading> counted) {
        Outage outage = history.setup.stream().outage();
        if (outage == null) {
            return;
        }
        Set<Reading> punctual = new HashSet<>();
        history.attempts.stream()
                .filter(attempt -> attempt.acknowledged()
                        && attempt.latestClockMs() < LateReadingsAreRefused.dueAtMs(history, attempt.slide()))
                .forEach(attempt -> punctual.add(attempt.reading()));
        Map<Place, Long> leastWhenDue = countsOf(history, punctual);
        Map<Integer, Long> mostUsual = new HashMap<>();
        countsOf(history, counted).forEach((place, count) -> mostUsual.merge(place.partition(), count, Math::max));
        for (Attempt attempt : history.attempts) {
            if (attempt.verdict() == Verdict.SAVED
                    && attempt.earliestClockMs() >= LateReadingsAreRefused.dueAtMs(history, attempt.slide())) {
                int partition =
                        Place.of(history, attempt.reading(), attempt.slide()).partition();
                long usual = mostUsual.getOrDefault(partition, 0L);
                long oldest = Math.floorDiv(attempt.earliestClockMs() - outage.latenessMs(), 1000);
                // A child's seconds also wait for its imports, however long those take, and it counts those as usual.
                boolean child =
                        Place.of(history, attempt.reading(), Long.MIN_VALUE).partition() != partition;
                CHECK.require(
                        child
                                || LongStream.rangeClosed(oldest, attempt.slide())
                                        .mapToObj(slide -> Place.of(history, attempt.reading(), slide))
                                        .anyMatch(place -> usual >= LEAST_USUAL
                                                && leastWhenDue.getOrDefault(place, 0L)
                                                        < outage.below() * (double) usual - Math.sqrt((double) usual)),
                        "%s was saved past the lateness, though no second of partition %s was short of %s",
                        attempt,
                        partition,
                        usual);
            }
        }
    }

    private static Map<Place, Long> countsOf(History history, Set<Reading> readings) {
        Map<Place, Long> counts = new HashMap<>();
        readings.forEach(reading -> counts.merge(Place.of(history, reading, reading.second() + 1), 1L, Long::sum));
        return counts;
    }
}
