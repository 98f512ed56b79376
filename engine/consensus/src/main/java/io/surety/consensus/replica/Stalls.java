package io.surety.consensus.replica;

import java.util.ArrayDeque;
import java.util.Deque;

/** The long waits of a loop for its turn to run. One alone may be a fault, but several show that the node is busy. */
final class Stalls {
    /** A collector or a young JVM's compiler often takes less. */
    private static final int LEAST_MS = 50;

    private static final int MEMORY_MS = 10_000;

    /** A node that is paused again and again is broken, and not busy. */
    private static final int LONGEST_MS = 900;

    private record Stall(long endMs, long lengthMs) {}

    private final Deque<Stall> recent = new ArrayDeque<>();

    void add(long nowMs, long lengthMs) {
        if (lengthMs >= LEAST_MS && lengthMs <= LONGEST_MS) {
            recent.add(new Stall(nowMs, lengthMs));
        }
    }

    /** The second longest of late, or 0. */
    long repeatedMs(long nowMs) {
        while (!recent.isEmpty() && nowMs - recent.getFirst().endMs > MEMORY_MS) {
            recent.remove();
        }
        long longestMs = 0;
        long secondMs = 0;
        for (Stall stall : recent) {
            secondMs = Math.max(secondMs, Math.min(longestMs, stall.lengthMs));
            longestMs = Math.max(longestMs, stall.lengthMs);
        }
        return secondMs;
    }
}
