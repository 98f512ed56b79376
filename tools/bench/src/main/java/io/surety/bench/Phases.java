package io.surety.bench;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** What the cluster was going through at each time. The worst delay of each phase is a figure. */
public final class Phases {
    /** A fault can hold up a result whose slide closed just before it. */
    private static final long REACH_BACK_MS = 200;

    /** From a close, the moments at which its result is being made. */
    private static final int EARLIEST_AIM_MS = -40;

    private static final int LATEST_AIM_MS = 30;

    private final NavigableMap<Long, String> byStartMs = new TreeMap<>();

    /** Sleeps until about the next close, where a fault costs most. */
    public static void awaitClose(SplittableRandom random) throws InterruptedException {
        Thread.sleep(Math.floorMod(random.nextInt(EARLIEST_AIM_MS, LATEST_AIM_MS) - System.currentTimeMillis(), 1000));
    }

    public void begin(String phase) {
        byStartMs.put(System.currentTimeMillis(), phase);
    }

    /** The phase to blame for the delay of a slide that closed at this time. */
    Optional<String> at(long closeMs) {
        return Optional.ofNullable(byStartMs.floorEntry(closeMs + REACH_BACK_MS))
                .map(Map.Entry::getValue);
    }
}
