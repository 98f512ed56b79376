package io.surety.platform.sim;

import java.util.PriorityQueue;

/** Simulated time, and what is due when. Events due at the same moment run in the order that they were added. */
final class EventQueue {
    private record Event(long atUs, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atUs != other.atUs ? Long.compare(atUs, other.atUs) : Long.compare(sequence, other.sequence);
        }
    }

    /** Far enough to mean never, and near enough that sums of times cannot overflow. */
    private static final long NEVER_MS = Long.MAX_VALUE / 8_000;

    private static final long SOON_US = 1_000;

    // Most events are loops' turns and messages. Kept apart, they are not sifted through thousands of timers.
    private final PriorityQueue<Event> soon = new PriorityQueue<>();
    private final PriorityQueue<Event> later = new PriorityQueue<>();

    private long nowUs;
    private long added;
    private long traceHash;

    long nowUs() {
        return nowUs;
    }

    long usAfter(long delayMs) {
        return nowUs + Math.clamp(delayMs, 0, NEVER_MS) * 1_000;
    }

    void at(long atUs, Runnable action) {
        (atUs < nowUs + SOON_US ? soon : later).add(new Event(Math.max(atUs, nowUs), added++, action));
    }

    /** Runs the next event that is due by the deadline. With none, moves to the deadline and returns false. */
    boolean runNext(long deadlineUs) {
        PriorityQueue<Event> events =
                later.isEmpty() || (!soon.isEmpty() && soon.peek().compareTo(later.peek()) < 0) ? soon : later;
        Event next = events.peek();
        if (next == null || next.atUs > deadlineUs) {
            nowUs = Math.max(nowUs, deadlineUs);
            return false;
        }
        events.poll();
        nowUs = next.atUs;
        trace(nowUs * 31 + next.sequence);
        next.action.run();
        return true;
    }

    void trace(long fact) {
        traceHash = Long.rotateLeft(traceHash ^ fact, 27) * 0x9E3779B97F4A7C15L;
    }

    long traceHash() {
        return traceHash;
    }
}
