package io.surety.bench.feed;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import io.surety.workload.PlugStream;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends its own plugs' readings, which report as often as the rate needs. It drops nothing and sends the oldest first,
 * which is the worst that an overloaded cluster can meet. A backlog is only a time, so it costs nothing to offer.
 */
final class Sender implements Runnable {
    /** A connection, or a share of one. */
    interface Way {
        CompletableFuture<Verdicts> send(ReadingBatch batch) throws InterruptedException;
    }

    private static final int PLUGS_PER_HOME = 7;

    private final Senders group;
    private final Way way;
    private final Semaphore window;
    private final int windowBatches;
    private final ReadingBatch batch;
    private final SplittableRandom random;
    private final long[] homes;
    private final long[] loads;
    private int nextPlug;
    private long leastMs;
    private Senders.Pace pace = Senders.Pace.STOPPED;
    private volatile double dueMs = Double.POSITIVE_INFINITY;

    Sender(Senders group, Way way, ReadingBatch batch, int windowBatches, int plugs, SplittableRandom random) {
        this.group = group;
        this.way = way;
        this.batch = batch;
        this.windowBatches = windowBatches;
        this.random = random;
        window = new Semaphore(windowBatches);
        int whole = Math.ceilDiv(plugs, batch.size()) * batch.size();
        homes = random.longs(whole / PLUGS_PER_HOME + 1, 0, 1L << 53).toArray();
        loads = random.doubles(whole).mapToLong(u -> (long) Math.exp(14 * u)).toArray();
    }

    double behindMs() {
        return System.currentTimeMillis() - dueMs;
    }

    boolean answered() {
        return window.availablePermits() == windowBatches;
    }

    @Override
    public void run() {
        try {
            while (!Thread.currentThread().isInterrupted()) {
                window.acquire();
                follow(group.pace());
                if (behindMs() >= 0) {
                    sendNext();
                } else {
                    window.release();
                    // A change of pace wakes it.
                    LockSupport.parkNanos((long) (-behindMs() * 1e6));
                }
            }
        } catch (InterruptedException e) {
            // The run has ended.
        }
    }

    /** A backlog is kept, unless it is told to stop. */
    private void follow(Senders.Pace next) {
        if (next.equals(Senders.Pace.STOPPED)) {
            dueMs = Double.POSITIVE_INFINITY;
        } else if (!next.equals(pace) && (pace.intervalMs() == 0 || dueMs > next.sinceMs())) {
            dueMs = next.sinceMs() + random.nextDouble() * next.intervalMs();
        }
        pace = next;
    }

    private void sendNext() throws InterruptedException {
        int flatOutRows = pace.intervalMs() == 0 ? batch.size() : 0;
        if (flatOutRows > 0) {
            group.flatOutRoom.acquire(flatOutRows);
        }
        double atMs = flatOutRows > 0 ? (double) System.currentTimeMillis() : dueMs;
        dueMs = atMs + pace.intervalMs();
        fill(Math.max((long) atMs, leastMs));
        var _ = way.send(batch).whenComplete((verdicts, thrown) -> {
            group.answered(verdicts, thrown, System.currentTimeMillis() - (long) atMs);
            group.flatOutRoom.release(flatOutRows);
            window.release();
        });
    }

    private void fill(long timeMs) {
        for (int row = 0; row < batch.size(); row++, nextPlug++) {
            batch.longs(PlugStream.TIME)[row] = timeMs;
            batch.longs(PlugStream.HOME)[row] = homes[nextPlug / PLUGS_PER_HOME];
            batch.longs(PlugStream.PLUG)[row] = nextPlug % PLUGS_PER_HOME;
            batch.longs(PlugStream.LOAD)[row] = loads[nextPlug] + loads[nextPlug] * random.nextInt(64) / 1024;
        }
        nextPlug %= loads.length;
        // Or a plug could have two readings with one time.
        leastMs = nextPlug == 0 ? timeMs + 1 : timeMs;
    }
}
