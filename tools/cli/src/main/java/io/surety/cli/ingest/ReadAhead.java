package io.surety.cli.ingest;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A pipe whose start has been read into memory, so that one which ends soon can be checked before it is used. */
final class ReadAhead extends InputStream {
    private static final int PIECE_BYTES = 1 << 16;

    private final InputStream pipe;
    private final ArrayDeque<byte[]> pieces = new ArrayDeque<>();
    private ByteArrayInputStream piece = new ByteArrayInputStream(new byte[0]);
    private boolean ended;

    /** The read that was under way when patience ran out. */
    private @Nullable Future<byte[]> pending;

    ReadAhead(InputStream pipe, Duration patience, long mostBytes) throws IOException {
        this.pipe = pipe;
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        for (long bytes = 0; !ended && bytes < mostBytes; bytes += pieces.getLast().length) {
            FutureTask<byte[]> read = new FutureTask<>(this::readPiece);
            Thread.ofVirtual().start(read);
            if (!await(read, deadlineNanos - System.nanoTime())) {
                pending = read;
                break;
            }
        }
    }

    /** All its bytes once more, or null if it went on. Only before any is read. */
    @Nullable
    InputStream whole() {
        return ended
                ? new SequenceInputStream(Collections.enumeration(
                        pieces.stream().map(ByteArrayInputStream::new).toList()))
                : null;
    }

    @Override
    public int read() throws IOException {
        return next().read();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        return next().read(into, offset, length);
    }

    @Override
    public int available() throws IOException {
        boolean waits = piece.available() == 0 && pieces.isEmpty() && pending != null && !pending.isDone();
        return waits ? 0 : next().available();
    }

    @Override
    public void close() throws IOException {
        pipe.close();
    }

    private InputStream next() throws IOException {
        if (piece.available() == 0 && pieces.isEmpty() && pending != null && await(pending, Long.MAX_VALUE)) {
            pending = null;
        }
        if (piece.available() == 0 && !pieces.isEmpty()) {
            piece = new ByteArrayInputStream(pieces.remove());
        }
        return piece.available() > 0 || ended ? piece : pipe;
    }

    /** Empty at the end. */
    private byte[] readPiece() throws IOException {
        byte[] bytes = new byte[PIECE_BYTES];
        return Arrays.copyOf(bytes, Math.max(0, pipe.read(bytes)));
    }

    private boolean await(Future<byte[]> read, long nanos) throws IOException {
        try {
            pieces.add(read.get(nanos, TimeUnit.NANOSECONDS));
            ended = pieces.getLast().length == 0;
            return true;
        } catch (TimeoutException _) {
            return false;
        } catch (ExecutionException | InterruptedException e) {
            throw new IOException(e.getMessage(), e);
        }
    }
}
