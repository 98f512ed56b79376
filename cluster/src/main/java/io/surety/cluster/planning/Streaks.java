package io.surety.cluster.planning;

import io.surety.cluster.catalog.TaskEntry;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Counts, for each task, the surveys in a row in which something has held of it. */
final class Streaks {
    private Map<Long, Long> surveysByTask = Map.of();

    /** Takes in the tasks of which it holds now, and returns those of which it has held for long enough. */
    List<TaskEntry> extend(List<TaskEntry> tasks, int surveysNeeded) {
        surveysByTask = tasks.stream().collect(Collectors.toMap(TaskEntry::id, task -> surveysOf(task) + 1));
        return tasks.stream().filter(task -> surveysOf(task) >= surveysNeeded).toList();
    }

    void reset() {
        surveysByTask = Map.of();
    }

    private long surveysOf(TaskEntry task) {
        return surveysByTask.getOrDefault(task.id(), 0L);
    }
}
