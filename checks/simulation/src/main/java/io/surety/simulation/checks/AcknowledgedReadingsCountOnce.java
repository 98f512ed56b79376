package io.surety.simulation.checks;

import io.surety.protocol.Verdict;
import io.surety.reference.Reading;
import io.surety.simulation.history.Attempt;
import io.surety.simulation.history.Sighting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Promise 1: an acknowledged reading is never lost or counted twice, and a refused one never counts. The ledger task's
 * rows must be explained by the acknowledged readings plus some of those whose sender never learnt their fate.
 */
final class AcknowledgedReadingsCountOnce {
    private static final Check CHECK = new Check(AcknowledgedReadingsCountOnce.class);

    private record Cell(long slide, List<Long> key) {}

    private AcknowledgedReadingsCountOnce() {}

    /** Returns the readings that count. */
    static Set<Reading> check(Evidence evidence) {
        Map<Cell, Map<Long, List<Attempt>>> attempts = new HashMap<>();
        for (Attempt attempt : evidence.history.attempts) {
            attempts.computeIfAbsent(
                            new Cell(
                                    attempt.slide(),
                                    TrueRows.keyOf(attempt.reading().key())),
                            _ -> new TreeMap<>())
                    .computeIfAbsent(attempt.reading().timeMs(), _ -> new ArrayList<>())
                    .add(attempt);
        }
        Map<Cell, List<Long>> ledger = new HashMap<>();
        evidence.resultsOf(evidence.history.setup.ledger())
                .forEach((slide, result) -> Objects.requireNonNullElse(result.rows(), Map.<List<Long>, List<Long>>of())
                        .forEach((key, row) -> ledger.put(new Cell(slide, key), row)));
        ledger.forEach((cell, row) ->
                CHECK.require(attempts.containsKey(cell), "nothing was sent for %s, which has %s", cell, row));

        Set<Reading> counted = new HashSet<>();
        attempts.forEach((cell, byTime) -> {
            List<Long> row = ledger.getOrDefault(cell, List.of());
            List<List<Reading>> explanations = explanations(byTime).stream()
                    .filter(readings -> TrueRows.ledgerRow(readings).equals(row))
                    .toList();
            CHECK.require(!explanations.isEmpty(), "%s has the ledger row %s after %s", cell, row, byTime.values());
            // Equal loads can explain a row in several ways. No result depends on which it was.
            counted.addAll(explanations.stream()
                    .min(Comparator.comparingLong(readings -> readings.stream()
                            .filter(reading -> !LateReadingsAreRefused.sentInTime(
                                    evidence.history, reading, Objects.requireNonNull(byTime.get(reading.timeMs()))))
                            .count()))
                    .orElseThrow());
        });
        Set<Reading> unannounced = new HashSet<>(counted);
        evidence.history.attempts.stream()
                .filter(Attempt::acknowledged)
                .forEach(attempt -> unannounced.remove(attempt.reading()));
        unannounced.forEach(_ -> Sighting.SAVED_UNKNOWN_TO_SENDER.countIn(evidence.sightings));
        return counted;
    }

    /** Every set of readings that the verdicts for one plug and second allow. */
    private static List<List<Reading>> explanations(Map<Long, List<Attempt>> byTime) {
        List<List<Reading>> sets = List.of(List.of());
        for (List<Attempt> identity : byTime.values()) {
            CHECK.require(
                    identity.stream()
                                    .filter(attempt -> attempt.verdict() == Verdict.SAVED)
                                    .count()
                            <= 1,
                    "one identity was saved twice: %s",
                    identity);
            List<List<Reading>> extended = new ArrayList<>();
            if (identity.stream()
                    .noneMatch(attempt -> attempt.acknowledged() || attempt.verdict() == Verdict.CONFLICT)) {
                extended.addAll(sets);
            }
            for (Reading winner : identity.stream()
                    .filter(attempt -> attempt.acknowledged() || attempt.inDoubt())
                    .map(Attempt::reading)
                    .distinct()
                    .toList()) {
                if (identity.stream().allMatch(attempt -> agrees(attempt, winner))) {
                    sets.forEach(set -> extended.add(
                            Stream.concat(set.stream(), Stream.of(winner)).toList()));
                }
            }
            sets = extended;
        }
        return sets;
    }

    /** Whether a verdict is true, given the reading that holds its identity in the end. */
    private static boolean agrees(Attempt attempt, Reading winner) {
        return switch (attempt.verdict()) {
            case null -> true;
            case SAVED, DUPLICATE -> attempt.reading().equals(winner);
            case CONFLICT -> !attempt.reading().equals(winner);
            case LATE -> attempt.mayHaveCounted();
            // Another send of it may come when its time has.
            case FUTURE -> true;
            case OVER_RATE, INVALID -> false;
        };
    }
}
