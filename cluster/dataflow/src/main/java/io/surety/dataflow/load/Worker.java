package io.surety.dataflow.load;

import io.surety.platform.Clock;
import io.surety.platform.Loop;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Decides what a worker loop does next. Only one turn is ever queued on the loop, so no step waits for a backlog of less
 * urgent ones. Ingest, tasks and upkeep share the time by start-time fair queueing: a step puts its kind off by its duration
 * times a price, and the kind that is due first goes next. Ingest is <em>outranked</em> while work of a higher priority
 * waits, and then has only a small share. A worker that has had time to spare gives that to tasks' prompt steps first. Any loop may submit.
 */
final class Worker {
    // While all three have work, ingest gets 80% of the time, tasks 13% and upkeep 7%.
    private static final int TASK_PRICE = 6;
    private static final int UPKEEP_PRICE = 12;

    /** Outranked ingest gets a tenth of the time, so that it goes on whatever the others cost. */
    private static final int OUTRANKED_PRICE = 9;

    /** A long step, as when the node was paused, must not make its replica pass for stuck afterwards. */
    private static final long MOST_OWED_NANOS = 500_000_000;

    /** Readings have seconds until their close, and results have none. But senders must not take the wait for a fault. */
    private static final long MOST_SPARE_NANOS = 150_000_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final Loop loop;
    private final Clock clock;
    private final Supplier<Priorities> priorities;
    private final Queue<Runnable> arrivals = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean turnQueued = new AtomicBoolean();
    private final AtomicLong busyMs = new AtomicLong();
    private final Map<Long, Long> probedAtMsByPriority = new ConcurrentHashMap<>();
    private final Demand demand = new Demand();
    private volatile long steppedAtMs;

    // Owned by the loop.
    private final Lanes parts = new Lanes();
    private final TaskSteps tasks = new TaskSteps();
    private final Lanes upkeep = new Lanes();
    private final Lanes.Lane maintenance = new Lanes.Lane(new Work.Spare());
    private final Lanes.Lane history = new Lanes.Lane(new Work.Spare());
    private final Lanes.Lane overdueRequests = new Lanes.Lane(new Work.Spare());
    private Priorities followed = Priorities.NONE;
    private long outrankedOwesNanos;
    private long spareNanos;
    private boolean resting = true;
    private long now;
    private long partsDue;
    private long upkeepDue;
    private int barriers;

    Worker(Loop loop, Clock clock, Supplier<Priorities> priorities) {
        this.loop = loop;
        this.clock = clock;
        this.priorities = priorities;
        this.steppedAtMs = clock.monotonicMs();
    }

    Loop loop() {
        return loop;
    }

    /** The time that it has spent in steps, waiting for a core or the disk included. */
    AtomicLong busyMs() {
        return busyMs;
    }

    Demand demand() {
        return demand;
    }

    long sinceLastStepMs() {
        return clock.monotonicMs() - steppedAtMs;
    }

    /** How long it has left a probe of this work's priority waiting. Sends one if none waits. */
    long lagMs(Work work) {
        long priority = priorities.get().of(work);
        long nowMs = clock.monotonicMs();
        Long probedAtMs = probedAtMsByPriority.putIfAbsent(priority, nowMs);
        if (probedAtMs != null) {
            return nowMs - probedAtMs;
        }
        submit(work, Urgency.PROMPT, () -> {
            probedAtMsByPriority.remove(priority);
            return 0;
        });
        return 0;
    }

    void submit(Lanes.Lane lane, Step step) {
        arrive(() -> parts.add(lane, step));
    }

    /** No task's step and no upkeep runs before this one has. */
    void submitBarrier(Lanes.Lane lane, Step step) {
        arrive(() -> {
            barriers++;
            parts.add(lane, () -> {
                barriers--;
                return step.run();
            });
        });
    }

    void submit(Work work, Urgency urgency, Step step) {
        arrive(() -> tasks.add(work, urgency, clock.monotonicMs(), step));
    }

    void submitUpkeep(Step step) {
        arrive(() -> upkeep.add(maintenance, step));
    }

    void submitHistory(Step step) {
        arrive(() -> upkeep.add(history, step));
    }

    private void arrive(Runnable enqueue) {
        arrivals.add(enqueue);
        queueTurn();
    }

    private void queueTurn() {
        if (turnQueued.compareAndSet(false, true)) {
            loop.execute(this::takeTurn);
        }
    }

    private void takeTurn() {
        if (resting) {
            spareNanos = Math.min(MOST_SPARE_NANOS, spareNanos + sinceLastStepMs() * 1_000_000);
        }
        follow(priorities.get());
        for (Runnable enqueue = arrivals.poll(); enqueue != null; enqueue = arrivals.poll()) {
            enqueue.run();
        }
        if (overdueRequests.isEmpty() && tasks.hasOverdue(clock.monotonicMs())) {
            upkeep.add(overdueRequests, () -> tasks.runOverdue(clock.monotonicMs()));
        }
        runNext();
        steppedAtMs = clock.monotonicMs();
        turnQueued.set(false);
        resting = arrivals.isEmpty() && parts.isEmpty() && tasks.isEmpty() && upkeep.isEmpty();
        if (!resting) {
            queueTurn();
        }
    }

    private void follow(Priorities newer) {
        if (!newer.equals(followed)) {
            tasks.follow(newer);
            parts.follow(newer);
        }
        followed = newer;
    }

    private void runNext() {
        long highest = barriers > 0 ? parts.highest() : Math.max(parts.highest(), tasks.highest());
        long nanos;
        if (parts.hasAnyBelow(highest) && outrankedOwesNanos == 0) {
            nanos = parts.runBelow(highest);
            // Every task waits for a barrier, whatever the priority of its lane.
            outrankedOwesNanos = Math.min(MOST_OWED_NANOS, barriers > 0 ? nanos : OUTRANKED_PRICE * nanos);
        } else {
            nanos = runByShares(!parts.isEmpty() && parts.highest() == highest);
            outrankedOwesNanos = Math.max(0, outrankedOwesNanos - nanos);
        }
        demand.add(highest, nanos);
    }

    private long runByShares(boolean withIngest) {
        // Not for slices, which would overtake other partitions' closes: see journal/results-before-readings.md.
        if (spareNanos > 0 && barriers == 0 && tasks.nextIsPrompt() && tasks.highest() >= parts.highest()) {
            long nanos = tasks.runNext(now, 0);
            spareNanos -= nanos;
            return nanos;
        }
        long partsAt = withIngest ? Math.max(now, partsDue) : NEVER;
        long tasksAt = tasks.isEmpty() || barriers > 0 ? NEVER : tasks.due(now);
        long upkeepAt = upkeep.isEmpty() || barriers > 0 ? NEVER : Math.max(now, upkeepDue);
        long firstAt = Math.min(partsAt, Math.min(tasksAt, upkeepAt));
        if (firstAt == NEVER) {
            return 0;
        }
        now = firstAt;
        long nanos;
        if (now == partsAt) {
            nanos = parts.runNext();
            partsDue = now + nanos;
        } else if (now == tasksAt) {
            nanos = tasks.runNext(now, TASK_PRICE);
        } else {
            nanos = upkeep.runNext();
            upkeepDue = now + UPKEEP_PRICE * nanos;
        }
        return nanos;
    }
}
