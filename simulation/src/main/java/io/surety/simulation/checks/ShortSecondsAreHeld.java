package io.surety.simulation.checks;

import io.surety.protocol.Outage;
import io.surety.protocol.Verdict;
import io.surety.reference.Reading;
import io.surety.reference.ShortSeconds;
import io.surety.simulation.history.Attempt;
import io.surety.simulation.history.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Within its stream's {@code outage.lateness}, no reading is late for a second that the brute force finds short. */
final class ShortSecondsAreHeld {
    private static final Check CHECK = new Check(ShortSecondsAreHeld.class);

    /** A key is not waited for if its next reading may have been refused for the rate. */
    private static final int SLIDES_OF_A_GAP = 5;

    private ShortSecondsAreHeld() {}

    static void check(History history, Set<Reading> counted) {
        Outage outage = history.setup.stream().outage();
        if (outage == null) {
            return;
        }
        Map<Place, Attempt> refused = new HashMap<>();
        NavigableSet<Long> full = new TreeSet<>();
        for (Attempt attempt : history.attempts) {
            if (attempt.verdict() == Verdict.OVER_RATE) {
                full.add(attempt.slide());
            } else if (attempt.verdict() == Verdict.LATE
                    && attempt.latestClockMs() < attempt.slide() * 1000 + outage.latenessMs()) {
                refused.put(Place.of(history, attempt.reading(), attempt.slide()), attempt);
            }
        }
        refused.forEach((place, attempt) -> {
            long slide = place.slide();
            List<Reading> own = counted.stream()
                    .filter(reading -> Place.of(history, reading, slide).equals(place))
                    .toList();
            // The partition may have heard from none of the others, and have had none of the later readings.
            boolean isShort = full.subSet(slide - SLIDES_OF_A_GAP, slide + SLIDES_OF_A_GAP)
                            .isEmpty()
                    && Stream.of(own, counted)
                            .allMatch(readings -> isShort(readings.stream(), slide, outage)
                                    && isShort(readings.stream().filter(each -> each.second() < slide), slide, outage));
            CHECK.require(!isShort, "%s is short, and yet refused %s", place, attempt);
        });
    }

    static ShortSeconds modelOf(Stream<Reading> readings) {
        ShortSeconds model = new ShortSeconds();
        readings.forEach(reading -> model.add(reading.key(), reading.second() + 1, 1));
        return model;
    }

    private static boolean isShort(Stream<Reading> readings, long slide, Outage outage) {
        return modelOf(readings).isShort(new ShortSeconds.Question(slide, slide, slide, slide, outage.below(), false));
    }
}
