package io.surety.platform.sim;

import io.surety.platform.Loop;
import org.jspecify.annotations.Nullable;

/** Does nothing once cancelled, and lets go of its task at once. */
final class CancellableTask implements Loop.Timer, Runnable {
    private @Nullable Runnable task;

    CancellableTask(Runnable task) {
        this.task = task;
    }

    boolean cancelled() {
        return task == null;
    }

    @Override
    public void cancel() {
        task = null;
    }

    @Override
    public void run() {
        if (task != null) {
            task.run();
        }
    }
}
