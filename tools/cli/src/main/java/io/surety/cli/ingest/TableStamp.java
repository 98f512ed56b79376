package io.surety.cli.ingest;

import io.surety.api.ClusterStatus;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The one time that a load gives to a table's rows that have none, so that they all take effect together. */
public final class TableStamp implements AutoCloseable {
    /** A slow load, into nodes that have just started. */
    private static final long BYTES_PER_MS = 1_500;

    private static final long START_MS = 1_000;

    private final LongSupplier clockMs;
    private final long latenessMs;
    private final @Nullable StampNotes notes;
    private volatile long timeMs;
    private volatile boolean used;

    /** @param notes null under a manual clock, where nothing is dated ahead */
    TableStamp(LongSupplier clockMs, long leadMs, long latenessMs, @Nullable StampNotes notes) {
        this.clockMs = clockMs;
        this.latenessMs = latenessMs;
        this.notes = notes;
        // An earlier load may have been killed, or still be waiting, and its rows must not undo these.
        timeMs = Math.max(clockMs.getAsLong() + leadMs, notes == null ? Long.MIN_VALUE : notes.newestMs() + 1);
        Runtime.getRuntime().addShutdownHook(new Thread(this::awaitPassing));
    }

    /** How long it may take to load these. Working that out takes time, so it comes before the clock is read. */
    public static long loadMs(List<Source> sources, Inputs inputs) throws IOException {
        long loadMs = START_MS;
        for (Source source : sources) {
            loadMs += inputs.check(source) / BYTES_PER_MS;
        }
        return loadMs;
    }

    /** The table's clock. Under the wall's it is put forward, within {@code ahead}, if the load may outlast the lateness. */
    public static TableStamp of(long loadMs, ClusterStatus.StreamStatus table, StreamSchema schema, Path notes) {
        BigDecimal now = table.now();
        if (now == null) {
            throw SuretyException.unavailable("this node does not know the clock of " + table.name() + " yet");
        }
        long nowMs = now.movePointRight(3).longValue();
        long nowNanos = System.nanoTime();
        return table.clock().equals("wall")
                ? new TableStamp(
                        () -> nowMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nowNanos),
                        Math.clamp(loadMs - schema.latenessMs(), 0, schema.aheadMs()),
                        schema.latenessMs(),
                        new StampNotes(notes))
                : new TableStamp(() -> nowMs, 0, schema.latenessMs(), null);
    }

    /** What a pipe brings after a pause is newer than any change that others made meanwhile. */
    void renew() {
        timeMs = Math.max(timeMs, clockMs.getAsLong());
    }

    /** A live row is a pipe's, which may go on with no pause, and gets a new time rather than be late. */
    long timeMs(boolean live) {
        if (live && clockMs.getAsLong() - timeMs > latenessMs / 2) {
            renew();
        }
        if (!used) {
            used = true;
            if (notes != null && timeMs > clockMs.getAsLong()) {
                notes.add(timeMs);
            }
        }
        return timeMs;
    }

    /** Waits for the time to pass, however the load has ended. */
    @Override
    public void close() {
        awaitPassing();
    }

    /** Until then, a later change would get an earlier time, and this load's rows would undo it. */
    private void awaitPassing() {
        long leftMs = used ? timeMs - clockMs.getAsLong() : 0;
        if (leftMs > START_MS) {
            System.err.println("Waiting " + Math.ceilDiv(leftMs, 1000)
                    + " s for the saved rows to take effect. They would undo a change made before then.");
        }
        for (; leftMs > 0 && !Thread.currentThread().isInterrupted(); leftMs = timeMs - clockMs.getAsLong()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(leftMs));
        }
    }
}
