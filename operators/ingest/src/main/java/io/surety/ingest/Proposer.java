package io.surety.ingest;

import io.surety.consensus.Group;
import io.surety.platform.Clock;
import io.surety.platform.Loop;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Merges a leader's commands into few entries, in order, since an entry costs far more than its bytes. Batches wait for the
 * node's tick, unless they come from a lone sender that waits for each reply, and so would only be slowed.
 */
final class Proposer {
    /** A batch that comes this soon after the last one's verdicts may have been waiting for them. */
    private static final int FOLLOWS_MS = 10;

    /** A tick may come this early by the stream's clock. */
    private static final int EARLY_MS = 2;

    /** One such batch may be chance. */
    private static final int FOLLOWERS_OF_A_LONE_SENDER = 2;

    /** A steady stream may never overlap by chance, so every so often a lone batch waits to find out. */
    private static final int PROBE_EVERY = 32;

    /** An entry with this many rows is worth its cost. */
    private static final int FULL_ROWS = 1 << 14;

    private static final int MAX_ENTRY_ROWS = ReadingBatch.MAX_ROWS;
    private static final int MAX_ENTRY_BYTES = 1 << 20;

    /** While so many entries are uncommitted, batches gather instead. */
    private static final int MAX_IN_FLIGHT = 4;

    private record Pending(Command command, int rows, Consumer<Object> onResult, Consumer<Throwable> onFailure) {
        int bytes() {
            return command instanceof Command.Ingest ingest ? ingest.batch().length : 0;
        }
    }

    private final Loop loop;
    private final Clock clock;
    private final Group<Object> group;
    private final PartitionContext context;
    private final Allowances allowances;
    private final IntSupplier keyCount;
    private List<Pending> queue = new ArrayList<>();
    private int queuedRows;
    private int queuedBatches;
    private int entriesInFlight;
    private int batchesInFlight;
    private boolean crowded;
    private int loneBatches;
    private int followers;
    private long answeredMs;
    private long flushedMs;
    private boolean flushQueued;
    private boolean awaitsTick;
    private boolean urgent;
    private Runnable beforeFlush = () -> {};
    private boolean stopped;

    Proposer(
            Loop loop,
            Clock clock,
            Group<Object> group,
            PartitionContext context,
            Allowances allowances,
            IntSupplier keyCount) {
        this.loop = loop;
        this.keyCount = keyCount;
        this.clock = clock;
        this.group = group;
        this.context = context;
        this.allowances = allowances;
        answeredMs = clock.monotonicMs();
        flushedMs = answeredMs;
    }

    /** Under a wall clock, the task may {@link #hurry} a command into the entry that is about to be made. */
    void beforeFlush(Runnable task) {
        beforeFlush = task;
    }

    /** Proposes a client's batch, soon. The caller bounds how many are waiting. */
    void offer(Command.Ingest batch, int rows, Consumer<Object> onResult, Consumer<Throwable> onFailure) {
        queue.add(new Pending(batch, rows, onResult, onFailure));
        queuedRows += rows;
        queuedBatches++;
        crowded |= batchesInFlight > 0;
        followers = clock.monotonicMs() - answeredMs <= FOLLOWS_MS
                ? Math.min(followers + 1, FOLLOWERS_OF_A_LONE_SENDER)
                : 0;
        plan();
    }

    /** Proposes a command, and all that wait before it, as soon as the loop's current task ends. */
    void hurry(Command command, Consumer<Object> onResult, Consumer<Throwable> onFailure) {
        queue.add(new Pending(command, 0, onResult, onFailure));
        urgent = true;
        flushSoon();
    }

    /** No callback runs after this. */
    void stop() {
        stopped = true;
    }

    private void plan() {
        if (queue.isEmpty() || flushQueued || entriesInFlight >= MAX_IN_FLIGHT) {
            return;
        }
        if (queuedRows >= FULL_ROWS
                || (!awaitsTick && (justMissedTick() || (isLone() && ++loneBatches % PROBE_EVERY != 0)))) {
            flushSoon();
        } else if (!awaitsTick) {
            awaitsTick = true;
            group.atNextTick(() -> {
                if (awaitsTick) {
                    flush();
                }
            });
        }
    }

    /** A sender that aims at the ticks has waited already, and a busy moment should not cost it another. */
    private boolean justMissedTick() {
        long lateMs = Ticks.sinceLastMs(context.clockMs());
        long flushedBeforeTickMs = clock.monotonicMs() - lateMs - flushedMs;
        return context.wallClock()
                && lateMs < Ticks.PERIOD_MS * 2 / 3
                && flushedBeforeTickMs > EARLY_MS
                && flushedBeforeTickMs <= Ticks.PERIOD_MS + EARLY_MS;
    }

    /** Under a wall clock a batch that is alone is most often one of many partitions' steady trickles. */
    private boolean isLone() {
        return !crowded && (!context.wallClock() || followers == FOLLOWERS_OF_A_LONE_SENDER);
    }

    private void flushSoon() {
        if (!flushQueued) {
            flushQueued = true;
            loop.execute(() -> {
                flushQueued = false;
                flush();
            });
        }
    }

    private void flush() {
        awaitsTick = false;
        if (!stopped && queuedBatches > 0 && context.wallClock()) {
            beforeFlush.run();
        }
        List<Pending> waiting = queue;
        queue = new ArrayList<>();
        if (stopped || waiting.isEmpty()) {
            return;
        }
        if (queuedBatches > 0) {
            crowded = queuedBatches > 1;
            flushedMs = clock.monotonicMs();
        }
        queuedRows = 0;
        queuedBatches = 0;
        for (int start = 0, end = 0; start < waiting.size(); start = end) {
            int rows = 0;
            int bytes = 0;
            do {
                rows += waiting.get(end).rows;
                bytes += waiting.get(end).bytes();
                end++;
            } while (end < waiting.size() && rows < MAX_ENTRY_ROWS && bytes < MAX_ENTRY_BYTES);
            // The present time must not overtake batches that arrived earlier.
            propose(waiting.subList(start, end), bytes, end == waiting.size() ? context.clockMs() : Long.MIN_VALUE);
        }
        urgent = false;
    }

    private void propose(List<Pending> merged, int bytes, long clockMs) {
        List<Terms> terms = context.terms();
        Entry entry = new Entry(
                terms.size() > allowances.terms().size() ? terms : List.of(),
                context.wallClock(),
                context.room(keyCount.getAsInt()),
                merged.stream().map(Pending::command).toList(),
                clockMs,
                context.floor());
        int batches = bytes > 0 ? 1 : 0;
        entriesInFlight++;
        batchesInFlight += batches;
        loop.when(
                group.propose(entry.encode(bytes), urgent),
                results -> settle(batches, () -> {
                    List<Object> byCommand = ((PartitionMachine.Results) results).byCommand();
                    for (int i = 0; i < merged.size(); i++) {
                        merged.get(i).onResult.accept(byCommand.get(i));
                    }
                }),
                failure -> settle(batches, () -> merged.forEach(pending -> pending.onFailure.accept(failure))));
    }

    private void settle(int batches, Runnable callbacks) {
        entriesInFlight--;
        batchesInFlight -= batches;
        answeredMs = batches > 0 ? clock.monotonicMs() : answeredMs;
        if (!stopped) {
            callbacks.run();
            plan();
        }
    }
}
