package io.surety.simulation.checks;

import io.surety.protocol.Outage;
import io.surety.protocol.Verdict;
import io.surety.reference.Reading;
import io.surety.simulation.history.Attempt;
import io.surety.simulation.history.History;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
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

    private static final int SILENCE_SECONDS = 5;

    private final Evidence evidence;
    private final History history;
    private final Outage outage;
    private final Set<Reading> counted;

    /** For each second, when each of its readings had surely been saved. */
    private final Map<Place, List<Long>> savedByMs = new HashMap<>();

    private final Map<Integer, Long> mostUsual = new HashMap<>();

    private OnlyShortSecondsAreHeld(Evidence evidence, Outage outage, Set<Reading> counted) {
        this.evidence = evidence;
        this.history = evidence.history;
        this.outage = outage;
        this.counted = counted;
        Map<Reading, Long> byReading = new HashMap<>();
        counted.forEach(reading -> byReading.put(reading, Long.MAX_VALUE));
        history.attempts.stream()
                .filter(Attempt::acknowledged)
                .forEach(attempt -> byReading.merge(attempt.reading(), attempt.latestClockMs(), Math::min));
        byReading.forEach((reading, atMs) -> savedByMs
                .computeIfAbsent(Place.of(history, reading, reading.second() + 1), _ -> new ArrayList<>())
                .add(atMs));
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
                                    .anyMatch(slide -> mayHaveBeenShort(
                                            Place.of(history, attempt.reading(), slide), attempt.earliestClockMs()))
                            || mayHaveBeenImporting(place.partition(), attempt.earliestClockMs()),
                    "%s was saved past the lateness, though no second up to %s was short of %s",
                    attempt,
                    place,
                    mostUsual(place));
        }
    }

    private boolean mayHaveBeenShort(Place place, long clockMs) {
        long usual = mostUsual(place);
        long count = savedBefore(place, LateReadingsAreRefused.dueAtMs(history, place.slide()));
        double share = outage.below() * (double) usual;
        return (usual >= LEAST_USUAL && count < share - Math.sqrt((double) usual))
                || (count < share && (mayBeginSilence(place, 0, clockMs) || mayBeginSilence(place, 1, clockMs)));
    }

    /** Five low seconds, or all so far. A second that gained while it waited to see must also stop gaining. */
    private boolean mayBeginSilence(Place place, int slidesLater, long clockMs) {
        long first = place.slide() + slidesLater;
        long last = first + SILENCE_SECONDS - 1;
        long dueAtMs = LateReadingsAreRefused.dueAtMs(history, place.slide());
        boolean gained = savedByMs.getOrDefault(place, List.of()).size() > savedBefore(place, dueAtMs);
        long seenAtMs = gained ? dueAtMs : Math.min(clockMs, Math.max(dueAtMs, last * 1000));
        return LongStream.rangeClosed(first, last)
                .allMatch(slide -> 2 * savedBefore(new Place(slide, place.partition()), seenAtMs) <= mostUsual(place));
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

    private long savedBefore(Place place, long clockMs) {
        return savedByMs.getOrDefault(place, List.of()).stream()
                .filter(atMs -> atMs < clockMs)
                .count();
    }
}
