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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells how far a pipe's rows have all been sent. That is known only while the pipe is empty. It may be so for a moment in
 * the middle of a backlog, so its last row's time counts until it has been quiet for a while, and only then the clock.
 */
public final class Relay {
    private static final long LOOK_EVERY_MS = 100;

    private final StreamSchema stream;
    private final InstantSource clock;
    private final Consumer<Instant> sentBefore;
    private Instant lastRow = Instant.EPOCH;
    private long toldSecond;

    /** Null unless the reader is blocked, having passed on all its rows. */
    private @Nullable Instant waitingSince;

    public Relay(StreamSchema stream, InstantSource clock, Consumer<Instant> sentBefore) {
        this.stream = stream;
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
        if (rows.size() > 0) {
            lastRow = Instant.ofEpochMilli(rows.longs(stream.timeColumn())[rows.size() - 1]);
        }
    }

    /** The pipe is empty, and all its rows so far have been sent. */
    void noteEmpty() {
        Instant now = clock.instant();
        tell(lastRow.isBefore(now) ? lastRow : now);
    }

    private synchronized void tell(Instant caughtUp) {
        Instant through = Progress.ofRelay(caughtUp, stream);
        if (through.getEpochSecond() > toldSecond) {
            toldSecond = through.getEpochSecond();
            sentBefore.accept(through);
        }
    }

    private synchronized void setWaitingSince(@Nullable Instant since) {
        waitingSince = since;
    }

    /** After a pause of the process, this may run before the reader has woken. So it asks the pipe itself. */
    private synchronized void look(InputStream pipe) throws IOException {
        Instant now = clock.instant();
        if (waitingSince != null
                && now.isAfter(waitingSince.plusMillis(stream.latenessMs() / 4))
                && pipe.available() == 0) {
            tell(now);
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
            if (in.available() > 0) {
                return in.read(into, offset, length);
            }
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
