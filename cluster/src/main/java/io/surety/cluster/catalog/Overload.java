package io.surety.cluster.catalog;

import java.util.List;

/**
 * What the controller has done about a shortage of CPU.
 *
 * @param cause what it saw; empty while there is no overload
 * @param lightened the ids of the tasks that run in their cheaper mode
 */
public record Overload(String cause, List<Long> lightened) {
    public static final Overload NONE = new Overload("", List.of());

    public boolean declared() {
        return !cause.isEmpty();
    }

    public boolean lightens(long taskId) {
        return lightened.contains(taskId);
    }
}
