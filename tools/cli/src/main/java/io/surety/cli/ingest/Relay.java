package io.surety.cli.ingest;

import io.surety.client.Progress;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells how far a pipe's rows have all been sent. That is known only while the pipe is empty. It may be so for a moment in
 * the middle of a backlog, so its last rows' times count until it has been quiet for a while, and only then the clock.
 */
public final class Relay {
    private static final long LOOK_EVERY_MS = 100;

    // Of the last rows, the middle one's time counts, since some devices' clocks are wrong.
    private static final int LEAST_ROWS = 3;
    private static final int MOST_ROWS = 64;

    private record Row(long timeMs, long cameAtMs) {}

    private final Supplier<CompletableFuture<StreamSchema>> askForStream;
    private final InstantSource clock;
    private final Consumer<Instant> sentBefore;
    private final ArrayDeque<Row> lastRows = new ArrayDeque<>();
    private volatile StreamSchema stream;
    private long toldSecond;
    private boolean asking;

    /** Until the first byte, a pipe for whose backlog seconds are held is not quiet: its writer may still be starting. */
    private volatile boolean awaited;

    /** Null unless the reader is blocked, having passed on all its rows. */
    private @Nullable Instant waitingSince;

    /** @param askForStream gives its present schema, since the lateness may change */
    public Relay(
            StreamSchema stream,
            Supplier<CompletableFuture<StreamSchema>> askForStream,
            boolean awaited,
            InstantSource clock,
            Consumer<Instant> sentBefore) {
        this.stream = stream;
        this.askForStream = askForStream;
        this.awaited = awaited;
        this.clock = clock;
        this.sentBefore = sentBefore;
    }

    /** @param pipe unbuffered, so that another thread can ask whether it has bytes */
    InputStream textOf(InputStream pipe) throws IOException {
        BufferedInputStream text = new BufferedInputStream(new Watched(pipe), Source.BUFFER_BYTES);
        if (Source.isGzipped(text)) {
            text.close();
            throw new IOException("--sender cannot tell how far a gzipped pipe has come: put 'gzip -dc |' in front");
        }
        return text;
    }

    void noteSent(ReadingBatch rows) {
        long nowMs = clock.millis();
        for (int row = Math.max(0, rows.size() - MOST_ROWS); row < rows.size(); row++) {
            long timeMs = rows.longs(stream.timeColumn())[row];
            if (timeMs <= nowMs + stream.aheadMs()) {
                lastRows.add(new Row(Math.min(timeMs, nowMs), nowMs));
            }
        }
        while (lastRows.size() > MOST_ROWS
                || (lastRows.size() > LEAST_ROWS && lastRows.element().cameAtMs < nowMs - quietMs())) {
            lastRows.remove();
        }
    }

    /** The pipe is empty, and all its rows so far have been sent. */
    void noteEmpty() {
        if (lastRows.size() >= LEAST_ROWS) {
            long[] timesMs = lastRows.stream().mapToLong(Row::timeMs).sorted().toArray();
            tell(Instant.ofEpochMilli(timesMs[(timesMs.length - 1) / 2]), () -> true);
        }
    }

    private long quietMs() {
        return stream.latenessMs() / 4;
    }

    /** Tells it by the lateness that the stream has after that moment, if by that it still holds. */
    private synchronized void tell(Instant caughtUp, BooleanSupplier holds) {
        if (asking || Progress.ofRelay(caughtUp, stream).getEpochSecond() <= toldSecond || !holds.getAsBoolean()) {
            return;
        }
        asking = true;
        var _ = askForStream.get().whenComplete((present, _) -> answer(present, caughtUp, holds));
    }

    private void answer(@Nullable StreamSchema present, Instant caughtUp, BooleanSupplier holds) {
        Instant through;
        synchronized (this) {
            asking = false;
            stream = present == null ? stream : present;
            if (present == null || !holds.getAsBoolean()) {
                return;
            }
            through = Progress.ofRelay(caughtUp, present);
            toldSecond = through.getEpochSecond();
        }
        sentBefore.accept(through);
    }

    private synchronized void setWaitingSince(@Nullable Instant since) {
        waitingSince = since;
    }

    /** After a pause of the process, this may run before the reader has woken. So it asks the pipe itself. */
    private synchronized void look(InputStream pipe) throws IOException {
        Instant now = clock.instant();
        Instant since = waitingSince;
        if (since != null && pipe.available() == 0 && !awaited) {
            tell(now, () -> now.isAfter(since.plusMillis(quietMs())));
        }
    }

    private final class Watched extends FilterInputStream {
        private final Thread watcher =
                Thread.ofPlatform().daemon().name("relay").unstarted(this::watch);

        Watched(InputStream pipe) {
            super(pipe);
            watcher.start();
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            int bytes = in.available() > 0 ? in.read(into, offset, length) : awaitByte(into, offset, length);
            awaited = false;
            return bytes;
        }

        private int awaitByte(byte[] into, int offset, int length) throws IOException {
            setWaitingSince(clock.instant());
            try {
                // The rest stays in the pipe, where the watcher sees it, until the wait is known to be over.
                return in.read(into, offset, Math.min(1, length));
            } finally {
                setWaitingSince(null);
            }
        }

        private void watch() {
            try {
                while (true) {
                    Thread.sleep(LOOK_EVERY_MS);
                    look(in);
                }
            } catch (InterruptedException | IOException _) {
                // The pipe is closed, or its reader fails too.
            }
        }

        @Override
        public void close() throws IOException {
            watcher.interrupt();
            super.close();
        }
    }
}
