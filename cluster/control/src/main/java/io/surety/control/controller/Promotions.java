package io.surety.control.controller;

import io.surety.control.ControlMachine;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Standing;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.edits.Standings;
import io.surety.dataflow.feed.FeedId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Raises the {@link Standing} of tasks that have earned it. A task on trial goes after its peers, so its delay is about the
 * most that theirs can be once it is their equal. A new controller starts counting afresh.
 */
final class Promotions {
    /** A task fits if its results come so soon after their close. */
    private static final long QUICK_MS = 250;

    private static final int QUICK_SURVEYS = 3;

    /** On a cluster that is never so quick, five minutes within its ceiling will do. */
    private static final int PUNCTUAL_SURVEYS = 150;

    /** A backfill is over when it is no further behind. */
    private static final long CAUGHT_UP_SLIDES = 2;

    private record Streak(int quick, int punctual) {}

    private Map<Long, Streak> streaks = Map.of();

    /** Called after every survey. */
    void review(Draft draft, ControlMachine machine) {
        ClusterMap map = draft.map();
        Map<Long, Streak> longer = new HashMap<>();
        List<TaskEntry> earned = new ArrayList<>();
        for (TaskEntry task : map.tasks()) {
            if (task.standing() == Standing.SETTLED || task.oneOff() || task.retired() || task.first() == null) {
                continue;
            }
            StreamEntry stream = map.stream(task.streamId()).orElseThrow();
            long decided = machine.decidedThrough(FeedId.results(task.id()));
            if (task.backfills()) {
                if (task.resultAfter(decided)
                        > Math.max(task.bounds().lastPast(), draft.dueThrough(stream) - CAUGHT_UP_SLIDES)) {
                    earned.add(task);
                }
                continue;
            }
            Streak streak = extend(task, stream, machine, draft.clusterTimeMs());
            longer.put(task.id(), streak);
            if (streak.quick >= QUICK_SURVEYS || streak.punctual >= PUNCTUAL_SURVEYS) {
                earned.add(task);
            }
        }
        streaks = longer;
        Standings.raise(draft, earned);
    }

    private Streak extend(TaskEntry task, StreamEntry stream, ControlMachine machine, long nowMs) {
        long decided = machine.decidedThrough(FeedId.results(task.id()));
        long newest = task.resultThrough(decided);
        long decidedAtMs = Strain.decidedAtMs(machine, task, newest);
        long ceilingMs = task.definition().contract().ceilingMs();
        long quickMs = Math.min(ceilingMs, stream.timetable().closesAfterMs(newest) + QUICK_MS);
        long delayMs = decidedAtMs == Long.MIN_VALUE
                ? Long.MAX_VALUE
                : Math.max(decidedAtMs - newest * 1000, nowMs - task.resultAfter(decided) * 1000);
        Streak before = streaks.getOrDefault(task.id(), new Streak(0, 0));
        return new Streak(delayMs <= quickMs ? before.quick + 1 : 0, delayMs <= ceilingMs ? before.punctual + 1 : 0);
    }
}
