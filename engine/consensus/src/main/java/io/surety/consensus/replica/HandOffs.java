package io.surety.consensus.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Carries all groups' work to their machines' loops, in order. Waking a loop costs about as much as applying a small entry.
 * So a follower's quiet entries wait until some other work goes, or until the next tick.
 */
public final class HandOffs {
    /** Past this, the loops have enough to do. */
    private static final int MOST_WAITING_BYTES = 128 << 10;

    private record Waiting(Executor loop, Runnable task) {}

    private final List<Waiting> waiting = new ArrayList<>();
    private long waitingBytes;
    private boolean deferring;

    /** Whether the work that comes from now on may wait. */
    void setDeferring(boolean deferring) {
        this.deferring = deferring;
    }

    void add(Executor loop, int bytes, Runnable task) {
        waiting.add(new Waiting(loop, task));
        waitingBytes += bytes;
        if (!deferring || waitingBytes > MOST_WAITING_BYTES) {
            flush();
        }
    }

    public void flush() {
        for (Waiting next : waiting) {
            next.loop.execute(next.task);
        }
        waiting.clear();
        waitingBytes = 0;
    }
}
