package io.surety.control.planning;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Overload;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which tasks give way when CPU is short, and when they come back. It takes one step at a time and then looks
 * again. A task comes back only if its measured cost would fit. A mistake doubles both the wait for the next try and
 * the room that it needs, since waiting alone would repeat the mistake. Only a task's quality is also {@linkplain Trials tried}
 * with no room to spare.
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

    /** How long moves and splits may put off restoring. A split of a long window outlasts this. */
    private static final int SURVEYS_FOR_LAYOUT = 150;

    /** What a task is taken to cost while its replicas move, over its usual cost. */
    private static final int MOVING_COST = 2;

    private static final int LEAST_CALM_SURVEYS = 4;
    private static final int MOST_CALM_SURVEYS = 256;
    private static final int MOST_COST_FACTOR = 4;
    private static final long RELAPSE_MS = 120_000;

    /** The order in which tasks give way. */
    private static final Comparator<TaskEntry> WEAKEST_FIRST = Comparator.comparingLong(TaskEntry::precedence)
            .thenComparing(task -> task.definition().contract().fallback() == null)
            .thenComparing(Comparator.comparingLong(TaskEntry::id).reversed());

    /** Since the last step. A task near its limit is on time now and then, so that does not clear its count. */
    private final Streaks lateStreaks = new Streaks(1);

    /** A lower priority that is behind only now and then has not given way. */
    private final Streaks nextStreaks = new Streaks(MOST_LATE_SURVEYS);

    private final Trials trials = new Trials();

    private int lateNeeded = LEAST_LATE_SURVEYS;
    private int shortSurveys;
    private int surveysGivenToMoves;
    private int surveysGivenToLayout;
    private int surveysLeftToLoad;
    private int calmSurveys;
    private int calmNeeded = LEAST_CALM_SURVEYS;
    private int costFactor = 1;
    private long relapseUntilMs = Long.MIN_VALUE;

    void plan(Draft draft, Loads loads, Shortfall shortfall, long nowMs) {
        Headroom headroom = new Headroom(draft.map(), loads);
        trials.survey(draft.map());
        List<String> shortNodes = headroom.shortNodes();
        List<TaskEntry> starved = shortNodes.isEmpty() ? List.of() : shortfall.strained();
        List<TaskEntry> stillLate = lateStreaks.extend(shortfall.late(), lateNeeded);
        List<TaskEntry> stillNext = nextStreaks.extend(shortfall.nextToGiveWay(), lateNeeded);
        // The first survey after a task is restored is from before its replicas began to load.
        surveysLeftToLoad = headroom.operatorsLoaded() && surveysLeftToLoad < SURVEYS_TO_LOAD
                ? 0
                : Math.max(0, surveysLeftToLoad - 1);
        shortSurveys = starved.isEmpty() || surveysLeftToLoad > 0 ? 0 : shortSurveys + 1;
        if (shortSurveys >= SURVEYS_PER_STEP) {
            shortSurveys = 0;
            declare(draft, loads, shortNodes, starved);
            if (!waitsForMoves(headroom)) {
                giveWay(draft, headroom, starved, stillLate, stillNext, nowMs);
            }
        }
        List<TaskEntry> unrelieved = headroom.mayBeShort() ? shortfall.strained() : List.of();
        Overload overload = draft.map().overload();
        TaskEntry degraded = strongest(draft.map(), overload.onFallback());
        // Quality comes back first, and does not wait for weaker tasks to catch up. Spare operators do.
        if (degraded != null) {
            returnQuality(draft, degraded, headroom.affordsQuality(degraded, unrelieved), shortfall, nowMs);
        } else if (overload.declared()) {
            restore(draft, headroom, unrelieved.isEmpty() && !waitsForLayout(draft.map(), headroom), nowMs);
        }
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

    private boolean waitsForMoves(Headroom headroom) {
        boolean moving = headroom.movingToIdleNodes();
        surveysGivenToMoves += moving ? SURVEYS_PER_STEP : 0;
        return moving && surveysGivenToMoves <= SURVEYS_FOR_MOVES;
    }

    /** The weakest task that has anything left to give first gives up its spare operators, and then its quality. */
    private void giveWay(
            Draft draft,
            Headroom headroom,
            List<TaskEntry> starved,
            List<TaskEntry> late,
            List<TaskEntry> next,
            long nowMs) {
        ClusterMap map = draft.map();
        Overload overload = map.overload();
        TaskEntry task = map.tasks().stream()
                .filter(each ->
                        each.first() != null && each.plan().keyed() != null && !each.backfills() && !each.retired())
                .filter(each -> overload.lightens(each.id())
                        ? next.contains(each) && mayDegrade(map, each, late)
                        : starved.stream().anyMatch(other -> yields(each, other) && !isEarlyPeer(map, each, other)))
                .min(WEAKEST_FIRST)
                .filter(headroom::isShortFor)
                .orElse(null);
        if (task == null) {
            return;
        }
        lateStreaks.reset();
        calmSurveys = 0;
        if (nowMs < relapseUntilMs) {
            calmNeeded = Math.min(MOST_CALM_SURVEYS, 2 * calmNeeded);
            costFactor = Math.min(MOST_COST_FACTOR, 2 * costFactor);
        } else if (overload.lightened().isEmpty()) {
            calmNeeded = LEAST_CALM_SURVEYS;
            costFactor = 1;
        }
        relapseUntilMs = Long.MIN_VALUE;
        String cause = "overload: " + lateTasks(starved);
        if (overload.lightens(task.id())) {
            draft.setOverload(overload.degrading(task.id(), true));
            trials.movedToFallback(task);
            draft.record("moved " + task.name() + " to its fallback", cause);
        } else {
            draft.setOverload(overload.lightening(task.id(), true));
            draft.record("left " + task.name() + " to one replica of each partition", cause);
        }
    }

    /** No task gives way to one of lower priority, and one with no fallback only to one of higher priority. */
    private static boolean yields(TaskEntry task, TaskEntry other) {
        return task.precedence() < other.precedence()
                || (task.precedence() == other.precedence()
                        && task.definition().contract().fallback() != null);
    }

    /**
     * A task that is due before its slide closes is late whenever its bound cannot be proven, which no CPU would mend. That
     * must not cost an equal the replicas that carry it through a fault.
     */
    private static boolean isEarlyPeer(ClusterMap map, TaskEntry task, TaskEntry other) {
        return task.precedence() == other.precedence()
                && other.definition().contract().ceilingMs()
                        <= map.stream(other.streamId()).orElseThrow().schema().latenessMs();
    }

    /** Only for keyed operators that are really late, since all other work already goes before them. */
    private static boolean mayDegrade(ClusterMap map, TaskEntry task, List<TaskEntry> late) {
        return task.definition().canHoldQuantiles()
                && !map.overload().degrades(task.id())
                && map.stream(task.streamId()).orElseThrow().definition().wallClock()
                && isInTheWay(task, late);
    }

    private static boolean isInTheWay(TaskEntry task, List<TaskEntry> late) {
        return late.stream().anyMatch(other -> other.plan().keyed() != null && yields(task, other));
    }

    private void returnQuality(Draft draft, TaskEntry task, boolean fits, Shortfall shortfall, long nowMs) {
        String cause;
        if (!shortfall.nextToGiveWay().contains(task)) {
            // This does not wait for calm, so it is the way back to the fallback that gets longer.
            lateNeeded = Math.min(MOST_LATE_SURVEYS, 2 * lateNeeded);
            lateStreaks.reset();
            calmSurveys = 0;
            cause = "a task of lower priority is on time";
        } else if (staysCalm(fits, calmNeeded)) {
            relapseUntilMs = nowMs + RELAPSE_MS;
            cause = "there is CPU for it again";
        } else if (trials.isDue(task) && !isInTheWay(task, shortfall.late())) {
            lateStreaks.reset();
            calmSurveys = 0;
            cause = "it is on time, and may be so without its fallback";
        } else {
            return;
        }
        draft.setOverload(draft.map().overload().degrading(task.id(), false));
        trials.restartWait();
        draft.record("returned " + task.name() + " to its declared quality", cause);
    }

    /** Gives the strongest task its spare operators back. With none left to give, ends the overload. */
    private void restore(Draft draft, Headroom headroom, boolean calm, long nowMs) {
        Overload overload = draft.map().overload();
        TaskEntry task = strongest(draft.map(), overload.lightened());
        if (task != null && staysCalm(calm && headroom.affordsAllReplicas(task, costFactor), calmNeeded)) {
            relapseUntilMs = nowMs + RELAPSE_MS;
            surveysLeftToLoad = SURVEYS_TO_LOAD;
            draft.setOverload(overload.lightening(task.id(), false));
            draft.record("restored " + task.name(), "there is CPU for all its replicas again");
        } else if (task == null && staysCalm(calm, LEAST_CALM_SURVEYS)) {
            surveysGivenToMoves = 0;
            surveysGivenToLayout = 0;
            lateNeeded = LEAST_LATE_SURVEYS;
            draft.setOverload(Overload.NONE);
            draft.record("ended the overload", "no task is late for want of CPU");
        }
    }

    /**
     * Moves and splits load every task's window once more. With all replicas computing, that brings the overload back. But
     * filling a new node can take minutes, so moves are not awaited where there is room for them too.
     */
    private boolean waitsForLayout(ClusterMap map, Headroom headroom) {
        TaskEntry next = strongest(map, map.overload().lightened());
        boolean roomForMoves =
                next == null ? headroom.hasRoom() : headroom.affordsAllReplicas(next, MOVING_COST * costFactor);
        boolean changing =
                (Part.anyMoving(map) && !roomForMoves) || map.streams().stream().anyMatch(StreamEntry::splitting);
        return changing && surveysGivenToLayout++ < SURVEYS_FOR_LAYOUT;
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
}
