package io.surety.dataflow.load;

import io.surety.platform.Buffers;
import io.surety.platform.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * A replica's loop whose tasks at first get only the worker's spare time, and later the replica's usual share. They keep their
 * order throughout. After a start, all of a node's replicas have a log to replay, but senders and results wait for only a
 * third of them. See journal/restarting-every-node.md.
 */
public final class YieldingLoop implements Loop {
    /** The log grows meanwhile, and a node may have no spare time at all. */
    static final long LONGEST_MS = 6_000;

    private static final long LOOK_MS = 25;

    private final PartLoop own;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private boolean yielding = true;

    public YieldingLoop(PartLoop own) {
        this.own = own;
    }

    /** The condition is tested on the replica's loop, until it first holds. */
    public void yieldUntil(BooleanSupplier needed) {
        look(needed, LONGEST_MS);
    }

    @Override
    public synchronized void execute(Runnable task) {
        if (!yielding) {
            own.execute(task);
        } else if (waiting.add(task) && waiting.size() == 1) {
            askForTurn();
        }
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        return own.schedule(delayMs, task);
    }

    @Override
    public Buffers buffers() {
        return own.buffers();
    }

    @Override
    public long sinceLastTaskMs() {
        return own.sinceLastTaskMs();
    }

    private void look(BooleanSupplier needed, long leftMs) {
        own.schedule(LOOK_MS, () -> {
            if (leftMs <= LOOK_MS || needed.getAsBoolean()) {
                stopYielding();
            } else {
                look(needed, leftMs - LOOK_MS);
            }
        });
    }

    private synchronized void stopYielding() {
        yielding = false;
        waiting.forEach(own::execute);
        waiting.clear();
    }

    private void askForTurn() {
        own.worker().submit(new Work.Spare(), Urgency.LOADING, () -> own.charge(takeNext(), false));
    }

    private synchronized Runnable takeNext() {
        Runnable next = waiting.isEmpty() ? () -> {} : waiting.remove();
        if (!waiting.isEmpty()) {
            askForTurn();
        }
        return next;
    }
}
