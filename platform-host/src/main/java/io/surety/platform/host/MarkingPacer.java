package io.surety.platform.host;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Has G1 look for old garbage once the old generation has grown by a share of what was live. G1's own trigger is a share
 * of the heap, which it sizes by what is in use then. So it either marks without a break or lets the heap creep up.
 */
public final class MarkingPacer {
    private static final long POLL_MS = 100;
    private static final int LIVE_BYTES_PER_GROWTH = 5;
    private static final long MIN_GROWTH_BYTES = 32 << 20;

    /** Gives back the memory of a flood that is over, or of a deleted task. */
    private static final long MAX_POLLS_BETWEEN = 60_000 / POLL_MS;

    private final long maxHeapBytes;
    private long liveBytes;
    private int polls;

    MarkingPacer(long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
    }

    /** Does nothing under another collector, or if asking for a collection would stop the node for all of it. */
    public static void start() {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (!Boolean.parseBoolean(
                options.getVMOption("ExplicitGCInvokesConcurrent").getValue())) {
            return;
        }
        MarkingPacer pacer = new MarkingPacer(Runtime.getRuntime().maxMemory());
        ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("G1 Old Gen"))
                .forEach(old -> {
                    Runnable poll = () -> {
                        if (pacer.isDue(old.getUsage().getUsed())) {
                            System.gc();
                        }
                    };
                    var _ = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("surety-pacer", true))
                            .scheduleWithFixedDelay(poll, POLL_MS, POLL_MS, TimeUnit.MILLISECONDS);
                });
    }

    /** Garbage goes in the pauses that follow a marking, so the least size since the last one stands for what is live. */
    boolean isDue(long oldBytes) {
        liveBytes = Math.min(liveBytes, oldBytes);
        // From half of the largest heap there is no room to spare, and any growth counts.
        long growthBytes = Math.min(
                Math.max(MIN_GROWTH_BYTES, liveBytes / LIVE_BYTES_PER_GROWTH),
                Math.max(0, maxHeapBytes / 2 - liveBytes));
        if (oldBytes <= liveBytes + growthBytes && ++polls < MAX_POLLS_BETWEEN) {
            return false;
        }
        liveBytes = oldBytes;
        polls = 0;
        return true;
    }
}
