package io.surety.consensus.replica;

import org.jspecify.annotations.Nullable;

/**
 * What an entry takes on the heap shows only once it is applied. So replicas that are catching up take turns with the
 * entries that are too large for their share of what is spare. Used on the main loop.
 */
public final class LargeSteps {
    private @Nullable Applier<?> last;
    private long mark;

    boolean mayBegin() {
        if (last != null && (last.isClosed() || last.hasDone(mark))) {
            last = null;
        }
        return last == null;
    }

    /** The turn lasts until the applier has done all that it has been handed. */
    void begun(Applier<?> applier) {
        last = applier;
        mark = applier.mark();
    }
}
