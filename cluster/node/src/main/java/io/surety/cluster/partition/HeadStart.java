package io.surety.cluster.partition;

import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Standing;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Work;
import io.surety.ingest.replica.Partition;
import io.surety.mesh.ClusterClock;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Seals and counts a slide shortly before its close, which takes that work off the result's path. It does so only if no
 * reading has come for the slide in most of a second, since one more would undo it.
 */
final class HeadStart {
    private static final long LEAD_MS = 200;

    private final PartLoop loop;
    private final ClusterContext context;
    private final Partition partition;
    private final BlockCounter counter;
    private final List<Loop.Timer> timers = new ArrayList<>();

    HeadStart(PartLoop loop, ClusterContext context, Partition partition, BlockCounter counter) {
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
            for (CountsEntry counts : context.stream().counts()) {
                if (counts.standing() != Standing.SETTLED) {
                    continue;
                }
                timers.add(loop.forWork(new Work.Counts(counts.id())).schedule(atMs - nowMs, () -> {
                    if (partition.readingsIn(slide) == readings) {
                        counter.countAhead(counts, slide);
                    }
                }));
            }
        }
    }

    void stop() {
        timers.forEach(Loop.Timer::cancel);
        timers.clear();
    }
}
