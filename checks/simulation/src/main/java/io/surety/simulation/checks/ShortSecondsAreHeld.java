package io.surety.simulation.checks;

import io.surety.protocol.Outage;
import io.surety.protocol.Verdict;
import io.surety.reference.Reading;
import io.surety.reference.ShortSeconds;
import io.surety.simulation.history.Attempt;
import io.surety.simulation.history.History;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Within its stream's {@code outage.lateness}, no reading is late for a second that the brute force finds short. */
final class ShortSecondsAreHeld {
    private static final Check CHECK = new Check(ShortSecondsAreHeld.class);

    /** A key is not waited for if its next reading may have been refused for the rate. */
    private static final int SLIDES_OF_A_GAP = 5;

    private ShortSecondsAreHeld() {}

    static void check(Evidence evidence, Outage outage, Map<Place, Attempt> refused, Set<Reading> counted) {
        History history = evidence.history;
        NavigableSet<Long> full = history.attempts.stream()
                .filter(attempt -> attempt.verdict() == Verdict.OVER_RATE)
                .map(Attempt::slide)
                .collect(Collectors.toCollection(TreeSet::new));
        refused.forEach((place, attempt) -> {
            long slide = place.slide();
            List<Reading> own = counted.stream()
                    .filter(reading -> Place.of(history, reading, slide).equals(place))
                    .toList();
            long writtenOff = mayBeWrittenOffThrough(evidence, outage, place);
            // The partition may have heard from none of the others, and have had none of the later readings.
            boolean isShort = full.subSet(slide - SLIDES_OF_A_GAP, slide + SLIDES_OF_A_GAP)
                            .isEmpty()
                    && Stream.of(own, counted)
                            .allMatch(readings -> isShort(readings.stream(), slide, writtenOff, outage)
                                    && isShort(
                                            readings.stream().filter(each -> each.second() < slide),
                                            slide,
                                            writtenOff,
                                            outage));
            CHECK.require(!isShort, "%s is short, and yet refused %s", place, attempt);
        });
    }

    static ShortSeconds modelOf(Stream<Reading> readings) {
        ShortSeconds model = new ShortSeconds();
        readings.forEach(reading -> model.add(reading.key(), reading.second() + 1, 1));
        return model;
    }

    /** Keys that stopped are not waited for once they may have been freed, or a hold may have run out. A child may not know them. */
    private static long mayBeWrittenOffThrough(Evidence evidence, Outage outage, Place place) {
        History history = evidence.history;
        if (history.layout.afterSlideOf(place.partition()) != null) {
            return place.slide();
        }
        long rememberMs = Math.min(
                history.schema.before().rememberMs(), history.schema.after().rememberMs());
        Map<Long, Result> ledger = evidence.resultsOf(history.setup.ledger());
        long slide = place.slide() - 1;
        for (; (place.slide() - slide) * 1000 + outage.latenessMs() < rememberMs; slide--) {
            Result result = ledger.get(slide);
            if (result == null
                    || result.heading().decidedAtMs() + History.CLOCK_ERROR_MS >= slide * 1000 + outage.latenessMs()) {
                break;
            }
        }
        return slide;
    }

    private static boolean isShort(Stream<Reading> readings, long slide, long writtenOff, Outage outage) {
        return modelOf(readings)
                .isShort(new ShortSeconds.Question(slide, slide, writtenOff, slide, outage.below(), false));
    }
}
