package io.surety.mesh;

import io.surety.platform.Clock;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * Cluster time: the median of the nodes' clocks, so that no single wrong clock can close a slide or hold one open. A
 * silent node's clock is carried forward by this node's monotonic one. Updated on the main loop; read on any.
 */
public final class ClusterClock {
    public static final long UNKNOWN = Long.MIN_VALUE;

    /** Two clocks cannot outvote each other, so they count only while they agree this closely. */
    private static final long AGREEMENT_MS = 1_000;

    private final Clock clock;
    private final Map<String, Long> offsetsMs = new TreeMap<>();
    private volatile long offsetMs = UNKNOWN;

    public ClusterClock(Clock clock) {
        this.clock = clock;
    }

    /** Epoch milliseconds, or {@link #UNKNOWN}. */
    public long nowMs() {
        return atMs(clock.monotonicMs());
    }

    /** The same, for a moment of this node's monotonic clock. */
    public long atMs(long monotonicMs) {
        long offset = offsetMs;
        return offset == UNKNOWN ? UNKNOWN : monotonicMs + offset;
    }

    /** Notes that a node's clock showed {@code wallMs} at some moment between {@code askedAtMs} and now. */
    void observe(String node, long wallMs, long askedAtMs) {
        long least = wallMs - clock.monotonicMs();
        long most = wallMs - askedAtMs;
        // An earlier estimate that still fits is kept, so a slow reply does not drag the clock back.
        offsetsMs.merge(node, least, (earlier, _) -> Math.clamp(earlier, least, most));
    }

    void update(String self, Collection<String> members) {
        offsetsMs.keySet().retainAll(members);
        long wallMs = clock.wallMs();
        offsetsMs.put(self, wallMs - clock.monotonicMs());
        long[] sorted =
                offsetsMs.values().stream().mapToLong(Long::longValue).sorted().toArray();
        boolean known = sorted.length > 2 || (sorted.length == 2 && sorted[1] - sorted[0] <= AGREEMENT_MS);
        offsetMs = known ? sorted[(sorted.length - 1) / 2] : UNKNOWN;
    }
}
