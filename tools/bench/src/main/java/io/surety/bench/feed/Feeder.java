package io.surety.bench.feed;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.workload.Parcel;
import io.surety.workload.PlugStream;
import io.surety.workload.Schedule;
import io.surety.workload.Silence;
import io.surety.workload.Trace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends each parcel once the wall clock says that it is due, whatever has become of earlier ones. So a trace that
 * starts in the past is sent flat out until it reaches the present, and is live from then on.
 *
 * <p>It can drive a manual clock, which it keeps at or before the due time of the oldest unanswered parcel: a reading
 * that is due before its close is then never late, however fast the trace runs.
 */
public final class Feeder implements AutoCloseable {
    /** Hears of each parcel's verdicts, on any thread. */
    @FunctionalInterface
    public interface Listener {
        /**
         * Both times run from the due time if the stream is live, and from the send under a manual clock.
         *
         * @param offerDelayMs until the sink was offered it
         */
        void answered(Parcel parcel, Verdicts verdicts, long offerDelayMs, long delayMs);
    }

    /** Sets the stream's manual clock. */
    @FunctionalInterface
    public interface ManualClock {
        void advance(long nowMs) throws IOException, InterruptedException;
    }

    private interface Job {
        void run() throws IOException, InterruptedException;
    }

    private static final int SENDERS = 4;
    /** A stream can go live only if its clock is not ahead of the cluster's wall clock, which may lag ours. */
    private static final long CLOCK_MARGIN_MS = 1000;

    private final Trace trace;
    private final Schedule schedule;
    private final Sink sink;
    private final StreamSchema schema;
    private final List<Listener> listeners;
    private final List<Thread> threads = new ArrayList<>();
    /** How many parcels are unanswered, by due time. */
    private final TreeMap<Long, Integer> unanswered = new TreeMap<>();

    private boolean manual;
    private boolean advancing;
    private long clockMs = Long.MIN_VALUE;
    private long holdMs = Long.MAX_VALUE;
    private long newestSecond;
    private volatile LongToIntFunction plugsSent = _ -> Integer.MAX_VALUE;
    private @Nullable Throwable failure;

    public Feeder(Trace trace, Schedule schedule, Sink sink, List<Listener> listeners) {
        this.trace = trace;
        this.schedule = schedule;
        this.sink = sink;
        this.schema = sink.schema();
        this.listeners = listeners;
        newestSecond = trace.spec().startSecond();
    }

    /** Starts to feed a stream that follows the wall clock. */
    public synchronized void start() {
        for (int sender = 0; sender < SENDERS; sender++) {
            spawn(this::sendParcels);
        }
    }

    /** Starts the stream's manual clock and feeds it. After the last parcel, the clock closes the last second. */
    public synchronized void start(ManualClock clock) throws IOException, InterruptedException {
        if (schema.aheadMs() < 1000) {
            throw new IllegalArgumentException("to drive its clock, the stream's ahead must be 1s or more");
        }
        manual = true;
        clockMs = trace.spec().startSecond() * 1000;
        clock.advance(clockMs);
        spawn(() -> driveClock(clock));
        start();
    }

    /** Sends nothing that is due from this time on, until a later one is given. */
    public synchronized void holdAt(long dueMs) {
        holdMs = dueMs;
        notifyAll();
    }

    /** Sends only the parcels that begin among the first so many plugs of their second. */
    public void limitPlugs(LongToIntFunction plugsBySecond) {
        plugsSent = plugsBySecond;
    }

    /** Sends no second from this one on, unless it has begun. */
    public synchronized void endAt(long second) {
        schedule.endAt(second);
        notifyAll();
    }

    public synchronized void add(Silence silence) {
        schedule.add(silence);
    }

    /** Leaves the clock where it is. The caller must take the stream live within its {@code ahead}. */
    public synchronized void releaseClock() throws InterruptedException {
        manual = false;
        notifyAll();
        while (advancing && failure == null) {
            wait();
        }
    }

    /**
     * Whether every parcel has its verdicts, and a manual clock has closed the last second.
     *
     * @throws IOException if feeding has failed, so that it is not known what was saved
     */
    public synchronized boolean finished() throws IOException {
        if (failure != null) {
            throw new IOException("sending failed: " + failure.getMessage(), failure);
        }
        return drained() && (!manual || clockMs >= lastCloseMs());
    }

    @Override
    public synchronized void close() {
        threads.forEach(Thread::interrupt);
    }

    private void sendParcels() throws InterruptedException {
        // The plug stream takes the batch as it is. A sink for another stream recasts it.
        boolean plugStream = schema.columns().equals(PlugStream.SCHEMA.columns());
        ReadingBatch batch = new ReadingBatch(plugStream ? schema : PlugStream.SCHEMA, 1024);
        for (Parcel next = take(); next != null; next = take()) {
            Parcel parcel = next;
            long sinceMs = delayCountsFromMs(parcel);
            batch.truncate(0);
            int[] plugs = parcel.fromPlug() < plugsSent.applyAsInt(parcel.second())
                    ? trace.addReadings(parcel.second(), parcel.fromPlug(), parcel.toPlug(), batch)
                    : new int[0];
            if (batch.size() == 0) {
                settle(parcel, null);
                continue;
            }
            long offerDelayMs = System.currentTimeMillis() - sinceMs;
            var _ = sink.send(batch, plugs)
                    .thenAccept(verdicts -> {
                        long delayMs = System.currentTimeMillis() - sinceMs;
                        listeners.forEach(listener -> listener.answered(parcel, verdicts, offerDelayMs, delayMs));
                    })
                    .whenComplete((_, error) -> settle(parcel, error));
        }
    }

    private synchronized @Nullable Parcel take() throws InterruptedException {
        while (failure == null && schedule.hasNext()) {
            Parcel parcel = schedule.peek();
            long earlyMs = parcel.dueMs() - System.currentTimeMillis();
            if (earlyMs > 0) {
                wait(earlyMs);
            } else if (parcel.dueMs() >= holdMs
                    || (manual && (parcel.second() + 1) * 1000 > clockMs + schema.aheadMs())) {
                wait();
            } else {
                unanswered.merge(parcel.dueMs(), 1, Integer::sum);
                newestSecond = Math.max(newestSecond, parcel.second());
                return schedule.next();
            }
        }
        return null;
    }

    private synchronized long delayCountsFromMs(Parcel parcel) {
        return manual ? System.currentTimeMillis() : parcel.dueMs();
    }

    private synchronized void settle(Parcel parcel, @Nullable Throwable error) {
        if (error != null) {
            fail(error);
            return;
        }
        unanswered.computeIfPresent(parcel.dueMs(), (_, count) -> count == 1 ? null : count - 1);
        if (manual && clockTargetMs() > clockMs) {
            notifyAll();
        }
    }

    private void driveClock(ManualClock clock) throws IOException, InterruptedException {
        for (Long nowMs = nextClockMs(); nowMs != null; nowMs = nextClockMs()) {
            clock.advance(nowMs);
            synchronized (this) {
                clockMs = nowMs;
                advancing = false;
                notifyAll();
            }
        }
    }

    private synchronized @Nullable Long nextClockMs() throws InterruptedException {
        while (manual && failure == null) {
            long targetMs = clockTargetMs();
            if (targetMs > clockMs) {
                advancing = true;
                return targetMs;
            }
            wait(1000 - System.currentTimeMillis() % 1000);
        }
        return null;
    }

    /** In whole seconds, since nothing closes in between. */
    private long clockTargetMs() {
        long targetMs = drained() ? lastCloseMs() + 999 : Long.MAX_VALUE;
        if (schedule.hasNext()) {
            targetMs = schedule.peek().dueMs();
        }
        if (!unanswered.isEmpty()) {
            targetMs = Math.min(targetMs, unanswered.firstKey());
        }
        return Math.floorDiv(Math.min(targetMs, System.currentTimeMillis() - CLOCK_MARGIN_MS), 1000) * 1000;
    }

    private boolean drained() {
        return !schedule.hasNext() && unanswered.isEmpty();
    }

    private long lastCloseMs() {
        return (newestSecond + 1) * 1000 + schema.latenessMs();
    }

    private synchronized void fail(Throwable cause) {
        failure = failure == null ? cause : failure;
        notifyAll();
    }

    private void spawn(Job job) {
        threads.add(Thread.ofPlatform().daemon().name("feeder").start(() -> {
            try {
                job.run();
            } catch (IOException | InterruptedException | RuntimeException e) {
                fail(e);
            }
        }));
    }
}
