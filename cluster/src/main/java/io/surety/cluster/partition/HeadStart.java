package io.surety.cluster.partition;

import io.surety.cluster.net.ClusterClock;
import io.surety.ingest.Partition;
import io.surety.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Seals and counts a slide shortly before its close, which takes that work off the result's path. It does so only if no
 * reading has come for the slide in most of a second, since one more would undo it.
 */
final class HeadStart {
    private static final long LEAD_MS = 200;

    private final Loop loop;
    private final ClusterContext context;
    private final Partition partition;
    private final BlockCounter counter;
    private Loop.@Nullable Timer timer;

    HeadStart(Loop loop, ClusterContext context, Partition partition, BlockCounter counter) {
        this.loop = loop;
        this.context = context;
        this.partition = partition;
        this.counter = counter;
    }

    /** Called when a slide has closed. */
    void plan() {
        stop();
        long slide = partition.closedThrough() + 1;
        int readings = partition.readingsIn(slide);
        long nowMs = context.clockMs();
        long atMs = partition.closesAtMs(slide) - LEAD_MS;
        if (context.wallClock() && readings > 0 && nowMs != ClusterClock.UNKNOWN && nowMs < atMs) {
            timer = loop.schedule(atMs - nowMs, () -> {
                if (partition.readingsIn(slide) == readings) {
                    context.stream().counts().forEach(counts -> counter.countAhead(counts, slide));
                }
            });
        }
    }

    void stop() {
        if (timer != null) {
            timer.cancel();
        }
    }
}
