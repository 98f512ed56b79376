package io.surety.bench;

import io.surety.bench.check.Task;
import io.surety.client.Results;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows one task on a thread of its own, and notes when each result arrives. */
public final class Subscriber implements AutoCloseable {
    private final Task task;
    private final Results.Builder request;
    private final long firstEnd;
    private final Consumer<Results.Line> consumer;
    private final LongArrayList receivedMicros = new LongArrayList();
    private volatile Results.RowMode wantedRows;
    private @Nullable Results results;
    private @Nullable Exception failure;
    private boolean closed;

    /** The request starts at or before {@code firstEnd}, which must be its first result. */
    public Subscriber(
            Task task, Results.Builder request, long firstEnd, Results.RowMode rows, Consumer<Results.Line> consumer) {
        this.task = task;
        this.request = request;
        this.firstEnd = firstEnd;
        this.consumer = consumer;
        wantedRows = rows;
    }

    public Subscriber start() {
        Thread.ofPlatform().daemon().name("subscriber").start(this::follow);
        return this;
    }

    Task task() {
        return task;
    }

    /** Subscribes anew after the next result, if this is a change. */
    void askFor(Results.RowMode rows) {
        wantedRows = rows;
    }

    /** The window_end of the newest result that has been consumed. */
    public synchronized long newest() throws IOException {
        if (failure != null) {
            throw new IOException("the subscription to " + task.name() + " failed: " + failure.getMessage(), failure);
        }
        return newestReceived();
    }

    /** The same, even if the subscription has failed since. */
    public synchronized long newestReceived() {
        return firstEnd + receivedMicros.size() - 1;
    }

    /** How long after a time a result arrived; 0 if it came earlier. */
    public synchronized Duration delay(long windowEnd, long afterMs) {
        long micros = receivedMicros.getLong(Math.toIntExact(windowEnd - firstEnd)) - afterMs * 1000;
        return Duration.of(Math.max(0, micros), ChronoUnit.MICROS);
    }

    /** Nothing is consumed after this returns. */
    @Override
    public synchronized void close() {
        closed = true;
        if (results != null) {
            results.close();
        }
    }

    private void follow() {
        try {
            while (true) {
                Results.RowMode rows = wantedRows;
                try (Results opened = open(rows)) {
                    while (rows == wantedRows) {
                        accept(opened.next().orElseThrow(() -> new IllegalStateException("it ended")));
                    }
                }
            }
        } catch (InterruptedException | RuntimeException e) {
            synchronized (this) {
                failure = closed ? null : e;
            }
        }
    }

    private synchronized Results open(Results.RowMode rows) {
        requireOpen();
        results = request.rows(rows).open();
        return results;
    }

    private synchronized void accept(Results.Line line) {
        requireOpen();
        consumer.accept(line);
        receivedMicros.add(ChronoUnit.MICROS.between(Instant.EPOCH, line.received()));
        request.from(line.windowEnd() + 1);
    }

    private void requireOpen() {
        if (closed) {
            throw new IllegalStateException("it is closed");
        }
    }
}
