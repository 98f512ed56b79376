package io.surety.cluster.planning;

import io.surety.cluster.catalog.ClusterMap;
import io.surety.cluster.catalog.Draft;
import io.surety.cluster.catalog.Overload;
import io.surety.cluster.catalog.Part;
import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.catalog.TaskEntry;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which tasks give way when CPU is short, and when they come back. It takes one step at a time and then looks
 * again. A task comes back only if its measured cost would fit, and a mistake doubles the wait for the next try.
 */
final class Relief {
    private static final int SURVEYS_PER_STEP = 2;
    /** How long moves to idle nodes are given to end a shortage before any task gives way. */
    private static final int SURVEYS_FOR_MOVES = 10;

    private static final double IDLE = 0.5;
    private static final double FITS = 0.7;
    private static final int LEAST_CALM_SURVEYS = 4;
    private static final int MOST_CALM_SURVEYS = 256;
    private static final long RELAPSE_MS = 120_000;

    /** The order in which tasks give way. */
    private static final Comparator<TaskEntry> WEAKEST_FIRST = Comparator.comparingInt(Relief::priority)
            .thenComparing(task -> task.definition().contract().fallback() == null)
            .thenComparing(Comparator.comparingLong(TaskEntry::id).reversed());

    private int shortSurveys;
    private int surveysGivenToMoves;
    private int calmSurveys;
    private int calmNeeded = LEAST_CALM_SURVEYS;
    private long relapseUntilMs = Long.MIN_VALUE;

    void plan(Draft draft, Loads loads, List<TaskEntry> strained, long nowMs) {
        ClusterMap map = draft.map();
        List<Part> parts = Part.allOf(map);
        List<TaskEntry> lightened = map.tasks().stream()
                .filter(task -> map.overload().lightens(task.id()))
                .sorted(WEAKEST_FIRST)
                .toList();
        List<String> shortNodes = shortNodes(parts, loads::busy, Loads.SHORT);
        if (!shortNodes.isEmpty() && !strained.isEmpty()) {
            calmSurveys = 0;
            if (++shortSurveys >= SURVEYS_PER_STEP) {
                shortSurveys = 0;
                declare(draft, loads, shortNodes, strained);
                if (!waitsForMoves(parts, loads)) {
                    lightenNext(draft, strained, nowMs);
                }
            }
            return;
        }
        shortSurveys = 0;
        boolean fits = lightened.isEmpty()
                || shortNodes(parts, busyWith(map, loads, lightened.getLast()), FITS)
                        .isEmpty();
        calmSurveys = fits && map.overload().declared() ? calmSurveys + 1 : 0;
        if (calmSurveys >= (lightened.isEmpty() ? LEAST_CALM_SURVEYS : calmNeeded)) {
            calmSurveys = 0;
            restoreNext(draft, lightened, nowMs);
        }
    }

    /** One busy replica delays nothing, since the others answer. Returns the busy nodes of a part that has two. */
    private static List<String> shortNodes(List<Part> parts, ToDoubleFunction<String> busy, double limit) {
        return parts.stream()
                .filter(part -> part.started() && part.kind() != Part.Kind.CONTROL)
                .map(part -> part.placement().replicas().stream()
                        .filter(node -> busy.applyAsDouble(node) >= limit)
                        .sorted()
                        .toList())
                .filter(nodes -> nodes.size() >= 2)
                .findFirst()
                .orElse(List.of());
    }

    /** How busy each node would be if all its replicas computed a task again. */
    private static ToDoubleFunction<String> busyWith(ClusterMap map, Loads loads, TaskEntry task) {
        List<PartitionEntry> partitions =
                map.stream(task.streamId()).orElseThrow().currentPartitions();
        double coresEach = loads.nodes().values().stream()
                        .mapToDouble(node -> node.taskCores().getOrDefault(task.id(), 0.0))
                        .sum()
                / partitions.size();
        Map<String, Double> added = new HashMap<>();
        partitions.stream()
                .flatMap(partition -> partition.placement().replicas().stream().skip(1))
                .forEach(node -> added.merge(node, coresEach, Double::sum));
        return node -> loads.busy(node) + added.getOrDefault(node, 0.0) / loads.cores(node);
    }

    private static void declare(Draft draft, Loads loads, List<String> nodes, List<TaskEntry> strained) {
        if (!draft.map().overload().declared()) {
            String cause = "CPU is short on " + String.join(", ", nodes);
            draft.setOverload(new Overload(cause, List.of()));
            draft.record(
                    "declared an overload",
                    cause + " ("
                            + Math.round(100
                                    * nodes.stream()
                                            .mapToDouble(loads::busy)
                                            .max()
                                            .orElseThrow()) + "% busy), and " + lateTasks(strained));
        }
    }

    private boolean waitsForMoves(List<Part> parts, Loads loads) {
        boolean moving = parts.stream()
                .flatMap(part -> Stream.ofNullable(part.placement().move()))
                .anyMatch(move -> loads.answered(move.to()) && loads.busy(move.to()) < IDLE);
        surveysGivenToMoves += moving ? SURVEYS_PER_STEP : 0;
        return moving && surveysGivenToMoves <= SURVEYS_FOR_MOVES;
    }

    /** No task gives way to one of lower priority, and one with no fallback only to one of higher priority. */
    private void lightenNext(Draft draft, List<TaskEntry> strained, long nowMs) {
        ClusterMap map = draft.map();
        int strongest = strained.stream().mapToInt(Relief::priority).max().orElseThrow();
        map.tasks().stream()
                .filter(task -> task.first() != null
                        && task.plan().keyed() != null
                        && !map.overload().lightens(task.id()))
                .filter(task -> priority(task) < strongest
                        || (priority(task) == strongest
                                && task.definition().contract().fallback() != null))
                .min(WEAKEST_FIRST)
                .ifPresent(task -> {
                    calmNeeded = nowMs < relapseUntilMs
                            ? Math.min(MOST_CALM_SURVEYS, 2 * calmNeeded)
                            : map.overload().lightened().isEmpty() ? LEAST_CALM_SURVEYS : calmNeeded;
                    relapseUntilMs = Long.MIN_VALUE;
                    draft.setOverload(new Overload(
                            map.overload().cause(),
                            Stream.concat(map.overload().lightened().stream(), Stream.of(task.id()))
                                    .toList()));
                    draft.record(
                            "left " + task.name() + " to one replica of each partition",
                            "overload: " + lateTasks(strained));
                });
    }

    private void restoreNext(Draft draft, List<TaskEntry> lightened, long nowMs) {
        if (lightened.isEmpty()) {
            surveysGivenToMoves = 0;
            draft.setOverload(Overload.NONE);
            draft.record("ended the overload", "no task is late for want of CPU");
        } else {
            relapseUntilMs = nowMs + RELAPSE_MS;
            draft.setOverload(new Overload(
                    draft.map().overload().cause(),
                    lightened.stream()
                            .limit(lightened.size() - 1L)
                            .map(TaskEntry::id)
                            .toList()));
            draft.record("restored " + lightened.getLast().name(), "there is CPU for all its replicas again");
        }
    }

    private static String lateTasks(List<TaskEntry> strained) {
        return "results are at or past their ceiling for "
                + strained.stream().limit(5).map(TaskEntry::name).collect(Collectors.joining(", "));
    }

    private static int priority(TaskEntry task) {
        return task.definition().contract().priority();
    }
}
