package io.surety.platform.sim;

import io.surety.platform.Loop;
import io.surety.platform.StateWatcher;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A world in which nothing happens until it is run, and the same seed always gives the same history. */
public final class Simulation {
    /** The true time at which every simulation starts. */
    public static final long START_MS = 1_800_000_000_000L;

    private static final long DEFAULT_TIMEOUT_MS = 60_000;

    private final long seed;
    private final EventQueue events = new EventQueue();
    private final SplittableRandom seeds;
    private final RandomGenerator random;
    private final Map<String, SimulatedMachine> machines = new LinkedHashMap<>();
    private final SimulatedNetwork network;
    private StateWatcher stateWatcher = StateWatcher.NONE;

    public Simulation(long seed) {
        this.seed = seed;
        this.seeds = new SplittableRandom(seed);
        this.random = seeds.split();
        this.network = new SimulatedNetwork(events, seeds.split(), machines);
    }

    /** The machine at a peer address, made on first use. */
    public SimulatedMachine machine(String address) {
        return machines.computeIfAbsent(
                address, unused -> new SimulatedMachine(address, events, seeds.split(), network, () -> stateWatcher));
    }

    public List<SimulatedMachine> machines() {
        return List.copyOf(machines.values());
    }

    /** Watching does not change the course of a run. */
    public void watchStates(StateWatcher watcher) {
        stateWatcher = watcher;
    }

    public SimulatedNetwork network() {
        return network;
    }

    /** For the test's own choices. Drawing from it does not disturb the machines' randomness. */
    public RandomGenerator random() {
        return random;
    }

    /** The true wall time, in epoch milliseconds. */
    public long nowMs() {
        return START_MS + elapsedMs();
    }

    public long elapsedMs() {
        return events.nowUs() / 1_000;
    }

    /** Runs a task outside any machine. What it throws comes out of the call that is running the simulation. */
    public Loop.Timer schedule(long delayMs, Runnable task) {
        CancellableTask timer = new CancellableTask(task);
        events.at(events.usAfter(delayMs), timer);
        return timer;
    }

    public void runFor(long ms) {
        runUntil(() -> false, ms);
    }

    /** Checks the condition after every event, and returns whether it came true in time. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMs) {
        long deadlineUs = events.usAfter(timeoutMs);
        while (!condition.getAsBoolean()) {
            if (!events.runNext(deadlineUs)) {
                return condition.getAsBoolean();
            }
        }
        return true;
    }

    /** Runs until the future completes, for a simulated minute at most. */
    public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
        return await(future, DEFAULT_TIMEOUT_MS);
    }

    /** Runs until the future completes. An unchecked failure is thrown as it is, with no wrapper. */
    public <T extends @Nullable Object> T await(CompletableFuture<T> future, long timeoutMs) {
        if (!runUntil(future::isDone, timeoutMs)) {
            requireNoHalt();
            throw new AssertionError("seed " + seed + ": not done after " + timeoutMs + " ms");
        }
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Fails, with the seed and the cause, if any machine's latest process halted itself. */
    public void requireNoHalt() {
        for (SimulatedMachine machine : machines.values()) {
            Throwable cause = machine.haltCause();
            if (cause != null) {
                throw new AssertionError("seed " + seed + ": " + machine.address() + " halted: " + cause, cause);
            }
        }
    }

    /** A digest of every event, message and write so far. Two runs that agree on it took the same course. */
    public long traceHash() {
        return events.traceHash();
    }

    public long seed() {
        return seed;
    }
}
