package io.surety.platform.host;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Has G1 look for old garbage once the old generation has grown by a share of what was live. G1's own trigger is a share
 * of the heap, which it sizes by what is in use then. So it either marks without a break or lets the heap creep up.
 *
 * <p>A marking also resizes the heap, to leave a share free. What is needed is room for the young generation, which is a
 * large share of a small heap and a small one of a large heap. So the share is set for each marking.
 */
public final class MarkingPacer {
    private static final long POLL_MS = 100;
    private static final int LIVE_BYTES_PER_GROWTH = 5;
    private static final long MIN_GROWTH_BYTES = 32 << 20;

    /** Gives back the memory of a flood that is over, or of a deleted task. */
    private static final long MAX_POLLS_BETWEEN = 60_000 / POLL_MS;

    /** A new marking would drop what the last found. That takes one collection to prepare and four mixed ones. */
    private static final int COLLECTIONS_BETWEEN = 5;

    /** Room for the growth until the next marking. With less, a pause would have to grow the heap. */
    private static final int MIN_FREE_PERCENT = 25;

    /** A smaller heap grows in small steps, and leaves some of its free space unused. */
    private static final long POPULATED_FROM_BYTES = 1 << 30;

    private static final int MAX_FREE_PERCENT = 60;

    /** Pages that are given back too readily are faulted in again during a pause. */
    private static final int PERCENT_KEPT = 10;

    private static final String MIN_FREE = "MinHeapFreeRatio";
    private static final String MAX_FREE = "MaxHeapFreeRatio";

    private static final List<GarbageCollectorMXBean> YOUNG_COLLECTORS =
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .filter(collector -> collector.getName().equals("G1 Young Generation"))
                    .toList();

    private final long maxHeapBytes;
    private long liveBytes;
    private long committedBytes;
    private int polls;
    private long collectionsAtMarking = -COLLECTIONS_BETWEEN;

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
        double youngBytes = Double.parseDouble(options.getVMOption("MaxNewSize").getValue());
        boolean setsFree = Stream.of(MIN_FREE, MAX_FREE)
                .allMatch(name -> options.getVMOption(name).getOrigin() == VMOption.Origin.DEFAULT);
        ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("G1 Old Gen"))
                .forEach(old -> {
                    Runnable poll = () -> {
                        long oldBytes = old.getUsage().getUsed();
                        if (pacer.isDue(oldBytes, youngCollections())) {
                            if (setsFree) {
                                leaveFree(options, freePercent(oldBytes, youngBytes));
                            }
                            // Returns when the marking has ended.
                            System.gc();
                            pacer.marked(youngCollections());
                        }
                        if (setsFree && pacer.hasGrownLarge(Runtime.getRuntime().totalMemory())) {
                            HeapPages.populate();
                        }
                    };
                    var _ = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("surety-pacer", true))
                            .scheduleWithFixedDelay(poll, POLL_MS, POLL_MS, TimeUnit.MILLISECONDS);
                });
    }

    private static long youngCollections() {
        return YOUNG_COLLECTORS.stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }

    /** Room for the young generation, and half as much again for what a pause copies. */
    static int freePercent(long oldBytes, double youngBytes) {
        double freeBytes = 1.5 * youngBytes;
        return Math.clamp(Math.round(100 * freeBytes / (oldBytes + freeBytes)), MIN_FREE_PERCENT, MAX_FREE_PERCENT);
    }

    private static void leaveFree(HotSpotDiagnosticMXBean options, int percent) {
        // The least may at no moment exceed the most.
        options.setVMOption(MAX_FREE, "100");
        options.setVMOption(MIN_FREE, Integer.toString(percent));
        options.setVMOption(MAX_FREE, Integer.toString(percent + PERCENT_KEPT));
    }

    /** Garbage goes in the pauses that follow a marking, so the least size since the last one stands for what is live. */
    boolean isDue(long oldBytes, long collections) {
        liveBytes = Math.min(liveBytes, oldBytes);
        // From half of the largest heap there is no room to spare, and any growth counts.
        long growthBytes = Math.min(
                Math.max(MIN_GROWTH_BYTES, liveBytes / LIVE_BYTES_PER_GROWTH),
                Math.max(0, maxHeapBytes / 2 - liveBytes));
        boolean grown = oldBytes > liveBytes + growthBytes && collections >= collectionsAtMarking + COLLECTIONS_BETWEEN;
        if (!grown && ++polls < MAX_POLLS_BETWEEN) {
            return false;
        }
        liveBytes = oldBytes;
        polls = 0;
        return true;
    }

    private boolean hasGrownLarge(long nowCommittedBytes) {
        boolean grown = nowCommittedBytes > Math.max(committedBytes, POPULATED_FROM_BYTES);
        committedBytes = nowCommittedBytes;
        return grown;
    }

    void marked(long collections) {
        collectionsAtMarking = collections;
    }
}
