package io.surety.consensus.store;

import io.surety.platform.Loop;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A sender's batches reach all partitions within a few milliseconds, and an envelope or a forced write costs far more than
 * the entries in it. So the first entries after a lull wait until as many groups have come as came after the lull before.
 * A lone group never waits, and nor do entries that come with no lull. Used on one loop.
 */
public final class Round {
    private static final int LULL_MS = 10;

    private final Loop loop;
    private final LongSupplier clockMs;
    private final int mostWaitMs;
    private final Runnable onEnd;
    private final Set<String> groups = new HashSet<>();
    private int expected;
    private long lullFromMs = Long.MIN_VALUE;
    private Loop.@Nullable Timer wait;

    /** @param onEnd runs when a wait is over */
    public Round(Loop loop, LongSupplier clockMs, int mostWaitMs, Runnable onEnd) {
        this.loop = loop;
        this.clockMs = clockMs;
        this.mostWaitMs = mostWaitMs;
        this.onEnd = onEnd;
    }

    /** Takes note of a group's entry. */
    public void add(String group) {
        long nowMs = clockMs.getAsLong();
        if (nowMs >= lullFromMs) {
            expected = groups.size();
            groups.clear();
            if (expected > 1 && wait == null) {
                wait = loop.schedule(mostWaitMs, this::end);
            }
        }
        lullFromMs = nowMs + LULL_MS;
        if (groups.add(group) && groups.size() == expected) {
            end();
        }
    }

    /** Whether the entries so far are to wait for others. */
    public boolean isOpen() {
        return wait != null;
    }

    private void end() {
        if (wait != null) {
            wait.cancel();
            wait = null;
            onEnd.run();
        }
    }
}
