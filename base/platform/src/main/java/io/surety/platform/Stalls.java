package io.surety.platform;

import java.util.ArrayDeque;
import java.util.Deque;

/** The long waits of a loop for its turn to run. One alone may be a fault, but several show that the node is busy. */
public final class Stalls {
    /** A node that is paused again and again is broken, and not busy. */
    public static final int LONGEST_MS = 900;

    /** A collector or a young JVM's compiler often takes less. */
    private static final int LEAST_MS = 50;

    /** A node at its peak load stalls for up to this long, and must still ride out faults as quickly as ever. */
    private static final int BEARABLE_MS = 120;

    private static final int MEMORY_MS = 10_000;

    private record Stall(long endMs, long lengthMs) {}

    private final Deque<Stall> recent = new ArrayDeque<>();
    private long repeatedMs;

    /** By how much a node with such stalls is worse than busy. It is then *starved*, and all its waits grow. */
    public static long starvationMs(long repeatedMs) {
        return Math.max(0, repeatedMs - BEARABLE_MS);
    }

    public void add(long nowMs, long lengthMs) {
        if (lengthMs >= LEAST_MS && (lengthMs <= LONGEST_MS || starvationMs(repeatedMs(nowMs)) > 0)) {
            recent.add(new Stall(nowMs, Math.min(lengthMs, LONGEST_MS)));
            repeatedMs = secondLongestMs();
        }
    }

    /** The second longest of late, or 0. */
    public long repeatedMs(long nowMs) {
        while (!recent.isEmpty() && nowMs - recent.getFirst().endMs > MEMORY_MS) {
            recent.remove();
            repeatedMs = secondLongestMs();
        }
        return repeatedMs;
    }

    private long secondLongestMs() {
        long longestMs = 0;
        long secondMs = 0;
        for (Stall stall : recent) {
            secondMs = Math.max(secondMs, Math.min(longestMs, stall.lengthMs));
            longestMs = Math.max(longestMs, stall.lengthMs);
        }
        return secondMs;
    }
}
