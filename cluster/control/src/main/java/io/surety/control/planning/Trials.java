package io.surety.control.planning;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.TaskEntry;
import java.util.HashMap;
import java.util.Map;

/**
 * Says when a task on its fallback should try its declared quality again. On full nodes no measurement shows whether
 * that would fit, so only trying does. The wait doubles each time the task goes back to its fallback.
 */
final class Trials {
    private static final int LEAST_SURVEYS = 32;
    private static final int MOST_SURVEYS = 512;

    private final Map<Long, Integer> waitByTask = new HashMap<>();

    /** Since any task's quality last changed, so that tasks try one at a time. */
    private int surveys;

    /** A task that has all its replicas again starts afresh. */
    void survey(ClusterMap map) {
        surveys = Math.min(MOST_SURVEYS, surveys + 1);
        waitByTask.keySet().removeIf(id -> !map.overload().lightens(id));
    }

    void movedToFallback(TaskEntry task) {
        waitByTask.merge(task.id(), LEAST_SURVEYS, (wait, _) -> Math.min(MOST_SURVEYS, 2 * wait));
        restartWait();
    }

    void restartWait() {
        surveys = 0;
    }

    boolean isDue(TaskEntry task) {
        return surveys >= waitByTask.getOrDefault(task.id(), LEAST_SURVEYS);
    }
}
