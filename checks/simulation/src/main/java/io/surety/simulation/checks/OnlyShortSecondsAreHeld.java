package io.surety.simulation.checks;

import io.surety.protocol.Outage;
import io.surety.protocol.Verdict;
import io.surety.reference.Reading;
import io.surety.reference.ShortSeconds;
import io.surety.simulation.history.Attempt;
import io.surety.simulation.history.History;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Under {@code outage}, a reading is saved past the lateness only behind a second that may have been short, in its
 * partition or in one that it was split from. A child also waits until it has imported its parent's last second.
 */
final class OnlyShortSecondsAreHeld {
    private static final Check CHECK = new Check(OnlyShortSecondsAreHeld.class);

    /** In this time a leader that works has asked its peers about a second, and logged its close. */
    private static final int DECISION_MS = 500;

    private static final int SLOW_MS = 500;
    private static final int NODE_PATIENCE_MS = 2_000;

    /** A notice lasts 2 s, and then the close must be decided. */
    private static final int NOTICE_MS = 2_000 + DECISION_MS;

    private final Evidence evidence;
    private final History history;
    private final Outage outage;
    private final Set<Reading> counted;

    /** When each reading had surely been saved. */
    private final Map<Reading, Long> savedByMs = new HashMap<>();

    private final Map<Place, Boolean> maybeShort = new HashMap<>();
    private final Map<Integer, Long> mostUsual = new HashMap<>();

    private OnlyShortSecondsAreHeld(Evidence evidence, Outage outage, Set<Reading> counted) {
        this.evidence = evidence;
        this.history = evidence.history;
        this.outage = outage;
        this.counted = counted;
        history.attempts.stream()
                .filter(Attempt::acknowledged)
                .forEach(attempt -> savedByMs.merge(attempt.reading(), attempt.latestClockMs(), Math::min));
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
            // A second that began during a hold may wait for its own backlog until its own deadline.
            long oldest = Math.floorDiv(attempt.earliestClockMs() - 2 * outage.latenessMs(), 1000);
            CHECK.require(
                    LongStream.rangeClosed(oldest, attempt.slide())
                                    .anyMatch(slide -> maybeShort.computeIfAbsent(
                                            Place.of(history, attempt.reading(), slide), this::mayHaveBeenShort))
                            || mayHaveBeenImporting(place.partition(), attempt.earliestClockMs())
                            || mayHaveBeenHeldUp(attempt)
                            || !hadTimeToClose(attempt, place),
                    "%s was saved past the lateness, though no second up to %s was short of %s",
                    attempt,
                    place,
                    mostUsual(place));
        }
    }

    /** Whether a node may lately have given notice that a reading of this second or an earlier one was slow. */
    private boolean mayHaveBeenHeldUp(Attempt attempt) {
        return history.attempts.stream().anyMatch(other -> {
            long sentMs = other.earliestClockMs() + History.CLOCK_ERROR_MS;
            long endedMs = other.verdict() == null
                    ? sentMs + NODE_PATIENCE_MS
                    : other.latestClockMs() - History.CLOCK_ERROR_MS;
            return other.slide() <= attempt.slide()
                    && sentMs + SLOW_MS <= Math.min(endedMs, attempt.latestClockMs())
                    && endedMs + NOTICE_MS >= attempt.earliestClockMs()
                    && Place.of(history, other.reading(), other.slide())
                            .equals(Place.of(history, attempt.reading(), other.slide()));
        });
    }

    /** Until a leader has logged its close, a second takes readings. One that saved a reading was at work until the next fault. */
    private boolean hadTimeToClose(Attempt attempt, Place place) {
        long dueAtMs = LateReadingsAreRefused.dueAtMs(history, attempt.slide());
        return history.attempts.stream()
                .anyMatch(other -> other.verdict() == Verdict.SAVED
                        && other.earliestClockMs() >= dueAtMs
                        && other.latestClockMs() + DECISION_MS < attempt.earliestClockMs()
                        && !wasInterrupted(other.latestClockMs() - History.CLOCK_ERROR_MS)
                        && Place.of(history, other.reading(), other.slide()).partition() == place.partition());
    }

    private boolean wasInterrupted(long fromMs) {
        return !history.faultsAtMs.subSet(fromMs, fromMs + DECISION_MS).isEmpty();
    }

    /** By the count, for a hold that has begun to run out, or else by the brute force on what had surely come. A partition may not have heard of successors. */
    private boolean mayHaveBeenShort(Place place) {
        long dueAtMs = LateReadingsAreRefused.dueAtMs(history, place.slide());
        List<Reading> come = counted.stream()
                .filter(reading -> reading.second() + 1 < place.slide()
                        || savedByMs.getOrDefault(reading, Long.MAX_VALUE) < dueAtMs)
                .toList();
        List<Reading> own = come.stream()
                .filter(reading -> Place.of(history, reading, place.slide()).equals(place))
                .toList();
        long count = own.stream()
                .filter(reading -> reading.second() + 1 == place.slide())
                .count();
        double usual = (double) mostUsual(place);
        ShortSeconds.Question question = new ShortSeconds.Question(
                place.slide(), place.slide(), Long.MIN_VALUE, dueAtMs / 1000 + 1, outage.below(), true);
        return count < outage.below() * usual - Math.sqrt(usual)
                || Stream.of(own, come)
                        .anyMatch(readings ->
                                ShortSecondsAreHeld.modelOf(readings.stream()).isShort(question, false));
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
}
