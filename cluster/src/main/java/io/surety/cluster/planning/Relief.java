package io.surety.cluster.planning;

import io.surety.cluster.catalog.ClusterMap;
import io.surety.cluster.catalog.Draft;
import io.surety.cluster.catalog.Overload;
import io.surety.cluster.catalog.Part;
import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.query.manifest.Contract;
import io.surety.query.plan.GlobalAggregate;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which tasks give way when CPU is short, and when they come back. It takes one step at a time and then looks
 * again. A task comes back only if its measured cost would fit, and a mistake doubles the wait for the next try.
 */
final class Relief {
    private static final int SURVEYS_PER_STEP = 2;
    /** How long moves to idle nodes are given to end a shortage before any task gives way. */
    private static final int SURVEYS_FOR_MOVES = 10;

    /** How long a restored task's replicas may load their windows before a shortage is taken to be lasting. */
    private static final int SURVEYS_TO_LOAD = 10;

    /** How long a task must stay late after the last step, whose backlog takes a while, before quality is given up. */
    private static final int LEAST_LATE_SURVEYS = 4;

    private static final int MOST_LATE_SURVEYS = 64;

    private static final double IDLE = 0.5;
    private static final double FITS = 0.7;
    /** What a task is taken to cost at its declared quality, over its cost on its fallback. */
    private static final double FULL_QUALITY_COST = 2;

    private static final int LEAST_CALM_SURVEYS = 4;
    private static final int MOST_CALM_SURVEYS = 256;
    private static final long RELAPSE_MS = 120_000;

    /** The order in which tasks give way. */
    private static final Comparator<TaskEntry> WEAKEST_FIRST = Comparator.comparingInt(Relief::priority)
            .thenComparing(task -> task.definition().contract().fallback() == null)
            .thenComparing(Comparator.comparingLong(TaskEntry::id).reversed());

    /** By task id, the surveys in a row that have found it late since the last step. */
    private Map<Long, Integer> lateSurveys = Map.of();

    private int lateNeeded = LEAST_LATE_SURVEYS;
    private int shortSurveys;
    private int surveysGivenToMoves;
    private int surveysLeftToLoad;
    private int calmSurveys;
    private int calmNeeded = LEAST_CALM_SURVEYS;
    private long relapseUntilMs = Long.MIN_VALUE;

    void plan(Draft draft, Loads loads, Shortfall shortfall, long nowMs) {
        List<Part> parts = Part.allOf(draft.map());
        List<String> shortNodes = shortNodes(parts, loads::busy, Loads.SHORT);
        List<TaskEntry> starved = shortNodes.isEmpty() ? List.of() : shortfall.strained();
        List<TaskEntry> stillLate = countLate(shortfall.late());
        boolean loaded = parts.stream()
                .filter(part -> part.started() && part.kind() == Part.Kind.PARTITION)
                .allMatch(part -> loads.ready(part, part.placement().replicas()));
        // The first survey after a task is restored is from before its replicas began to load.
        surveysLeftToLoad = loaded && surveysLeftToLoad < SURVEYS_TO_LOAD ? 0 : Math.max(0, surveysLeftToLoad - 1);
        shortSurveys = starved.isEmpty() || surveysLeftToLoad > 0 ? 0 : shortSurveys + 1;
        if (shortSurveys >= SURVEYS_PER_STEP) {
            shortSurveys = 0;
            declare(draft, loads, shortNodes, starved);
            if (!waitsForMoves(parts, loads)) {
                giveWay(draft, starved, stillLate, shortfall.nextToGiveWay(), nowMs);
            }
        }
        if (draft.map().overload().declared()) {
            comeBack(draft, parts, loads, starved, shortfall.nextToGiveWay(), nowMs);
        }
    }

    /** Returns the tasks that have been late for long enough to cost some task its quality. */
    private List<TaskEntry> countLate(List<TaskEntry> late) {
        lateSurveys = late.stream()
                .collect(Collectors.toMap(
                        TaskEntry::id,
                        task -> Math.min(MOST_LATE_SURVEYS, lateSurveys.getOrDefault(task.id(), 0) + 1)));
        return late.stream()
                .filter(task -> lateSurveys.getOrDefault(task.id(), 0) >= lateNeeded)
                .toList();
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

    /** Whether a task would be on time at its declared quality, given that weaker tasks would give way to it. */
    private static boolean affordsQuality(
            ClusterMap map, List<Part> parts, Loads loads, List<TaskEntry> starved, TaskEntry task) {
        ToDoubleFunction<String> added = node -> (FULL_QUALITY_COST - 1) * loads.taskCores(node, task.id());
        ToDoubleFunction<String> weaker = node -> map.tasks().stream()
                .filter(other -> priority(other) < priority(task))
                .mapToDouble(other -> loads.taskCores(node, other.id()))
                .sum();
        // If work that goes after it is on time, then so would it be with that much more.
        boolean weakerShowRoom = starved.isEmpty() && loads.sum(weaker) > Loads.SHORT * loads.sum(added);
        return weakerShowRoom
                || (starved.stream().allMatch(other -> priority(other) < priority(task))
                        && fits(
                                parts,
                                node -> loads.busy(node)
                                        + (added.applyAsDouble(node) - weaker.applyAsDouble(node))
                                                / loads.cores(node)));
    }

    /** How busy each node would be if all its replicas computed a task again. */
    private static ToDoubleFunction<String> busyOnAllReplicas(ClusterMap map, Loads loads, TaskEntry task) {
        List<PartitionEntry> partitions =
                map.stream(task.streamId()).orElseThrow().currentPartitions();
        double coresEach = loads.sum(node -> loads.taskCores(node, task.id())) / partitions.size();
        Map<String, Double> added = new HashMap<>();
        partitions.stream()
                .flatMap(partition -> partition.placement().replicas().stream().skip(1))
                .forEach(node -> added.merge(node, coresEach, Double::sum));
        return node -> loads.busy(node) + added.getOrDefault(node, 0.0) / loads.cores(node);
    }

    private static void declare(Draft draft, Loads loads, List<String> nodes, List<TaskEntry> strained) {
        if (!draft.map().overload().declared()) {
            String cause = "CPU is short on " + String.join(", ", nodes);
            draft.setOverload(new Overload(cause, List.of(), List.of()));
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

    /** The weakest task that has anything left to give first gives up its spare operators, and then its quality. */
    private void giveWay(Draft draft, List<TaskEntry> starved, List<TaskEntry> late, List<TaskEntry> next, long nowMs) {
        ClusterMap map = draft.map();
        Overload overload = map.overload();
        TaskEntry task = map.tasks().stream()
                .filter(each -> each.first() != null && each.plan().keyed() != null)
                .filter(each -> overload.lightens(each.id())
                        ? next.contains(each) && mayDegrade(map, each, late)
                        : starved.stream().anyMatch(other -> yields(each, other)))
                .min(WEAKEST_FIRST)
                .orElse(null);
        if (task == null) {
            return;
        }
        lateSurveys = Map.of();
        calmSurveys = 0;
        calmNeeded = nowMs < relapseUntilMs
                ? Math.min(MOST_CALM_SURVEYS, 2 * calmNeeded)
                : overload.lightened().isEmpty() ? LEAST_CALM_SURVEYS : calmNeeded;
        relapseUntilMs = Long.MIN_VALUE;
        String cause = "overload: " + lateTasks(starved);
        if (overload.lightens(task.id())) {
            draft.setOverload(overload.degrading(task.id(), true));
            draft.record("moved " + task.name() + " to its fallback", cause);
        } else {
            draft.setOverload(overload.lightening(task.id(), true));
            draft.record("left " + task.name() + " to one replica of each partition", cause);
        }
    }

    /** No task gives way to one of lower priority, and one with no fallback only to one of higher priority. */
    private static boolean yields(TaskEntry task, TaskEntry other) {
        return priority(task) < priority(other)
                || (priority(task) == priority(other)
                        && task.definition().contract().fallback() != null);
    }

    /** Only for keyed operators that are really late, since all other work already goes before them. */
    private static boolean mayDegrade(ClusterMap map, TaskEntry task, List<TaskEntry> late) {
        Contract.Fallback fallback = task.definition().contract().fallback();
        return fallback != null
                && fallback.rankError() > 0
                && !map.overload().degrades(task.id())
                && map.stream(task.streamId()).orElseThrow().definition().wallClock()
                && task.plan().globals().stream().anyMatch(GlobalAggregate::mayBeApproximate)
                && late.stream().anyMatch(other -> other.plan().keyed() != null && yields(task, other));
    }

    /** Quality comes back first, and does not wait for weaker tasks to catch up. Spare operators do. */
    private void comeBack(
            Draft draft, List<Part> parts, Loads loads, List<TaskEntry> starved, List<TaskEntry> next, long nowMs) {
        ClusterMap map = draft.map();
        Overload overload = map.overload();
        TaskEntry degraded = strongest(map, overload.onFallback());
        TaskEntry lightened = strongest(map, overload.lightened());
        if (degraded != null && !next.contains(degraded)) {
            // This does not wait for calm, so it is the way back to the fallback that gets longer.
            lateNeeded = Math.min(MOST_LATE_SURVEYS, 2 * lateNeeded);
            lateSurveys = Map.of();
            calmSurveys = 0;
            draft.setOverload(overload.degrading(degraded.id(), false));
            draft.record(
                    "returned " + degraded.name() + " to its declared quality", "a task of lower priority is on time");
        } else if (degraded != null) {
            if (staysCalm(affordsQuality(map, parts, loads, starved, degraded), calmNeeded)) {
                relapseUntilMs = nowMs + RELAPSE_MS;
                draft.setOverload(overload.degrading(degraded.id(), false));
                draft.record("returned " + degraded.name() + " to its declared quality", "there is CPU for it again");
            }
        } else if (lightened != null) {
            if (staysCalm(starved.isEmpty() && fits(parts, busyOnAllReplicas(map, loads, lightened)), calmNeeded)) {
                relapseUntilMs = nowMs + RELAPSE_MS;
                surveysLeftToLoad = SURVEYS_TO_LOAD;
                draft.setOverload(overload.lightening(lightened.id(), false));
                draft.record("restored " + lightened.name(), "there is CPU for all its replicas again");
            }
        } else if (staysCalm(starved.isEmpty(), LEAST_CALM_SURVEYS)) {
            surveysGivenToMoves = 0;
            lateNeeded = LEAST_LATE_SURVEYS;
            draft.setOverload(Overload.NONE);
            draft.record("ended the overload", "no task is late for want of CPU");
        }
    }

    /** Whether enough surveys in a row have been calm. If so, the count starts again. */
    private boolean staysCalm(boolean calm, int surveysNeeded) {
        calmSurveys = calm ? calmSurveys + 1 : 0;
        if (calmSurveys < surveysNeeded) {
            return false;
        }
        calmSurveys = 0;
        return true;
    }

    private static boolean fits(List<Part> parts, ToDoubleFunction<String> busy) {
        return shortNodes(parts, busy, FITS).isEmpty();
    }

    private static @Nullable TaskEntry strongest(ClusterMap map, List<Long> ids) {
        return map.tasks().stream()
                .filter(task -> ids.contains(task.id()))
                .max(WEAKEST_FIRST)
                .orElse(null);
    }

    private static String lateTasks(List<TaskEntry> strained) {
        return "results are at or past their ceiling for "
                + strained.stream().limit(5).map(TaskEntry::name).collect(Collectors.joining(", "));
    }

    private static int priority(TaskEntry task) {
        return task.definition().contract().priority();
    }
}
