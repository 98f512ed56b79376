package io.surety.cluster.control;

import io.surety.cluster.catalog.ClusterMap;
import io.surety.cluster.catalog.Draft;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.feed.FeedId;
import io.surety.storage.MissingSlidesException;
import java.util.List;

/** Finds the live tasks whose results come after their ceiling, or so near it that they are about to degrade. */
final class Strain {
    private static final long MAX_MARGIN_MS = 400;

    private Strain() {}

    static List<TaskEntry> strainedTasks(Draft draft, ControlMachine machine) {
        ClusterMap map = draft.map();
        return map.startedStreams().stream()
                .filter(stream -> stream.definition().wallClock())
                .flatMap(stream -> map.tasksOf(stream.id()).stream()
                        .filter(task -> isStrained(stream, task, machine, draft.clusterTimeMs())))
                .toList();
    }

    private static boolean isStrained(StreamEntry stream, TaskEntry task, ControlMachine machine, long nowMs) {
        long ceilingMs = task.definition().contract().ceilingMs();
        long slackMs = ceilingMs - stream.schema().latenessMs();
        long limitMs = ceilingMs - Math.clamp(slackMs * 2 / 5, 0, MAX_MARGIN_MS);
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
