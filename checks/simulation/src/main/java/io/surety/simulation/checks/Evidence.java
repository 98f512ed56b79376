package io.surety.simulation.checks;

import io.surety.reference.Reading;
import io.surety.reference.StreamModel;
import io.surety.simulation.history.History;
import io.surety.simulation.history.Session;
import io.surety.simulation.history.Sighting;
import io.surety.simulation.setup.Task;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A history with its lines parsed, and what the checks have learnt from it so far. */
public final class Evidence {
    /** Of one home, in a partition with up to three stripes of key ids. */
    private static final int SURELY_DENSE_READINGS = 576;

    final History history;
    final Map<Session, List<Result>> sessions = new LinkedHashMap<>();
    /** One copy of each result that anyone saw: with its rows, if anyone asked for them. */
    final Map<Task, NavigableMap<Long, Result>> results = new LinkedHashMap<>();

    final Map<Task, Set<Result.Removal>> removals = new LinkedHashMap<>();
    /** The readings that count. */
    final StreamModel truth;

    final Map<Sighting, Long> sightings = new EnumMap<>(Sighting.class);

    private Evidence(History history) {
        this.history = history;
        this.truth = new StreamModel(history.setup.schema().latenessMs());
        for (Session session : history.sessions) {
            sessions.put(
                    session, Result.allOf(session, removals.computeIfAbsent(session.task, _ -> new HashSet<>())::add));
        }
        sessions.forEach((session, seen) -> {
            NavigableMap<Long, Result> bySlide = results.computeIfAbsent(session.task, _ -> new TreeMap<>());
            seen.forEach(result ->
                    bySlide.merge(result.windowEnd(), result, (first, later) -> first.rows() == null ? later : first));
        });
    }

    /** Throws the first {@link Violation} of a promise, or says what the history showed. */
    public static Map<Sighting, Long> check(History history) {
        Evidence evidence = new Evidence(history);
        CutOffNodesFallSilent.check(evidence);
        AnsweredDeletionsHold.check(evidence);
        Set<Reading> counted = AcknowledgedReadingsCountOnce.check(evidence);
        counted.forEach(evidence.truth::save);
        LateReadingsAreRefused.check(evidence, counted);
        ThePastIsWhatWasSaved.check(evidence, counted);
        ResultsAreInOrderAndTrue.check(evidence);
        QueriesAreAnsweredExactly.check(evidence);
        LabelsKeepTheContract.check(evidence);
        SilentHomesAreAccountedFor.check(evidence);
        ResultsAreCountedOnce.check(evidence);
        TwoFaultsStopNothing.check(evidence);
        if (history.layout.splits() > 0) {
            evidence.sightings.put(Sighting.SPLIT, history.layout.splits());
        }
        evidence.countDenseSeconds(counted);
        return evidence.sightings;
    }

    private void countDenseSeconds(Set<Reading> counted) {
        counted.stream()
                .collect(Collectors.groupingBy(
                        reading -> List.of(reading.key().getFirst(), reading.second()), Collectors.counting()))
                .values()
                .stream()
                .filter(readings -> readings >= SURELY_DENSE_READINGS)
                .forEach(_ -> Sighting.DENSE_SECOND.countIn(sightings));
    }

    NavigableMap<Long, Result> resultsOf(Task task) {
        return results.getOrDefault(task, new TreeMap<>());
    }

    Set<Integer> partitionsOf(Map<List<Long>, List<Long>> rows, long slide) {
        return rows.keySet().stream().map(key -> partitionOf(key, slide)).collect(Collectors.toSet());
    }

    /** The partition of a row whose key starts with a home, at a slide. */
    int partitionOf(List<Long> key, long slide) {
        return history.layout.partitionOf(key.getFirst() / Result.UNIT, slide);
    }
}
