package io.surety.stages.partition;

import io.surety.ingest.Partition;
import io.surety.mesh.ClusterClock;
import io.surety.platform.Loop;
import java.util.function.LongConsumer;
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
    private final LongConsumer count;
    private Loop.@Nullable Timer timer;

    HeadStart(Loop loop, ClusterContext context, Partition partition, LongConsumer count) {
        this.loop = loop;
        this.context = context;
        this.partition = partition;
        this.count = count;
    }

    /** Called when a slide has closed. */
    void plan() {
        stop();
        long slide = partition.closedThrough() + 1;
        int readings = partition.readingsIn(slide);
        long nowMs = context.clockMs();
        long atMs = partition.dueAtMs(slide) - LEAD_MS;
        if (context.wallClock() && readings > 0 && nowMs != ClusterClock.UNKNOWN && nowMs < atMs) {
            timer = loop.schedule(atMs - nowMs, () -> {
                if (partition.readingsIn(slide) == readings) {
                    count.accept(slide);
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
