package io.surety.simulation.checks;

import io.surety.query.Json;
import io.surety.reference.Reading;
import io.surety.simulation.history.Attempt;
import io.surety.simulation.history.History;
import io.surety.simulation.history.ReadBack;
import io.surety.simulation.history.Sighting;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** A read of the past gives each reading that counts once, and no other, or it ends in an error. */
final class ThePastIsWhatWasSaved {
    private static final Check CHECK = new Check(ThePastIsWhatWasSaved.class);

    private ThePastIsWhatWasSaved() {}

    static void check(Evidence evidence, Set<Reading> counted) {
        History history = evidence.history;
        Set<Reading> possible = history.attempts.stream()
                .filter(attempt -> attempt.acknowledged() || attempt.inDoubt())
                .map(Attempt::reading)
                .collect(Collectors.toSet());
        Set<Reading> acknowledged = history.attempts.stream()
                .filter(Attempt::acknowledged)
                .map(Attempt::reading)
                .collect(Collectors.toSet());
        for (ReadBack read : history.readBacks) {
            String which = "the read of home " + read.home() + " in [" + read.fromMs() + ", " + read.untilMs() + ")";
            Set<Reading> got = new HashSet<>();
            for (String line : read.lines()) {
                Reading reading = parse(line);
                CHECK.require(got.add(reading), "%s has %s twice", which, line);
                CHECK.require(possible.contains(reading) && wants(read, reading), "%s has %s", which, line);
            }
            if (read.whole()) {
                List<Reading> lacking = acknowledged.stream()
                        .filter(reading -> wants(read, reading) && !got.contains(reading))
                        .toList();
                CHECK.require(lacking.isEmpty(), "%s lacks %s", which, lacking);
                CHECK.require(
                        wholeSeconds(read, got).equals(wholeSeconds(read, counted)),
                        "%s differs from what the ledger counted",
                        which);
                got.stream().findAny().ifPresent(_ -> Sighting.READ_BACK.countIn(evidence.sightings));
            }
        }
        long rememberMs = Math.min(
                history.schema.before().rememberMs(), history.schema.after().rememberMs());
        history.readsGoneBefore.forEach((oldest, clockMs) -> CHECK.require(
                oldest * 1000 + rememberMs <= clockMs, "readings before %d were gone at %d", oldest, clockMs));
    }

    /** The ledger tells a plug's values in a second, but not their times. */
    private static Map<List<?>, Long> wholeSeconds(ReadBack read, Collection<Reading> readings) {
        return readings.stream()
                .filter(reading -> wants(read, reading))
                .filter(reading ->
                        reading.second() * 1000 >= read.fromMs() && (reading.second() + 1) * 1000 <= read.untilMs())
                .collect(Collectors.groupingBy(
                        reading -> List.of(reading.key(), reading.second(), reading.value()), Collectors.counting()));
    }

    private static boolean wants(ReadBack read, Reading reading) {
        return reading.timeMs() >= read.fromMs()
                && reading.timeMs() < read.untilMs()
                && (read.home() == null || read.home().equals(reading.key().getFirst()));
    }

    private static Reading parse(String line) {
        JsonNode row = Json.MAPPER.readTree(line);
        return Reading.of(
                row.get("home").asLong(),
                row.get("plug").asLong(),
                thousandths(row.get("ts")),
                thousandths(row.get("load")));
    }

    private static long thousandths(JsonNode number) {
        return new BigDecimal(number.asString()).movePointRight(3).longValueExact();
    }
}
