package io.surety.cluster.catalog;

import io.surety.protocol.SuretyException;

/**
 * Why a task yields no results.
 *
 * @param after the last slide that was decided when its work threw. It goes on if a later try gets further.
 */
public record TaskStop(long after, String cause) {
    /** What a subscriber is told. The result may yet be made. */
    public SuretyException refusal() {
        return SuretyException.unavailable("the task is stopped by an " + cause);
    }
}
