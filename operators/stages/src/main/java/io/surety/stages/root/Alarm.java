package io.surety.stages.root;

import io.surety.platform.Loop;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Wakes a root at the earliest moment that it has found to be still ahead. */
final class Alarm {
    private final LongSupplier clockMs;
    private final Loop loop;
    private final Runnable wake;
    private Loop.@Nullable Timer timer;
    private long timerAtMs;

    Alarm(LongSupplier clockMs, Loop loop, Runnable wake) {
        this.clockMs = clockMs;
        this.loop = loop;
        this.wake = wake;
    }

    long nowMs() {
        return clockMs.getAsLong();
    }

    /** Whether a moment has come. If not, the root is woken then, or earlier. */
    boolean hasCome(long atMs) {
        long nowMs = clockMs.getAsLong();
        if (nowMs >= atMs) {
            return true;
        }
        if (timer == null || atMs < timerAtMs) {
            if (timer != null) {
                timer.cancel();
            }
            timerAtMs = atMs;
            timer = loop.schedule(atMs - nowMs, () -> {
                timer = null;
                wake.run();
            });
        }
        return false;
    }

    void ring() {
        wake.run();
    }
}
