package io.surety.cluster.contract;

import io.surety.mesh.ClusterClock;
import io.surety.platform.Loop;
import org.jspecify.annotations.Nullable;

/** Wakes a root at the earliest moment that it has found to be still ahead. */
public final class Alarm {
    private final ClusterClock clock;
    private final Loop loop;
    private final Runnable wake;
    private Loop.@Nullable Timer timer;
    private long timerAtMs;

    public Alarm(ClusterClock clock, Loop loop, Runnable wake) {
        this.clock = clock;
        this.loop = loop;
        this.wake = wake;
    }

    public long nowMs() {
        return clock.nowMs();
    }

    /** Whether a moment has come. If not, the root is woken then, or earlier. */
    public boolean hasCome(long atMs) {
        long nowMs = clock.nowMs();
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

    public void ring() {
        wake.run();
    }
}
