package io.surety.client;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How far its waits for verdicts may have put a program behind. It may keep one source's readings back until that source's last have
 * their verdicts, and the writer cannot tell those from stragglers. Such a source is as far behind as the wait was long.
 */
final class RecentWaits {
    private record Wait(long endNs, long lengthNs) {}

    /** The oldest and longest first. */
    private final Deque<Wait> waits = new ArrayDeque<>();

    void note(long nowNs, long lengthNs) {
        if (lengthNs < Offerers.SILENT_NS) {
            return;
        }
        while (!waits.isEmpty() && waits.getLast().lengthNs <= lengthNs) {
            waits.removeLast();
        }
        waits.add(new Wait(nowNs, lengthNs));
    }

    /** @param graceNs for so long after a wait, the program may make up none of it */
    long lagNs(long nowNs, long graceNs) {
        long lagNs = 0;
        for (var each = waits.descendingIterator(); each.hasNext(); ) {
            Wait wait = each.next();
            long leftNs = wait.lengthNs - Math.max(0, nowNs - wait.endNs - graceNs) / SenderLag.NS_TO_MAKE_UP_ONE;
            if (leftNs <= lagNs) {
                each.remove();
            } else {
                lagNs = leftNs;
            }
        }
        return lagNs;
    }

    void clear() {
        waits.clear();
    }
}
