package io.surety.dataflow.load;

import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.platform.Timings;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives all work on this node its place on a worker, and measures what it uses. Used on the main loop. */
public final class Scheduler {

    private static final double NANOS_PER_MS = 1e6;

    /** A survey that is repeated round a silent node gets the same figures, as a moment's would be noise. */
    private static final long LEAST_PERIOD_MS = 750;

    private final Platform platform;
    private final BackgroundPace pace;
    private final Map<Loop, Worker> workers = new LinkedHashMap<>();
    private final Map<String, PartLoop> loops = new TreeMap<>();
    private final Map<Long, Long> nanosByTask = new ConcurrentHashMap<>();
    private int jobLoops;
    private long readAtMs;
    private long processNanos;
    private @Nullable Usage last;

    /** What was used between two readings. Cores are by the id of the task. */
    public record Usage(double busy, SortedMap<Long, Double> taskCores) {}

    public Scheduler(Platform platform, BackgroundPace pace) {
        this.pace = pace;
        this.platform = platform;
        this.readAtMs = platform.clock().monotonicMs();
        this.processNanos = platform.cpu().processNanos();
    }

    /** Safe on any loop. */
    public BackgroundPace pace() {
        return pace;
    }

    public boolean hasHosted(String part) {
        return loops.containsKey(part);
    }

    /**
     * A new part gets the worker with the fewest of its like. One that returns to this node gets its old loop, so it
     * cannot overtake its own deletion.
     */
    public PartLoop loopOf(String part, List<String> hostedAlike) {
        List<Worker> taken = hostedAlike.stream()
                .map(other -> Objects.requireNonNull(loops.get(other)).worker())
                .toList();
        Worker worker = IntStream.range(0, platform.cpu().cores())
                .mapToObj(turn -> workerOf(platform.workerLoop(loops.size() + turn)))
                .min(Comparator.comparingInt(candidate -> Collections.frequency(taken, candidate)))
                .orElseThrow();
        return loops.computeIfAbsent(part, _ -> new PartLoop(platform, worker));
    }

    /** For work that cannot be cut into slices, such as writing a whole result. No partition's log waits for its thread. */
    public PartLoop jobLoop() {
        return new PartLoop(platform, workerOf(platform.subscriberLoop(jobLoops++ & Integer.MAX_VALUE)));
    }

    /**
     * Estimates are asked for again and again while results are late, so queueing them at a worker that is behind would
     * feed an overload. A part's worker is watched only from the first such call.
     */
    public boolean isTooBusyForEstimates(String part) {
        Worker worker = Objects.requireNonNull(loops.get(part)).worker();
        return worker.lags(Timings.ESTIMATE_MS);
    }

    /** Notes time that went to one task alone. Safe on any loop. */
    public void charge(long taskId, long nanos) {
        nanosByTask.merge(taskId, nanos, Long::sum);
    }

    public Usage read() {
        long nowMs = platform.clock().monotonicMs();
        if (last != null && nowMs - readAtMs < LEAST_PERIOD_MS) {
            return last;
        }
        double elapsedMs = (double) Math.max(1, nowMs - readAtMs);
        long usedNanos = platform.cpu().processNanos() - processNanos;
        readAtMs = nowMs;
        processNanos += usedNanos;

        pace.measured(usedNanos / NANOS_PER_MS, elapsedMs, platform.cpu().idleShare());
        double busy = usedNanos / NANOS_PER_MS / elapsedMs / platform.cpu().cores();
        for (int number = 0; number < platform.cpu().cores(); number++) {
            busy = Math.max(busy, workerOf(platform.workerLoop(number)).busyMs().getAndSet(0) / elapsedMs);
        }
        Usage usage = new Usage(Math.min(1, busy), new TreeMap<>());
        for (long task : List.copyOf(nanosByTask.keySet())) {
            usage.taskCores.put(task, Objects.requireNonNull(nanosByTask.remove(task)) / NANOS_PER_MS / elapsedMs);
        }
        last = usage;
        return usage;
    }

    private Worker workerOf(Loop loop) {
        return workers.computeIfAbsent(loop, _ -> new Worker(loop, platform));
    }
}
