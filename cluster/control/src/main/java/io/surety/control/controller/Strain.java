package io.surety.control.controller;

import io.surety.control.ControlMachine;
import io.surety.control.HeldSlides;
import io.surety.control.ResultHeader;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Standing;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.planning.Shortfall;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.ClusterClock;
import io.surety.storage.MissingSlidesException;
import java.util.List;
import java.util.stream.LongStream;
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

    /** Background work stops well before any task would give way. */
    private static final double NEAR_MARGIN = 0.6;

    /** As many as a survey's period holds, and one more. */
    private static final int RECENT_RESULTS = 3;

    private Strain() {}

    /**
     * Whether results are still coming, but late enough that background work should stop. A task that has stalled may
     * be waiting for that very work, and under an overload it is what brings added nodes into use.
     */
    static boolean nearsCeiling(ClusterMap map, ControlMachine machine, long nowMs) {
        return nowMs != ClusterClock.UNKNOWN
                && !map.overload().declared()
                && liveTasks(map)
                        .filter(task -> task.standing() == Standing.SETTLED && slackMs(map, task) > 0)
                        .anyMatch(task -> {
                            long decided = machine.decidedThrough(FeedId.results(task.id()));
                            return LongStream.range(0, RECENT_RESULTS)
                                    .map(back -> decided - back)
                                    .anyMatch(slide -> decidedAtMs(machine, task, slide)
                                            > Math.max(
                                                    limitAtMs(NEAR_MARGIN, map, task, slide),
                                                    nowMs - RECENT_RESULTS * 1000L));
                        });
    }

    static Shortfall of(Draft draft, ControlMachine machine, HeldSlides held) {
        ClusterMap map = draft.map();
        long nowMs = draft.clusterTimeMs();
        List<TaskEntry> served = served(map, machine, nowMs);
        return new Shortfall(
                tasksWithin(STRAINED_MARGIN, map, machine, held, nowMs),
                tasksWithin(LATE_MARGIN, map, machine, held, nowMs),
                liveTasks(map).filter(task -> isNextToGiveWay(task, served)).toList());
    }

    /** Whether a task was moved to its fallback, and no task of lower priority shows that it has CPU enough again. */
    public static boolean keepsToFallback(ClusterMap map, ControlMachine machine, TaskEntry task, long nowMs) {
        return map.overload().degrades(task.id()) && isNextToGiveWay(task, served(map, machine, nowMs));
    }

    /**
     * A lower priority of the same stream runs on the same workers, and only when this task has nothing to do there. So if
     * that is on time by terms at least as tight, this task can be too. Any other lower one is in nobody's way by being on time.
     */
    private static boolean isNextToGiveWay(TaskEntry task, List<TaskEntry> served) {
        return served.stream()
                .noneMatch(other -> other.precedence() < task.precedence()
                        && other.streamId() == task.streamId()
                        && other.schedule().longestStepSeconds()
                                <= task.schedule().longestStepSeconds()
                        && other.definition().contract().ceilingMs()
                                <= task.definition().contract().ceilingMs());
    }

    /** The tasks that have not given way. One with no keyed operators has nothing to give. */
    private static List<TaskEntry> served(ClusterMap map, ControlMachine machine, long nowMs) {
        return liveTasks(map)
                .filter(task -> task.first() != null && task.plan().keyed() != null)
                .filter(task -> !map.overload().degrades(task.id()))
                .filter(task -> {
                    double margin = task.definition().contract().fallback() == null ? 0 : LATE_MARGIN;
                    return !isWithin(margin, map, task, machine, nowMs - BEHIND_MS);
                })
                .toList();
    }

    private static Stream<TaskEntry> liveTasks(ClusterMap map) {
        return map.startedStreams().stream()
                .filter(stream -> stream.definition().wallClock())
                .flatMap(stream -> map.tasksOf(stream.id()).stream())
                .filter(task -> !map.stopped().containsKey(task.id()) && !task.backfills() && !task.retired());
    }

    private static List<TaskEntry> tasksWithin(
            double margin, ClusterMap map, ControlMachine machine, HeldSlides held, long nowMs) {
        return liveTasks(map)
                .filter(task -> !held.explainsDelay(task.streamId(), machine.decidedThrough(FeedId.results(task.id()))))
                .filter(task -> isWithin(margin, map, task, machine, nowMs))
                .toList();
    }

    private static boolean isWithin(double margin, ClusterMap map, TaskEntry task, ControlMachine machine, long nowMs) {
        long decided = machine.decidedThrough(FeedId.results(task.id()));
        return nowMs > limitAtMs(margin, map, task, task.resultAfter(decided))
                || decidedAtMs(machine, task, decided) > limitAtMs(margin, map, task, decided);
    }

    private static long slackMs(ClusterMap map, TaskEntry task) {
        long latenessMs = map.stream(task.streamId()).orElseThrow().schema().latenessMs();
        return Math.clamp(task.definition().contract().ceilingMs() - latenessMs, 0, FULL_SLACK_MS);
    }

    /** Waiting for slides that still have an earlier, longer lateness is no strain, nor is a backfill. */
    private static long limitAtMs(double margin, ClusterMap map, TaskEntry task, long slide) {
        StreamEntry stream = map.stream(task.streamId()).orElseThrow();
        if (!stream.hasCeilingAt(slide) || slide > task.bounds().end()) {
            return Long.MAX_VALUE;
        }
        long waitMs = Math.max(
                0, stream.timetable().closesAfterMs(slide) - stream.schema().latenessMs());
        return Math.max(slide * 1000, stream.wentLiveAtMs())
                + waitMs
                + task.definition().contract().ceilingMs()
                - Math.round(margin * (double) slackMs(map, task));
    }

    /** Long.MIN_VALUE if no result's header stands at the slide. A header between two results says nothing of either. */
    static long decidedAtMs(ControlMachine machine, TaskEntry task, long slide) {
        if (task.first() == null || slide <= task.start() || !task.schedule().isEnd(slide)) {
            return Long.MIN_VALUE;
        }
        try {
            byte[] header = machine.feed(FeedId.results(task.id())).log().get(slide);
            return header == null ? Long.MIN_VALUE : ResultHeader.decode(header).decidedAtMs();
        } catch (MissingSlidesException underRepair) {
            return Long.MIN_VALUE;
        }
    }
}
