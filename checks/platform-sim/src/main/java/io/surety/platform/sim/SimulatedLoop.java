package io.surety.platform.sim;

import io.surety.platform.Buffers;
import io.surety.platform.Loop;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/** Each task takes a few random microseconds, which interleaves a process's loops and keeps time moving. */
final class SimulatedLoop implements Loop {
    private static final int MAX_TASK_US = 20;

    private final SimulatedProcess process;
    private final EventQueue events;
    private final RandomGenerator random;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final Runnable turn = this::takeTurn;
    private final Buffers buffers = new Buffers();
    private boolean turnDue;
    private long stalledUntilUs;
    private long taskCostUs;

    SimulatedLoop(SimulatedProcess process, EventQueue events, RandomGenerator random) {
        this.process = process;
        this.events = events;
        this.random = random;
    }

    @Override
    public void execute(Runnable task) {
        if (process.alive()) {
            tasks.add(task);
            if (!turnDue) {
                awaitTurn(events.nowUs());
            }
        }
    }

    @Override
    public Buffers buffers() {
        return buffers;
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        CancellableTask timer = new CancellableTask(task);
        events.at(events.usAfter(delayMs), () -> {
            if (!timer.cancelled()) {
                execute(timer);
            }
        });
        return timer;
    }

    void stall(long ms) {
        stalledUntilUs = Math.max(stalledUntilUs, events.usAfter(ms));
    }

    void setTaskCostUs(long us) {
        taskCostUs = us;
    }

    void occupy(long us) {
        stalledUntilUs = Math.max(stalledUntilUs, events.nowUs()) + us;
    }

    private void awaitTurn(long fromUs) {
        turnDue = true;
        events.at(fromUs + 1 + random.nextInt(MAX_TASK_US), turn);
    }

    private void takeTurn() {
        if (!process.alive()) {
            tasks.clear();
        } else if (events.nowUs() < stalledUntilUs) {
            awaitTurn(stalledUntilUs);
        } else {
            process.run(this, tasks.remove());
            occupy(taskCostUs);
            turnDue = false;
            if (!tasks.isEmpty()) {
                awaitTurn(events.nowUs());
            }
        }
    }
}
