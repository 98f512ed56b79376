package io.surety.dataflow.load;

import io.surety.platform.Clock;
import io.surety.platform.Cpu;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One thread's lanes, in their order. It queues one turn at a time on its loop, so a partition's log waits for one at
 * most. Used on that loop.
 */
final class Worker {
    /** Loading gets a quarter of the time while live work of its priority or higher waits. */
    private static final int LIVE_TIME_PER_LOADING_TIME = 3;

    /** A lane that has had this much without a pause has a backlog, which must not use up the others' slack. */
    private static final long DEADLINE_HOLDS_NANOS = 50_000_000;

    /**
     * Where cores are short, the kernel shares them equally with the main loop, which every task and every sender needs.
     * So weaker work stands still while that loop is further behind than this.
     */
    private static final long MAX_MAIN_LAG_MS = 20;

    private static final long LEAST_TASK_NANOS = 10_000;
    private static final int MAX_PART_TASKS_PER_TURN = 64;

    private static final Comparator<Lane> ORDER = Comparator.<Lane>comparingLong(
                    lane -> -(long) lane.precedence.priority())
            .thenComparing(lane -> lane.precedence.urgency())
            .thenComparingLong(lane -> lane.usedNanos > DEADLINE_HOLDS_NANOS ? Long.MAX_VALUE : lane.dueAtMs)
            .thenComparingLong(lane -> lane.ticket);

    private record Arrival(Lane lane, Runnable add) {}

    private final Loop loop;
    private final Clock clock;
    private final Cpu cpu;
    private final Queue<Runnable> partTasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean partsQueued = new AtomicBoolean();
    private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean turnQueued = new AtomicBoolean();
    private final NavigableSet<Lane> live = new TreeSet<>(ORDER);
    private final NavigableSet<Lane> loading = new TreeSet<>(ORDER);
    private final AtomicLong busyMs = new AtomicLong();
    private final LagProbe ownLag;
    private final LagProbe mainLag;
    private @Nullable Lane running;
    private long tickets;

    /** The parts' tasks that were waiting when the last lane had had its turn, and still are. */
    private int partTasksAhead;

    private long owedToLiveNanos;
    private int strongest = Integer.MIN_VALUE;
    private volatile boolean yielding;

    Worker(Loop loop, Platform platform) {
        this.loop = loop;
        this.clock = platform.clock();
        this.cpu = platform.cpu();
        this.ownLag = new LagProbe(loop, () -> {});
        this.mainLag = new LagProbe(platform.mainLoop(), () -> {
            if (yielding) {
                queueTurn();
            }
        });
    }

    Loop loop() {
        return loop;
    }

    /** The time that it has spent in tasks, waiting for a core or the disk included. Safe on any loop. */
    AtomicLong busyMs() {
        return busyMs;
    }

    /** Called on the main loop. */
    boolean lags(long limitMs) {
        return ownLag.lags(clock.monotonicMs(), limitMs);
    }

    /** Returns how long the task held this worker. */
    long time(Runnable task, boolean heavy) {
        long startMs = clock.monotonicMs();
        long heldNanos = cpu.timeNanos(task, heavy);
        busyMs.addAndGet(clock.monotonicMs() - startMs);
        return heldNanos;
    }

    /** Runs a part's own task. Those that come together, for any parts, share a turn. Safe on any loop. */
    void execute(Runnable task) {
        partTasks.add(task);
        queueParts();
    }

    /** {@code add} puts the work in its lane, on this thread. Safe on any loop. */
    void submit(Lane lane, Runnable add) {
        arrivals.add(new Arrival(lane, add));
        queueTurn();
    }

    void reorder(Lane lane, Precedence precedence) {
        boolean waits = lane != running && !lane.isIdle();
        if (waits) {
            queueOf(lane).remove(lane);
        }
        lane.dueAtMs += precedence.slackMs() - lane.precedence.slackMs();
        lane.precedence = precedence;
        if (waits) {
            queueOf(lane).add(lane);
        }
    }

    private void queueParts() {
        if (partsQueued.compareAndSet(false, true)) {
            loop.execute(() -> time(this::runPartTasks, false));
        }
    }

    private void runPartTasks() {
        long startMs = clock.monotonicMs();
        for (int left = MAX_PART_TASKS_PER_TURN;
                left > 0 && !partTasks.isEmpty() && clock.monotonicMs() == startMs;
                left--) {
            partTasksAhead = Math.max(0, partTasksAhead - 1);
            partTasks.remove().run();
        }
        partsQueued.set(false);
        if (!partTasks.isEmpty()) {
            queueParts();
        }
    }

    private void queueTurn() {
        if (turnQueued.compareAndSet(false, true)) {
            loop.execute(this::takeTurn);
        }
    }

    private void takeTurn() {
        if (partTasksAhead > 0) {
            loop.execute(this::takeTurn);
            return;
        }

        // Cleared first, so that whatever comes during this turn queues another.
        turnQueued.set(false);
        admit();
        if ((!live.isEmpty() || !loading.isEmpty()) && runNext() && (!live.isEmpty() || !loading.isEmpty())) {
            queueTurn();
        }
    }

    /** False if it must wait for the main loop. */
    private boolean runNext() {
        boolean loads = !loading.isEmpty()
                && (live.isEmpty()
                        || owedToLiveNanos <= 0
                        || loading.first().precedence.priority()
                                > live.first().precedence.priority());
        int priority = (loads ? loading : live).first().precedence.priority();
        strongest = Math.max(strongest, priority);
        // Set before the probe is looked at, so that its answer cannot be missed.
        yielding = priority < strongest;
        if (yielding && mainLag.lags(clock.monotonicMs(), MAX_MAIN_LAG_MS)) {
            if (live.isEmpty() || live.first().precedence.priority() < strongest) {
                return false;
            }
            loads = false;
        }
        yielding = false;
        Lane lane = (loads ? loading : live).removeFirst();
        running = lane;
        long nanos = Math.max(LEAST_TASK_NANOS, lane.takeTurn());
        owedToLiveNanos = loads ? LIVE_TIME_PER_LOADING_TIME * nanos : Math.max(0, owedToLiveNanos - nanos);
        lane.usedNanos += nanos;
        partTasksAhead = partTasks.size();
        admit();
        running = null;
        if (!lane.isIdle()) {
            enqueue(lane);
        }
        return true;
    }

    private void admit() {
        for (Arrival arrival = arrivals.poll(); arrival != null; arrival = arrivals.poll()) {
            Lane lane = arrival.lane;
            if (lane != running && lane.isIdle()) {
                lane.dueAtMs = clock.monotonicMs() + lane.precedence.slackMs();
                lane.usedNanos = 0;
                enqueue(lane);
            }
            arrival.add.run();
        }
    }

    private void enqueue(Lane lane) {
        lane.ticket = tickets++;
        queueOf(lane).add(lane);
    }

    private NavigableSet<Lane> queueOf(Lane lane) {
        return lane.precedence.isLive() ? live : loading;
    }
}
