package io.surety.control.catalog;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;

/**
 * Why a task yields no results.
 *
 * @param after the last slide that was decided when its work threw. It goes on if a later try gets further.
 */
public record TaskStop(long after, String cause) {
    /** For a task none of whose results can be trusted, past or future. */
    public static TaskStop forGood(String cause) {
        return new TaskStop(Long.MIN_VALUE, cause);
    }

    /** Such a stop is for the plan, so it holds for whichever task has taken that over. */
    public static void carryLasting(ClusterMap old, Draft draft) {
        ClusterMap map = draft.map();
        old.stopped()
                .forEach((id, stop) -> old.task(id)
                        .filter(_ -> !stop.mayEnd())
                        .flatMap(task -> map.task(task.name()))
                        .ifPresent(task -> draft.setStop(task.id(), stop)));
    }

    public boolean mayEnd() {
        return after != Long.MIN_VALUE;
    }

    /** What a subscriber is told. */
    public SuretyException refusal() {
        return new SuretyException(
                mayEnd() ? ErrorCode.UNAVAILABLE : ErrorCode.QUERY_FAILED, "the task is stopped: " + cause);
    }
}
