package io.surety.simulation.checks;

import io.surety.protocol.Outage;
import io.surety.protocol.Verdict;
import io.surety.reference.Reading;
import io.surety.simulation.history.Attempt;
import io.surety.simulation.history.History;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Under {@code outage}, a reading is saved past the lateness only behind a second that may have been short, in its
 * partition or in one that it was split from. A child also waits until it has imported its parent's last second.
 */
final class OnlyShortSecondsAreHeld {
    private static final Check CHECK = new Check(OnlyShortSecondsAreHeld.class);

    /** With fewer readings a second, no second is short on its own. */
    private static final int LEAST_USUAL = 10;

    private final Evidence evidence;
    private final History history;
    private final Outage outage;
    private final Set<Reading> counted;
    private final Map<Place, Long> leastWhenDue;
    private final Map<Place, Long> leastASecondEarlier;
    private final Map<Integer, Long> mostUsual = new HashMap<>();

    private OnlyShortSecondsAreHeld(Evidence evidence, Outage outage, Set<Reading> counted) {
        this.evidence = evidence;
        this.history = evidence.history;
        this.outage = outage;
        this.counted = counted;
        leastWhenDue = savedBeforeDue(0);
        leastASecondEarlier = savedBeforeDue(1);
    }

    static void check(Evidence evidence, Set<Reading> counted) {
        Outage outage = evidence.history.setup.stream().outage();
        if (outage != null) {
            evidence.history.attempts.forEach(new OnlyShortSecondsAreHeld(evidence, outage, counted)::check);
        }
    }

    private void check(Attempt attempt) {
        if (attempt.verdict() == Verdict.SAVED
                && attempt.earliestClockMs() >= LateReadingsAreRefused.dueAtMs(history, attempt.slide())) {
            Place place = Place.of(history, attempt.reading(), attempt.slide());
            long oldest = Math.floorDiv(attempt.earliestClockMs() - outage.latenessMs(), 1000);
            CHECK.require(
                    LongStream.rangeClosed(oldest, attempt.slide())
                                    .anyMatch(slide -> mayHaveBeenShort(Place.of(history, attempt.reading(), slide)))
                            || mayHaveBeenImporting(place.partition(), attempt.earliestClockMs()),
                    "%s was saved past the lateness, though no second up to %s was short of %s",
                    attempt,
                    place,
                    mostUsual(place));
        }
    }

    private boolean mayHaveBeenShort(Place place) {
        long usual = mostUsual(place);
        long count = leastWhenDue.getOrDefault(place, 0L);
        double share = outage.below() * (double) usual;
        long next = leastASecondEarlier.getOrDefault(new Place(place.slide() + 1, place.partition()), 0L);
        return (usual >= LEAST_USUAL && count < share - Math.sqrt((double) usual))
                || (count < share && 2 * Math.min(count, next) <= usual);
    }

    /** Its imports were in by the time that the ledger, which waits for every partition, had a result from it. */
    private boolean mayHaveBeenImporting(int partition, long clockMs) {
        Long after = history.layout.afterSlideOf(partition);
        return after != null
                && evidence.resultsOf(history.setup.ledger()).tailMap(after, false).values().stream()
                        .noneMatch(result -> result.heading().decidedAtMs() + History.CLOCK_ERROR_MS < clockMs);
    }

    /** The largest second of the partition's keys. A child counts those that it imported. */
    private long mostUsual(Place place) {
        return mostUsual.computeIfAbsent(
                place.partition(),
                _ -> Collections.max(counted.stream()
                        .collect(Collectors.groupingBy(
                                Reading::second,
                                Collectors.summingLong(reading -> Place.of(history, reading, place.slide())
                                                .equals(place)
                                        ? 1
                                        : 0)))
                        .values()));
    }

    /** How many readings each second surely had, when the one so many before it came due. */
    private Map<Place, Long> savedBeforeDue(int slidesEarlier) {
        return history.attempts.stream()
                .filter(attempt -> attempt.acknowledged()
                        && attempt.latestClockMs()
                                < LateReadingsAreRefused.dueAtMs(history, attempt.slide() - slidesEarlier))
                .map(Attempt::reading)
                .distinct()
                .collect(Collectors.groupingBy(
                        reading -> Place.of(history, reading, reading.second() + 1), Collectors.counting()));
    }
}
