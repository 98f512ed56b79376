package io.surety.simulation.checks;

import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.reference.Reading;
import io.surety.simulation.history.Attempt;
import io.surety.simulation.history.History;
import io.surety.simulation.history.Sighting;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Promise 4: a reading that comes after its second has closed is refused. No refusal is given without its cause. */
final class LateReadingsAreRefused {
    private static final Check CHECK = new Check(LateReadingsAreRefused.class);

    private LateReadingsAreRefused() {}

    static void check(Evidence evidence, Set<Reading> counted) {
        History history = evidence.history;
        Map<Reading, List<Attempt>> attempts =
                history.attempts.stream().collect(Collectors.groupingBy(Attempt::reading));
        for (Reading reading : counted) {
            List<Attempt> sent = Objects.requireNonNull(attempts.get(reading));
            CHECK.require(sentInTime(history, reading, sent), "a reading counts that was never sent in time: %s", sent);
        }
        Map<Long, Long> perSlide =
                counted.stream().collect(Collectors.groupingBy(reading -> reading.second() + 1, Collectors.counting()));
        perSlide.forEach((slide, count) -> CHECK.require(
                history.maxRate.possibleAt(slide).stream().anyMatch(rate -> rate == 0 || count <= rate),
                "slide %s holds %s readings under the max_rate %s",
                slide,
                count,
                history.maxRate));
        for (Attempt attempt : history.attempts) {
            Verdict verdict = attempt.verdict();
            if (verdict != null) {
                long count = perSlide.getOrDefault(attempt.slide(), 0L);
                CHECK.require(
                        hasCause(history, attempt, verdict, count),
                        "%s has no cause; its slide holds %s readings",
                        attempt,
                        count);
                (attempt.mayHaveCounted() ? Sighting.FORGOTTEN : Sighting.valueOf(verdict.name()))
                        .countIn(evidence.sightings);
                if (verdict == Verdict.SAVED
                        && attempt.earliestClockMs() >= attempt.slide() * 1000 + history.longestLatenessMs()) {
                    Sighting.SAVED_WHILE_HELD.countIn(evidence.sightings);
                }
            }
        }
        ShortSecondsAreHeld.check(history, counted);
    }

    /** Whether some attempt can have saved the reading. */
    static boolean sentInTime(History history, Reading reading, List<Attempt> attempts) {
        return attempts.stream()
                .anyMatch(attempt -> attempt.reading().equals(reading)
                        && (attempt.acknowledged() || attempt.inDoubt())
                        && inTime(history, attempt));
    }

    private static boolean inTime(History history, Attempt attempt) {
        Outage outage = history.setup.stream().outage();
        long latenessMs = outage != null
                ? outage.latenessMs()
                : latenesses(history, attempt).getMax();
        return attempt.earliestClockMs() < attempt.slide() * 1000 + latenessMs
                && attempt.reading().timeMs()
                                - either(history, StreamSchema::aheadMs).getMax()
                        <= attempt.latestClockMs();
    }

    private static boolean hasCause(History history, Attempt attempt, Verdict verdict, long readingsInSlide) {
        return switch (verdict) {
            case SAVED -> inTime(history, attempt);
            case DUPLICATE, CONFLICT -> true;
            case LATE ->
                attempt.latestClockMs()
                        >= attempt.slide() * 1000
                                + latenesses(history, attempt).getMin()
                                + (attempt.mayHaveCounted()
                                        ? either(history, StreamSchema::rememberMs)
                                                .getMin()
                                        : 0);
            case FUTURE ->
                attempt.reading().timeMs()
                        > attempt.earliestClockMs()
                                + either(history, StreamSchema::aheadMs).getMin();
            case OVER_RATE ->
                history.maxRate.possibleAt(attempt.slide()).stream()
                        .anyMatch(rate -> rate > 0 && 5 * readingsInSlide >= 4 * rate);
            case INVALID -> false;
        };
    }

    private static LongSummaryStatistics latenesses(History history, Attempt attempt) {
        return history.schema.possibleAt(attempt.slide()).stream()
                .mapToLong(StreamSchema::latenessMs)
                .summaryStatistics();
    }

    private static LongSummaryStatistics either(History history, ToLongFunction<StreamSchema> field) {
        return Stream.of(history.schema.before(), history.schema.after())
                .mapToLong(field)
                .summaryStatistics();
    }
}
