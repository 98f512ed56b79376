package io.surety.control.planning;

import io.surety.control.catalog.TaskEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts, for each task, the recent surveys in which something has held of it. */
final class Streaks {
    private final int setback;
    private Map<Long, Integer> surveysByTask = Map.of();

    /** A survey in which it does not hold takes {@code setback} off the count. */
    Streaks(int setback) {
        this.setback = setback;
    }

    /** Takes in the tasks of which it holds now, and returns those of which it has held for long enough. */
    List<TaskEntry> extend(List<TaskEntry> tasks, int surveysNeeded) {
        Map<Long, Integer> next = new HashMap<>(surveysByTask);
        next.replaceAll((_, surveys) -> surveys - setback);
        tasks.forEach(task -> next.put(task.id(), Math.min(surveysNeeded, surveysOf(task) + 1)));
        next.values().removeIf(surveys -> surveys <= 0);
        surveysByTask = next;
        return tasks.stream().filter(task -> surveysOf(task) >= surveysNeeded).toList();
    }

    void reset() {
        surveysByTask = Map.of();
    }

    private int surveysOf(TaskEntry task) {
        return surveysByTask.getOrDefault(task.id(), 0);
    }
}
