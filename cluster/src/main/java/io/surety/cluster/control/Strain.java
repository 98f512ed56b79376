package io.surety.cluster.control;

import io.surety.cluster.catalog.ClusterMap;
import io.surety.cluster.catalog.Draft;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.planning.Shortfall;
import io.surety.storage.MissingSlidesException;
import java.util.List;
import java.util.stream.Stream;

/** Finds the live tasks whose results come after their ceiling, or so near it that they are about to degrade. */
public final class Strain {
    /** The margins are shares of the time from the close to the ceiling, up to this much of it. */
    private static final long FULL_SLACK_MS = 1_000;

    private static final double STRAINED_MARGIN = 0.4;
    /** Takes in the results that were on time only because rows were withheld. */
    private static final double LATE_MARGIN = 0.11;

    /** A result that is less overdue than this often comes together with the next, which is then on time. */
    private static final long BEHIND_MS = 1_000;

    private Strain() {}

    static Shortfall of(Draft draft, ControlMachine machine) {
        ClusterMap map = draft.map();
        long nowMs = draft.clusterTimeMs();
        int lowest = lowestPriorityServed(map, machine, nowMs);
        return new Shortfall(
                tasksWithin(STRAINED_MARGIN, map, machine, nowMs),
                tasksWithin(LATE_MARGIN, map, machine, nowMs),
                liveTasks(map).filter(task -> task.priority() <= lowest).toList());
    }

    /** Whether a task was moved to its fallback, and every task of lower priority is still giving way. */
    public static boolean keepsToFallback(ClusterMap map, ControlMachine machine, TaskEntry task, long nowMs) {
        return map.overload().degrades(task.id()) && task.priority() <= lowestPriorityServed(map, machine, nowMs);
    }

    /** The lowest priority of a task that has not given way. One with no keyed operators has nothing to give. */
    private static int lowestPriorityServed(ClusterMap map, ControlMachine machine, long nowMs) {
        return liveTasks(map)
                .filter(task -> task.first() != null && task.plan().keyed() != null)
                .filter(task -> !map.overload().degrades(task.id()))
                .filter(task -> {
                    double margin = task.definition().contract().fallback() == null ? 0 : LATE_MARGIN;
                    return !isWithin(margin, map, task, machine, nowMs - BEHIND_MS);
                })
                .mapToInt(TaskEntry::priority)
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    private static Stream<TaskEntry> liveTasks(ClusterMap map) {
        return map.startedStreams().stream()
                .filter(stream -> stream.definition().wallClock())
                .flatMap(stream -> map.tasksOf(stream.id()).stream());
    }

    private static List<TaskEntry> tasksWithin(double margin, ClusterMap map, ControlMachine machine, long nowMs) {
        return liveTasks(map)
                .filter(task -> isWithin(margin, map, task, machine, nowMs))
                .toList();
    }

    private static boolean isWithin(double margin, ClusterMap map, TaskEntry task, ControlMachine machine, long nowMs) {
        StreamEntry stream = map.stream(task.streamId()).orElseThrow();
        long ceilingMs = task.definition().contract().ceilingMs();
        long slackMs = Math.clamp(ceilingMs - stream.schema().latenessMs(), 0, FULL_SLACK_MS);
        long limitMs = ceilingMs - Math.round(margin * slackMs);
        FeedId results = FeedId.results(task.id());
        long decided = machine.decidedThrough(results);
        if (nowMs > task.resultAfter(decided) * 1000 + limitMs) {
            return true;
        }
        try {
            byte[] header =
                    decided == task.start() ? null : machine.feed(results).log().get(decided);
            // A header between two results says nothing of either.
            return header != null
                    && task.resultThrough(decided) == decided
                    && ResultHeader.decode(header).decidedAtMs() > decided * 1000 + limitMs;
        } catch (MissingSlidesException underRepair) {
            return false;
        }
    }
}
