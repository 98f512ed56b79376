package io.surety.simulation.checks;

import io.surety.api.ClusterStatus;
import io.surety.simulation.setup.Task;
import java.util.Collection;
import java.util.Map;
import java.util.stream.Collectors;

/** The status counts each result that subscribers saw, under the label that they saw, and no more than were decided. */
final class ResultsAreCountedOnce {
    private static final Check CHECK = new Check(ResultsAreCountedOnce.class);

    private ResultsAreCountedOnce() {}

    static void check(Evidence evidence) {
        for (Task task : evidence.results.keySet()) {
            evidence.history.lastTaskStatuses.stream()
                    .filter(status -> status.name().equals(task.name()))
                    .forEach(status ->
                            check(status, task, evidence.resultsOf(task).values()));
        }
    }

    private static void check(ClusterStatus.TaskStatus status, Task task, Collection<Result> seen) {
        Map<String, Long> outcomes = seen.stream()
                .collect(
                        Collectors.groupingBy(result -> outcome(result.heading().label()), Collectors.counting()));
        outcomes.forEach((outcome, count) -> CHECK.require(
                status.results().getOrDefault(outcome, 0L) >= count,
                "subscribers of %s saw %s, but its status counts %s",
                task.name(),
                outcomes,
                status.results()));
        long decided = status.newest() == null || status.first() == null
                ? 0
                : (status.newest() - status.first()) / task.slideSeconds() + 1;
        CHECK.require(
                status.results().values().stream().mapToLong(Long::longValue).sum() <= decided,
                "%s has had %d results, but its status counts %s",
                task.name(),
                decided,
                status.results());
    }

    private static String outcome(Result.Label label) {
        if (label.delayed()) {
            return "delayed";
        }
        return label.degraded() ? "degraded" : "kept";
    }
}
