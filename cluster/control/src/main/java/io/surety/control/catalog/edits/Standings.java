package io.surety.control.catalog.edits;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Standing;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Passes tasks' standings and last slides on to the counts that they read, as changes to a {@link Draft}. */
public final class Standings {
    private record Need(Standing standing, long end) {
        Need with(Need other) {
            return new Need(
                    standing.compareTo(other.standing) < 0 ? other.standing : standing, Math.max(end, other.end));
        }
    }

    private Standings() {}

    /** Moves each of some tasks up by one standing. */
    public static void raise(Draft draft, List<TaskEntry> tasks) {
        if (!tasks.isEmpty()) {
            tasks.forEach(task -> draft.put(task.withStanding(task.backfills() ? Standing.TRIAL : Standing.SETTLED)));
            InnerEdits.settle(draft);
        }
    }

    static void passToCounts(Draft draft) {
        ClusterMap map = draft.map();
        for (StreamEntry stream : map.startedStreams()) {
            Map<Long, Need> needs = new HashMap<>();
            for (TaskEntry task : map.tasksOf(stream.id())) {
                Need need = new Need(task.standing(), task.workEnd());
                stream.countsIdsOf(task).forEach(id -> needs.merge(id, need, Need::with));
            }
            List<CountsEntry> counts = stream.counts().stream()
                    .map(each -> {
                        Need need = needs.get(each.id());
                        return need == null ? each : each.neededAs(need.standing, need.end);
                    })
                    .toList();
            draft.put(stream.withLayout(stream.partitions(), counts));
        }
    }
}
