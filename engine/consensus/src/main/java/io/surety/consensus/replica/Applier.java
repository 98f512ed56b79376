package io.surety.consensus.replica;

import io.surety.consensus.MachineHeap;
import io.surety.consensus.ReplicatedMachine;
import io.surety.consensus.model.Entry;
import io.surety.platform.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hands work from the main loop to the machine's loop, in order, and measures how far behind that is. */
final class Applier<R> {
    private static final int PROBE_AFTER_MS = 300;
    private static final int LAG_MEMORY_MS = 5_000;
    private static final int MAX_EXCUSED_MS = 2_000;

    private record Posted(long number, long atMs) {}

    /** A stored snapshot that has yet to fit, and the entries that were known to be committed at the start. */
    private record Unloaded(byte[] state, List<Entry> entries) {}

    private final Host host;
    private final String group;
    private final ReplicatedMachine<R> machine;
    private final MachineHeap heap;
    private final Loop machineLoop;
    private final Deque<Posted> posted = new ArrayDeque<>();
    private @Nullable Unloaded unloaded;

    /** The snapshots that heap is reserved for: one that is on its way, and any that are being restored. */
    private int reservations;

    private long postedCount;
    private long postedAtMs;

    /** The longest that a task has lately waited and then been done, and when that was. */
    private long provenLagMs;

    private long provenAtMs;
    private long workedAtMs;

    /** Whoever opens the group may still be constructing the machine's owner, so the machine waits for that task to end. */
    private @Nullable List<Runnable> heldWhileOpening = new ArrayList<>();

    /** Owned by the machine's loop. */
    private final List<Runnable> listeners = new ArrayList<>();

    private volatile long doneCount;
    private volatile int appliedTerm;
    private volatile int leadingTerm;
    private volatile boolean closed;

    Applier(Host host, String group, ReplicatedMachine<R> machine, Loop machineLoop) {
        this.host = host;
        this.group = group;
        this.machine = machine;
        this.heap = machine.heap();
        this.machineLoop = machineLoop;
        host.platform().mainLoop().execute(() -> {
            List<Runnable> held = Objects.requireNonNull(heldWhileOpening);
            heldWhileOpening = null;
            held.forEach(machineLoop::execute);
        });
    }

    /** Safe on any loop. */
    boolean leads() {
        int term = leadingTerm;
        return term != 0 && term == appliedTerm && flaw() == null;
    }

    @Nullable
    String flaw() {
        return machine.flaw();
    }

    MachineHeap heap() {
        return heap;
    }

    /** If a snapshot fits, its heap is kept until {@link #restore} has been done, or {@link #release} is called. */
    boolean reserveFor(byte[] stateStart, boolean needed) {
        boolean fits = heap.reserveFor(stateStart, needed);
        reservations += fits ? 1 : 0;
        return fits;
    }

    void release() {
        if (--reservations == 0) {
            heap.release();
        }
    }

    /** Restores the replica's own snapshot, now or once {@link #loadIfItFits} finds room. */
    void startFrom(byte[] state) {
        unloaded = new Unloaded(state, new ArrayList<>());
        if (!loadIfItFits()) {
            post(() -> machine.keepFilesOf(state));
        }
    }

    /** Returns whether it has begun to. */
    boolean loadIfItFits() {
        Unloaded stored = unloaded;
        if (stored == null || reservations > 0 || !reserveFor(stored.state(), true)) {
            return false;
        }
        restore(stored.state());
        stored.entries().forEach(entry -> apply(entry, null));
        return true;
    }

    /** Until then the machine is empty, whatever is committed. */
    boolean isLoaded() {
        return unloaded == null;
    }

    boolean isClosed() {
        return closed;
    }

    /** Safe on any loop. */
    void addListener(Runnable listener) {
        machineLoop.execute(() -> listeners.add(listener));
    }

    /** The term is 0 unless this replica is the leader. */
    void leaderChanged(int term) {
        leadingTerm = term;
        post(() -> listeners.forEach(Runnable::run));
    }

    void apply(Entry entry, @Nullable CompletableFuture<R> proposal) {
        if (unloaded != null) {
            unloaded.entries().add(entry);
        } else if (entry.content() instanceof Entry.Command(byte[] command)) {
            post(entry.sizeBytes(), () -> {
                R result = machine.apply(entry.index(), command);
                host.platform()
                        .stateWatcher()
                        .applied(host.self(), group, entry.position().term(), entry.index(), machine::comparedState);
                if (proposal != null && flaw() == null) {
                    proposal.complete(result);
                }
            });
        } else if (entry.content() instanceof Entry.NewTerm) {
            post(() -> {
                appliedTerm = entry.position().term();
                if (leads()) {
                    listeners.forEach(Runnable::run);
                }
            });
        }
    }

    /** Answers on the main loop. */
    void prepareFor(byte[] state, String sender, Consumer<Boolean> whenDone) {
        post(() -> host.platform().mainLoop().when(machine.prepareFor(state, sender), whenDone));
    }

    /** For a snapshot whose heap is reserved. */
    void restore(byte[] state) {
        unloaded = null;
        post(() -> {
            machine.restore(state);
            host.platform().mainLoop().execute(this::release);
        });
    }

    /** Captures the state after everything handed over so far, and gives it back on the main loop. */
    void snapshot(Consumer<byte[]> taker) {
        post(() -> host.platform().mainLoop().when(machine.snapshot(), taker));
    }

    /** Runs a task on the main loop, after everything handed over so far. */
    void whenDone(Runnable task) {
        post(() -> host.platform().mainLoop().execute(task));
        host.handOffs().flush();
    }

    /** A number for {@link #hasDone} that stands for everything handed over so far. */
    long mark() {
        return postedCount;
    }

    boolean hasDone(long mark) {
        return doneCount >= mark;
    }

    long lagMs() {
        long nowMs = host.nowMs();
        while (!posted.isEmpty() && hasDone(posted.getFirst().number())) {
            long waitedMs = nowMs - posted.remove().atMs();
            workedAtMs = nowMs;
            if (waitedMs >= provenLagMs || nowMs - provenAtMs > LAG_MEMORY_MS) {
                provenLagMs = waitedMs;
                provenAtMs = nowMs;
            }
        }
        return posted.isEmpty() ? 0 : nowMs - posted.getFirst().atMs();
    }

    /**
     * The lag that a long queue does not explain. Under overload any leader is behind its followers, since clients' batches
     * queue at it, and handing over would only have them all sent again. A loop that finishes other tasks is only busy.
     */
    long stuckMs() {
        long lagMs = lagMs();
        long busyMs = lagMs - Math.min(lagMs, machineLoop.sinceLastTaskMs());
        return Math.max(0, lagMs - Math.min(Math.max(busyMs, 2 * provenLagMs), MAX_EXCUSED_MS));
    }

    /** Whether its loop has finished any task since then, of this group or another. */
    boolean hasWorkedSince(long sinceMs) {
        return workedAtMs > sinceMs || machineLoop.sinceLastTaskMs() < host.nowMs() - sinceMs;
    }

    /** A leader's proposals start on the machine's loop, so if that is stuck, nothing else is posted that could show it. */
    void probeIfQuiet() {
        if (hasDone(postedCount) && host.nowMs() - postedAtMs >= PROBE_AFTER_MS) {
            post(() -> {});
        }
    }

    void close() {
        leadingTerm = 0;
        closed = true;
    }

    private void deliver(Runnable task) {
        if (heldWhileOpening == null) {
            machineLoop.execute(task);
        } else {
            heldWhileOpening.add(task);
        }
    }

    private void post(Runnable task) {
        post(0, task);
    }

    private void post(int bytes, Runnable task) {
        long number = ++postedCount;
        postedAtMs = host.nowMs();
        posted.add(new Posted(number, postedAtMs));
        host.handOffs().add(this::deliver, bytes, () -> {
            if (!closed) {
                task.run();
            }
            doneCount = number;
        });
    }
}
