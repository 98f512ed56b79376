package io.surety.mesh;

import java.util.concurrent.Executor;

/** Runs an action on a loop soon, once for all the calls that come before then. Used on that loop. */
public final class Nudge implements Runnable {
    private final Executor loop;
    private Runnable action;
    private boolean queued;

    public Nudge(Executor loop, Runnable action) {
        this.loop = loop;
        this.action = action;
    }

    @Override
    public void run() {
        if (!queued) {
            queued = true;
            loop.execute(() -> {
                queued = false;
                action.run();
            });
        }
    }

    /** It does nothing from now on, so whatever still holds it no longer keeps the action's state on the heap. */
    public void stop() {
        action = () -> {};
    }

    public boolean queued() {
        return queued;
    }
}
