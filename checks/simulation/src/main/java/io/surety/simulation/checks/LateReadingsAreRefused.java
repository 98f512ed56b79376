package io.surety.simulation.checks;

import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.reference.Reading;
import io.surety.simulation.history.Attempt;
import io.surety.simulation.history.Changing;
import io.surety.simulation.history.History;
import io.surety.simulation.history.Sighting;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
                history.maxRate.at(slide) == 0 || count <= history.maxRate.at(slide),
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
        Outage outage = history.setup.stream().outage();
        if (outage != null) {
            Map<Place, Attempt> refused = refusedBeforeDeadline(history, outage, counted);
            ShortSecondsAreHeld.check(evidence, outage, refused, counted);
            ThinSecondsAreHeld.check(history, outage, refused, counted);
        }
        OnlyShortSecondsAreHeld.check(evidence, counted);
    }

    /** One for each second that closed before it had to. */
    private static Map<Place, Attempt> refusedBeforeDeadline(History history, Outage outage, Set<Reading> counted) {
        Map<Object, List<Reading>> byHome = counted.stream()
                .collect(Collectors.groupingBy(reading -> reading.key().getFirst()));
        Map<Place, Attempt> refused = new HashMap<>();
        for (Attempt attempt : history.attempts) {
            Reading reading = attempt.reading();
            if (attempt.verdict() == Verdict.LATE
                    && attempt.latestClockMs() < attempt.slide() * 1000 + outage.latenessMs()
                    && (!history.setup.closesEarly()
                            || wasSilent(
                                    reading, byHome.getOrDefault(reading.key().getFirst(), List.of())))) {
                refused.put(Place.of(history, reading, attempt.slide()), attempt);
            }
        }
        return refused;
    }

    /** Whether a reading's key had reported every second until then, and its home has nothing in that second. */
    private static boolean wasSilent(Reading reading, List<Reading> ofHome) {
        LongSummaryStatistics before = ofHome.stream()
                .filter(other -> other.key().equals(reading.key()) && other.second() < reading.second())
                .mapToLong(Reading::second)
                .distinct()
                .summaryStatistics();
        return before.getCount() >= 8
                && before.getMin() + before.getCount() == reading.second()
                && ofHome.stream().noneMatch(other -> other.second() == reading.second());
    }

    /** Whether some attempt can have saved the reading. */
    static boolean sentInTime(History history, Reading reading, List<Attempt> attempts) {
        return attempts.stream()
                .anyMatch(attempt -> attempt.reading().equals(reading)
                        && (attempt.acknowledged() || attempt.inDoubt())
                        && inTime(history, attempt));
    }

    /** Whether a second was rightly held is for {@link OnlyShortSecondsAreHeld}. */
    private static boolean inTime(History history, Attempt attempt) {
        Outage outage = history.setup.stream().outage();
        long lateAtMs =
                outage != null ? attempt.slide() * 1000 + outage.latenessMs() : dueAtMs(history, attempt.slide());
        return attempt.earliestClockMs() < lateAtMs
                && during(history, attempt)
                        .anyMatch(schema -> attempt.reading().timeMs() - schema.aheadMs() <= attempt.latestClockMs());
    }

    private static boolean hasCause(History history, Attempt attempt, Verdict verdict, long readingsInSlide) {
        long dueAtMs = dueAtMs(history, attempt.slide());
        long maxRate = history.maxRate.at(attempt.slide());
        return switch (verdict) {
            case SAVED -> inTime(history, attempt);
            case DUPLICATE, CONFLICT -> true;
            case LATE ->
                attempt.mayHaveCounted()
                        ? mayBeForgotten(history, dueAtMs, attempt.latestClockMs())
                        : attempt.latestClockMs() >= dueAtMs;
            case FUTURE ->
                during(history, attempt)
                        .anyMatch(schema -> attempt.reading().timeMs() > attempt.earliestClockMs() + schema.aheadMs());
            case OVER_RATE -> maxRate > 0 && 5 * readingsInSlide >= 4 * maxRate;
            case INVALID -> false;
        };
    }

    static long dueAtMs(History history, long slide) {
        return slide * 1000 + history.schema.at(slide).latenessMs();
    }

    /** What was forgotten under the earlier remember stays so. */
    private static boolean mayBeForgotten(History history, long closedAtMs, long clockMs) {
        Changing<StreamSchema> schema = history.schema;
        return closedAtMs + schema.before().rememberMs() <= Math.min(clockMs, schema.answeredMs())
                || (clockMs >= schema.askedMs() && closedAtMs + schema.after().rememberMs() <= clockMs);
    }

    private static Stream<StreamSchema> during(History history, Attempt attempt) {
        return history.schema.between(attempt.earliestClockMs(), attempt.latestClockMs());
    }
}
