package io.surety.cluster.results;

import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Revisions;
import io.surety.control.view.ControlView;
import org.jspecify.annotations.Nullable;

/** Whether a view or a subscriber is at a task's newest results, or back in its history. Safe on any loop. */
final class Recency {
    /** A subscriber joins a view that is at most this many results behind it, which is quicker than loading one. */
    private static final int NEAR_RESULTS = 16;

    private final ControlView control;
    private final long taskId;
    private volatile boolean live = true;

    Recency(ControlView control, long taskId) {
        this.control = control;
        this.taskId = taskId;
    }

    /** Whoever waits for a later result is as near as the newest. */
    static boolean isNear(long windowEnd, long wanted, ControlState.StartedTask task) {
        return windowEnd
                >= Math.min(wanted, task.results().safe())
                        - NEAR_RESULTS * task.entry().schedule().longestStepSeconds();
    }

    /** Whether a last window_end is decided, or will be within a few results. */
    static boolean isSoon(@Nullable Long until, ControlState.StartedTask task) {
        return until != null
                && until
                        <= task.results().safe()
                                + NEAR_RESULTS * task.entry().schedule().longestStepSeconds();
    }

    boolean isLive() {
        return live;
    }

    /** Takes in the result that is wanted next. One that wants no more ends as it was. */
    void wants(long windowEnd) {
        if (windowEnd != WantedSlides.NO_MORE) {
            Revisions.asOne(control.state(), taskId).ifPresent(task -> live = isNear(windowEnd, Long.MAX_VALUE, task));
        }
    }
}
