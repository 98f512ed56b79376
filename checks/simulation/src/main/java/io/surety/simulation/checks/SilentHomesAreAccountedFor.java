package io.surety.simulation.checks;

import io.surety.simulation.setup.Task;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;

/** Under {@code keys: silent}, a true row that a result lacks is called withheld, and its coverage does not overlook it. */
final class SilentHomesAreAccountedFor {
    private static final Check CHECK = new Check(SilentHomesAreAccountedFor.class);

    private SilentHomesAreAccountedFor() {}

    static void check(Evidence evidence) {
        if (evidence.history.setup.closesEarly()) {
            evidence.results.forEach((task, results) -> check(evidence, task, results));
        }
    }

    private static void check(Evidence evidence, Task task, NavigableMap<Long, Result> results) {
        Set<List<Long>> lastKnown = new HashSet<>();
        for (Result result : results.values()) {
            long slide = result.windowEnd();
            Map<List<Long>, List<Long>> rows = result.rows();
            if (rows == null || result.label().complete() || !results.containsKey(slide - task.slideSeconds())) {
                lastKnown.clear();
            } else {
                Set<List<Long>> trueKeys =
                        TrueRows.of(task, evidence.truth, slide, 0).keySet();
                Set<Long> missing = homesOf(trueKeys);
                missing.removeAll(homesOf(rows.keySet()));
                // A partition that is withheld whole may have reported newer counts than any result has shown.
                Set<Integer> present = evidence.partitionsOf(rows, slide);
                lastKnown.removeIf(key ->
                        !missing.contains(key.getFirst()) || !present.contains(evidence.partitionOf(key, slide)));
                CHECK.require(
                        result.label().coverage() * (rows.size() + lastKnown.size()) <= rows.size() + 1e-6,
                        "%s: the rows %s are withheld, but %s",
                        task.name(),
                        lastKnown,
                        result);
                checkRemovals(evidence, task, slide, trueKeys, homesOf(rows.keySet()));
            }
            lastKnown.addAll(rows == null ? Set.of() : rows.keySet());
        }
    }

    private static void checkRemovals(
            Evidence evidence, Task task, long slide, Set<List<Long>> trueKeys, Set<Long> shown) {
        for (Result.Removal removal : evidence.removals.getOrDefault(task, Set.of())) {
            CHECK.require(
                    removal.windowEnd() != slide
                            || !(removal.withheld()
                                    ? shown.contains(removal.key().getFirst())
                                    : trueKeys.contains(removal.key())),
                    "%s: homes %s are shown, but %s",
                    task.name(),
                    shown,
                    removal);
        }
    }

    private static Set<Long> homesOf(Set<List<Long>> keys) {
        return keys.stream().map(List::getFirst).collect(Collectors.toCollection(HashSet::new));
    }
}
