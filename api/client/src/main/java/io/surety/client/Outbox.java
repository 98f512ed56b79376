package io.surety.client;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.keys.RadixSort;
import io.surety.protocol.merge.MergedBatch;
import io.surety.protocol.merge.Send;
import io.surety.protocol.wire.Frame;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Where callers' threads meet the client's loop: a stream's readings, merged by partition, within a memory bound. */
final class Outbox {
    /** A batch of this many rows is worth a log entry of its own. */
    private static final int PROMPT_ROWS = 1 << 15;

    /** So many rows stay in the processor's cache while they are routed. */
    private static final int ROUTED_ROWS = 1 << 12;

    /** Answered batches are filled again, since fresh ones would be most of a sender's garbage. */
    private static final int MAX_SPARES = 8;

    private static final String AHEAD =
            "a reading is too far ahead of the clock, but an unanswered attempt might still save it later";
    private static final String FORGOTTEN =
            "a reading is older than the stream remembers, so it is unknown whether an unanswered attempt saved it";

    private final StreamSchema schema;
    private final Executor callbacks;
    private final int maxBatchRows;
    private final long maxPendingRows;
    /** By partition number. */
    private final Map<Integer, ArrayDeque<MergedBatch>> unsent = new HashMap<>();

    private final Set<MergedBatch> unanswered = new LinkedHashSet<>();
    /** The partitions that have had a batch queued since the dispatcher last asked. */
    private final Set<Integer> stirred = new LinkedHashSet<>();

    private final Map<Integer, Integer> lastTakenRows = new HashMap<>();
    private final ArrayDeque<ReadingBatch> spares = new ArrayDeque<>();
    private final RadixSort sorter = new RadixSort();
    private final int[] routedRows = new int[ROUTED_ROWS];

    private Routing routing;
    private List<StreamRoute.Target> targets;
    private List<ArrayDeque<MergedBatch>> byRange;
    private long pendingRows;
    private boolean closed;

    Outbox(StreamRoute route, ClientOptions options, Executor callbacks) {
        this.schema = route.schema();
        this.callbacks = callbacks;
        this.maxBatchRows = Frame.maxRows(schema);
        int rowBytes = Integer.BYTES
                + schema.columns().stream()
                        .mapToInt(column -> column.type().equals(ColumnType.VARCHAR) ? 64 : Long.BYTES)
                        .sum();
        this.maxPendingRows = options.maxPendingBytes() / rowBytes;
        this.routing = route.routing();
        this.targets = route.partitions();
        this.byRange = queuesOf(route);
    }

    /** Sends later rows by a new route. Those that are queued keep their partitions. */
    synchronized void reroute(StreamRoute route) {
        routing = route.routing();
        targets = route.partitions();
        byRange = queuesOf(route);
    }

    synchronized boolean hasUnsent(int partition) {
        return !queueOf(partition).isEmpty();
    }

    synchronized List<Integer> takeStirred() {
        List<Integer> taken = List.copyOf(stirred);
        stirred.clear();
        return taken;
    }

    private List<ArrayDeque<MergedBatch>> queuesOf(StreamRoute route) {
        return route.partitions().stream()
                .map(target -> queueOf(target.number()))
                .toList();
    }

    private ArrayDeque<MergedBatch> queueOf(int partition) {
        return unsent.computeIfAbsent(partition, _ -> new ArrayDeque<>());
    }

    synchronized CompletableFuture<Verdicts> add(ReadingBatch batch, Runnable wakeDispatcher) {
        awaitRoom(batch.size());
        Send send = new Send(batch.size());
        if (batch.size() == 0) {
            send.answered(0);
        }
        pendingRows += batch.size();
        for (int from = 0; from < batch.size(); from += ROUTED_ROWS) {
            route(send, batch, from, Math.min(ROUTED_ROWS, batch.size() - from));
        }
        if (batch.size() >= PROMPT_ROWS) {
            wakeDispatcher.run();
        }
        return send.future;
    }

    /** Sorts some rows by partition, so that they can be copied column by column. */
    private void route(Send send, ReadingBatch batch, int first, int count) {
        long[] order = sorter.entries(count);
        for (int i = 0; i < count; i++) {
            order[i] = (long) routing.rangeOf(batch.hashOf(first + i)) << RadixSort.ROW_BITS | i;
        }
        order = sorter.sort(count);
        for (int from = 0, end = 0; from < count; from = end) {
            long range = order[from] >>> RadixSort.ROW_BITS;
            for (; end < count && order[end] >>> RadixSort.ROW_BITS == range; end++) {
                routedRows[end] = first + RadixSort.rowOf(order[end]);
            }
            enqueue(send, batch, (int) range, from, end);
        }
    }

    private void enqueue(Send send, ReadingBatch batch, int range, int from, int end) {
        ArrayDeque<MergedBatch> queue = byRange.get(range);
        for (int next = from; next < end; ) {
            MergedBatch last = queue.peekLast();
            if (last == null || last.sealed()) {
                int partition = targets.get(range).number();
                int expectedRows = Math.max(batch.size() / byRange.size(), lastTakenRows.getOrDefault(partition, 0));
                expectedRows = Math.min(maxBatchRows, 64 + expectedRows + expectedRows / 8);
                last = new MergedBatch(emptyBatch(expectedRows), expectedRows, last != null && last.endsWith(send));
                queue.add(last);
                unanswered.add(last);
                stirred.add(partition);
            }
            int to = Math.min(end, next + maxBatchRows - last.size());
            last.addAll(send, batch, routedRows, next, to);
            next = to;
            if (last.size() == maxBatchRows) {
                last.seal();
            }
        }
    }

    private ReadingBatch emptyBatch(int expectedRows) {
        ReadingBatch spare = spares.poll();
        if (spare == null) {
            return new ReadingBatch(schema, expectedRows);
        }
        spare.truncate(0);
        return spare;
    }

    /**
     * Takes a partition's next batch, if it may leave now.
     *
     * @param due whether the batch interval has passed
     * @param idle whether all its earlier batches are answered
     */
    synchronized @Nullable MergedBatch take(int partition, boolean due, boolean idle) {
        MergedBatch next = queueOf(partition).peek();
        boolean ready =
                next != null && (due || next.sealed() || next.size() >= PROMPT_ROWS) && (idle || !next.continuation);
        if (next == null || !ready) {
            return null;
        }
        lastTakenRows.put(partition, next.size());
        return queueOf(partition).poll();
    }

    void complete(MergedBatch batch, Verdicts verdicts) {
        finish(batch, () -> batch.complete(verdicts));
    }

    /** Completes a batch that has another attempt at large, except for the sends whose refused rows that may have saved. */
    void completeAfterResend(MergedBatch batch, Verdicts verdicts) {
        finish(batch, () -> {
            for (Verdicts.Run run : verdicts.runs()) {
                if (run.doubtfulAfterResend()) {
                    batch.failSendsIn(run, SuretyException.unavailable(run.forgotten() ? FORGOTTEN : AHEAD));
                }
            }
            batch.complete(verdicts);
        });
    }

    void fail(MergedBatch batch, SuretyException failure) {
        finish(batch, () -> batch.fail(failure));
    }

    /** Fails whatever a partition has queued. */
    synchronized void failUnsent(int partition, SuretyException failure) {
        queueOf(partition).forEach(batch -> fail(batch, failure));
        queueOf(partition).clear();
    }

    /** Hurries everything added so far, and returns a future for its answers. */
    synchronized CompletableFuture<Void> sealAll() {
        unanswered.forEach(MergedBatch::seal);
        return CompletableFuture.allOf(
                unanswered.stream().map(batch -> batch.answered).toArray(CompletableFuture<?>[]::new));
    }

    synchronized void close() {
        closed = true;
        notifyAll();
    }

    synchronized boolean finished() {
        return closed && pendingRows == 0;
    }

    // Room is freed before the callbacks run, since one of them may be waiting for room to send.
    private synchronized void finish(MergedBatch batch, Runnable answer) {
        pendingRows -= batch.size();
        notifyAll();
        callbacks.execute(() -> {
            answer.run();
            forget(batch);
        });
    }

    private synchronized void forget(MergedBatch batch) {
        unanswered.remove(batch);
        if (spares.size() < MAX_SPARES) {
            spares.push(batch.readings);
        }
    }

    private void awaitRoom(int rows) {
        try {
            while (!closed && pendingRows > 0 && pendingRows + rows > maxPendingRows) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw SuretyException.unavailable("interrupted while waiting for room; the batch was not sent");
        }
        if (closed) {
            throw new IllegalStateException("the writer is closed");
        }
    }
}
