package io.surety.ingest.leader;

import io.surety.consensus.Group;
import io.surety.ingest.PartitionContext;
import io.surety.ingest.Room;
import io.surety.ingest.Terms;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.machine.Tenure;
import io.surety.platform.Clock;
import io.surety.platform.Loop;
import io.surety.protocol.ReadingBatch;
import io.surety.storage.block.BlockStore;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges a leader's commands into few entries, in order, since an entry costs far more than its bytes. Batches linger
 * only while they come from several senders at once: a lone sender that waits for each reply would gain nothing.
 */
public final class Proposer {
    public static final int LINGER_MS = 30;

    /** Several nodes' batches of one tick come within this time. */
    private static final int LEAST_LINGER_MS = 2;

    /** A steady stream may never overlap by chance, so every so often a lone batch lingers to find out. */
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
    private final PartitionMachine machine;

    /** How many batches still lack their verdicts, by when they arrived. */
    private final NavigableMap<Long, Integer> unanswered = new TreeMap<>();

    private List<Pending> queue = new ArrayList<>();
    private int queuedRows;
    private int queuedBatches;
    private int entriesInFlight;
    private int batchesInFlight;
    private boolean crowded;
    private int loneBatches;
    private long lastBatchesMs;
    private boolean flushQueued;
    private Loop.@Nullable Timer linger;
    private boolean stopped;

    public Proposer(Loop loop, Clock clock, Group<Object> group, PartitionContext context, PartitionMachine machine) {
        this.loop = loop;
        this.clock = clock;
        this.group = group;
        this.context = context;
        this.machine = machine;
        lastBatchesMs = clock.monotonicMs();
    }

    /** Until a batch is answered, entries let no slide close in which its rows wait for a loan. */
    void keepOpenFor(long arrivalMs, CompletableFuture<?> answer) {
        unanswered.merge(arrivalMs, 1, Integer::sum);
        var _ = answer.whenComplete(
                (_, _) -> unanswered.computeIfPresent(arrivalMs, (_, count) -> count > 1 ? count - 1 : null));
    }

    /** Proposes a client's batch, soon. The caller bounds how many are waiting. */
    void offer(Command.Ingest batch, int rows, Consumer<Object> onResult, Consumer<Throwable> onFailure) {
        queue.add(new Pending(batch, rows, onResult, onFailure));
        queuedRows += rows;
        queuedBatches++;
        crowded |= batchesInFlight > 0;
        plan();
    }

    /** Proposes a command, and all that wait before it, as soon as the loop's current task ends. */
    public void hurry(Command command, Consumer<Object> onResult, Consumer<Throwable> onFailure) {
        queue.add(new Pending(command, 0, onResult, onFailure));
        flushSoon();
    }

    /** No callback runs after this. */
    public void stop() {
        stopped = true;
    }

    private void plan() {
        if (queue.isEmpty() || flushQueued || entriesInFlight >= MAX_IN_FLIGHT) {
            return;
        }
        if (queuedRows >= FULL_ROWS) {
            flushSoon();
        } else if (linger == null) {
            long waitMs = lastBatchesMs + LINGER_MS - clock.monotonicMs();
            if (crowded || (waitMs > 0 && ++loneBatches % PROBE_EVERY == 0)) {
                linger = loop.schedule(Math.max(waitMs, LEAST_LINGER_MS), this::flush);
            } else {
                flushSoon();
            }
        }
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
        if (linger != null) {
            linger.cancel();
            linger = null;
        }
        List<Pending> waiting = queue;
        queue = new ArrayList<>();
        if (stopped || waiting.isEmpty()) {
            return;
        }
        if (context.fence() != Tenure.UNDECIDED && machine.tenure().through() == Tenure.UNDECIDED) {
            // Before any batch or clock, which could save or close what is its children's.
            waiting.addFirst(new Pending(new Command.KnownFence(context.fence()), 0, _ -> {}, _ -> {}));
        }
        Command preamble = machine.preamble();
        if (preamble != null) {
            waiting.addFirst(new Pending(preamble, 0, _ -> {}, _ -> {}));
        }
        if (context.closedEverywhere() > machine.holds().closedEverywhere()) {
            waiting.addFirst(
                    new Pending(new Command.ClosedEverywhere(context.closedEverywhere()), 0, _ -> {}, _ -> {}));
        }
        Command testimony = machine.testimony();
        if (testimony != null) {
            waiting.addFirst(new Pending(testimony, 0, _ -> {}, _ -> {}));
        }
        if (context.sealedThrough() > machine.lateThrough()) {
            // Like the clock, a seal must not overtake batches that arrived earlier.
            waiting.add(new Pending(new Command.Close(context.sealedThrough()), 0, _ -> {}, _ -> {}));
        }
        if (queuedBatches > 0) {
            crowded = queuedBatches > 1;
            lastBatchesMs = clock.monotonicMs();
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
    }

    private void propose(List<Pending> merged, int bytes, long clockMs) {
        List<Terms> terms = context.terms();
        Entry entry = new Entry(
                context.entryVersion(),
                Terms.isNewer(terms, machine.allowances().terms()) ? terms : List.of(),
                context.wallClock(),
                room(),
                merged.stream().map(Pending::command).toList(),
                clockMs,
                context.floor(),
                unanswered.isEmpty() ? Long.MAX_VALUE : unanswered.firstKey(),
                machine.lacksAnyOf(context.nullable()) ? context.nullable() : List.of());
        int batches = bytes > 0 ? 1 : 0;
        entriesInFlight++;
        batchesInFlight += batches;
        byte[] encoded = entry.encode(bytes);
        loop.when(
                onlyAddsReadings(entry) ? group.proposeQuietly(encoded) : group.propose(encoded),
                results -> settle(batches, () -> {
                    List<Object> byCommand = ((PartitionMachine.Results) results).byCommand();
                    for (int i = 0; i < merged.size(); i++) {
                        merged.get(i).onResult.accept(byCommand.get(i));
                    }
                }),
                failure -> settle(batches, () -> merged.forEach(pending -> pending.onFailure.accept(failure))));
    }

    void refusedForRoom() {
        context.refusedForRoom();
    }

    /** No result waits for followers to apply such an entry. */
    private boolean onlyAddsReadings(Entry entry) {
        for (Command command : entry.commands()) {
            if (!(command instanceof Command.Ingest || command instanceof Command.Witness)) {
                return false;
            }
        }
        return entry.clockMs() != Long.MIN_VALUE
                && machine.closableThrough(entry.clockMs()) <= machine.store().closedThrough();
    }

    Room room() {
        BlockStore store = machine.store();
        return context.room(store.keys().weight())
                .withMoreSeconds(store.schema(), store.openSlides(), context.shareOfFreeBytes());
    }

    private void settle(int batches, Runnable callbacks) {
        entriesInFlight--;
        batchesInFlight -= batches;
        if (!stopped) {
            callbacks.run();
            plan();
        }
    }
}
