package io.surety.cluster.load;

import io.surety.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A worker loop's queue of operator slices. Only one slice is ever queued on the loop, so ingest waits for one at most,
 * and the slice of the highest priority goes first. Used on that loop.
 */
final class Worker {
    /** Loading history gets one turn in this many while live work of its priority or higher waits. */
    private static final int TURNS_PER_LOADING_TURN = 4;

    private final Loop loop;
    private final NavigableMap<Long, Deque<Runnable>> live = new TreeMap<>();
    private final NavigableMap<Long, Deque<Runnable>> loading = new TreeMap<>();
    private final AtomicLong busyMs = new AtomicLong();
    private boolean queued;
    private int turn;
    private volatile boolean probing;
    private long probedAtMs;

    Worker(Loop loop) {
        this.loop = loop;
    }

    Loop loop() {
        return loop;
    }

    /** The time that it has spent in tasks, waiting for a core or the disk included. Safe on any loop. */
    AtomicLong busyMs() {
        return busyMs;
    }

    /** How long the loop has left a probe waiting. Sends one if none waits. Called on the main loop. */
    long lagMs(long nowMs) {
        if (!probing) {
            probing = true;
            probedAtMs = nowMs;
            loop.execute(() -> probing = false);
        }
        return nowMs - probedAtMs;
    }

    void submit(int priority, Urgency urgency, Runnable slice) {
        (urgency == Urgency.LOADING ? loading : live)
                .computeIfAbsent(2L * priority + (urgency == Urgency.AWAITED ? 1 : 0), _ -> new ArrayDeque<>())
                .add(slice);
        queueTurn();
    }

    private void queueTurn() {
        if (!queued && !(live.isEmpty() && loading.isEmpty())) {
            queued = true;
            loop.execute(this::takeTurn);
        }
    }

    private void takeTurn() {
        turn = (turn + 1) % TURNS_PER_LOADING_TURN;
        boolean loads = !loading.isEmpty() && (live.isEmpty() || turn == 0 || loading.lastKey() > live.lastKey());
        NavigableMap<Long, Deque<Runnable>> queues = loads ? loading : live;
        Deque<Runnable> highest = queues.lastEntry().getValue();
        Runnable slice = highest.remove();
        if (highest.isEmpty()) {
            queues.pollLastEntry();
        }
        slice.run();
        queued = false;
        queueTurn();
    }
}
