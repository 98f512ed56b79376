package io.surety.cluster.control;

import io.surety.cluster.catalog.ClusterMap;
import io.surety.cluster.catalog.Draft;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.planning.Shortfall;
import io.surety.storage.MissingSlidesException;
import java.util.List;

/** Finds the live tasks whose results come after their ceiling, or so near it that they are about to degrade. */
final class Strain {
    /** The margins are shares of the time from the close to the ceiling, up to this much of it. */
    private static final long FULL_SLACK_MS = 1_000;

    private static final double STRAINED_MARGIN = 0.4;
    /** Takes in the results that were on time only because rows were withheld. */
    private static final double LATE_MARGIN = 0.11;

    private Strain() {}

    static Shortfall of(Draft draft, ControlMachine machine) {
        return new Shortfall(tasksWithin(STRAINED_MARGIN, draft, machine), tasksWithin(LATE_MARGIN, draft, machine));
    }

    private static List<TaskEntry> tasksWithin(double margin, Draft draft, ControlMachine machine) {
        ClusterMap map = draft.map();
        return map.startedStreams().stream()
                .filter(stream -> stream.definition().wallClock())
                .flatMap(stream -> map.tasksOf(stream.id()).stream()
                        .filter(task -> isWithin(margin, stream, task, machine, draft.clusterTimeMs())))
                .toList();
    }

    private static boolean isWithin(
            double margin, StreamEntry stream, TaskEntry task, ControlMachine machine, long nowMs) {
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
