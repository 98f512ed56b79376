package io.surety.dataflow.load;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Steps that wait at a worker in lanes, such as one for each replica's ingest. A lane's steps run in order, and lanes get equal
 * time, so a quiet one never waits for a busy one's backlog. Used on the worker's loop.
 */
final class Lanes {
    /** Steps that keep their order. */
    static final class Lane {
        private final Queue<Step> steps = new ArrayDeque<>();
        private long due;
        private long number;

        boolean isEmpty() {
            return steps.isEmpty();
        }
    }

    private final Queue<Lane> ready = new PriorityQueue<>(
            Comparator.<Lane>comparingLong(lane -> lane.due).thenComparingLong(lane -> lane.number));
    private long now;
    private long readied;

    void add(Lane lane, Step step) {
        lane.steps.add(step);
        if (lane.steps.size() == 1) {
            makeReady(lane);
        }
    }

    boolean isEmpty() {
        return ready.isEmpty();
    }

    /** Returns how long the step took. */
    long runNext() {
        Lane lane = ready.remove();
        now = lane.due;
        long nanos = lane.steps.remove().run();
        lane.due += nanos;
        if (!lane.steps.isEmpty()) {
            makeReady(lane);
        }
        return nanos;
    }

    /** A lane saves up no time while it is idle. */
    private void makeReady(Lane lane) {
        lane.due = Math.max(lane.due, now);
        lane.number = readied++;
        ready.add(lane);
    }
}
