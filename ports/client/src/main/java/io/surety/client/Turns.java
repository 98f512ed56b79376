package io.surety.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;

/** How often the client's loop gets to run. Owned by that loop. */
final class Turns {
    private static final long MOST_NS_A_TURN = Duration.ofMillis(25).toNanos();
    private static final long LEAST_GAP_NS = Duration.ofMillis(50).toNanos();
    private static final long REMEMBERED_NS = Duration.ofSeconds(5).toNanos();

    private record Gap(long endNs, long lengthNs) {}

    private final Deque<Gap> gaps = new ArrayDeque<>();
    private long lastAtNs;
    private long runNs;
    private long likelyGapNs;

    Turns(long nowNs) {
        lastAtNs = nowNs;
    }

    void begin(long nowNs) {
        long gapNs = nowNs - lastAtNs;
        lastAtNs = nowNs;
        runNs += Math.min(gapNs, MOST_NS_A_TURN);
        boolean changed = gaps.removeIf(gap -> nowNs - gap.endNs > REMEMBERED_NS);
        if (gapNs >= LEAST_GAP_NS) {
            changed = gaps.add(new Gap(nowNs, gapNs));
        }
        if (changed) {
            likelyGapNs = gaps.stream()
                    .map(Gap::lengthNs)
                    .sorted(Comparator.reverseOrder())
                    .skip(1)
                    .findFirst()
                    .orElse(0L);
        }
    }

    /** Time as the loop has seen it pass. */
    long runNs() {
        return runNs;
    }

    /** How long the next turn may be in coming. One pause says nothing about that, so it is the second longest of late. */
    long likelyGapNs() {
        return likelyGapNs;
    }
}
