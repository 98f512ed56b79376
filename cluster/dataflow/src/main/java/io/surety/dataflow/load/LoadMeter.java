package io.surety.dataflow.load;

import io.surety.platform.Loop;
import io.surety.platform.Platform;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives each replica on this node its loop, and measures what they all use. Used on the main loop. */
public final class LoadMeter {
    private static final double NANOS_PER_MS = 1e6;

    /** A survey that is repeated round a silent node gets the same figures, as a moment's would be noise. */
    private static final long LEAST_PERIOD_MS = 750;

    /** The root gives up on an estimate after this long. */
    private static final long MAX_LAG_FOR_ESTIMATES_MS = 250;

    private final Platform platform;
    private final BackgroundPace pace;
    private final List<Worker> workers = new ArrayList<>();
    private final Map<String, PartLoop> loops = new TreeMap<>();
    private final Map<Loop, WorkerLoop> otherLoops = new HashMap<>();
    private final Map<Long, Long> nanosByTask = new ConcurrentHashMap<>();
    private volatile Priorities priorities = Priorities.NONE;
    private long readAtMs;
    private long processNanos;
    private @Nullable Usage last;

    /** What was used between two readings. The maps are those of {@link NodeLoad}. */
    public record Usage(double busy, SortedMap<Long, Double> taskCores, SortedMap<Long, Double> lowerShares) {}

    public LoadMeter(Platform platform, BackgroundPace pace) {
        this.pace = pace;
        this.platform = platform;
        this.readAtMs = platform.clock().monotonicMs();
        this.processNanos = platform.cpu().processNanos();
    }

    public void setPriorities(Priorities newer) {
        priorities = newer;
    }

    public boolean hasHosted(String part) {
        return loops.containsKey(part);
    }

    /**
     * A new part gets the worker with the fewest of its like. One that returns to this node gets its old loop, so it
     * cannot overtake its own deletion.
     *
     * @param own gives the loop's own steps their priority
     */
    public PartLoop loopOf(String part, Work own, List<String> hostedAlike) {
        List<Worker> taken = hostedAlike.stream()
                .map(other -> Objects.requireNonNull(loops.get(other)).worker())
                .toList();
        Worker worker = IntStream.range(0, platform.cpu().cores())
                .mapToObj(turn -> workerOf(platform.workerLoop(loops.size() + turn)))
                .min(Comparator.comparingInt(candidate -> Collections.frequency(taken, candidate)))
                .orElseThrow();
        return loops.computeIfAbsent(part, _ -> new PartLoop(platform, worker, own, nanosByTask, pace));
    }

    /** For a part that can never return. */
    public void forget(String part) {
        loops.remove(part);
    }

    /** Orders the steps of a loop that hosts no partition or range. It does not count as a busy worker. */
    public WorkerLoop ordered(Loop loop) {
        return otherLoops.computeIfAbsent(loop, _ -> new WorkerLoop(newWorker(loop), platform, new Work.Control()));
    }

    /**
     * Estimates are asked for again and again while results are late, so queueing them at a worker that is behind would
     * feed an overload. A part's worker is watched only from the first such call.
     */
    public boolean isTooBusyForEstimates(String part, Work work) {
        return Objects.requireNonNull(loops.get(part)).lagMs(work) > MAX_LAG_FOR_ESTIMATES_MS;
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
        for (Worker worker : workers) {
            busy = Math.max(busy, worker.busyMs().getAndSet(0) / elapsedMs);
        }
        Usage usage = new Usage(Math.min(1, busy), new TreeMap<>(), lowerShares());
        for (long task : List.copyOf(nanosByTask.keySet())) {
            usage.taskCores.put(task, Objects.requireNonNull(nanosByTask.remove(task)) / NANOS_PER_MS / elapsedMs);
        }
        last = usage;

        return usage;
    }

    private SortedMap<Long, Double> lowerShares() {
        var demands = workers.stream().map(worker -> worker.demand().take()).toList();
        Map<Long, Double> byPriority = new HashMap<>();
        SortedMap<Long, Double> shares = new TreeMap<>();
        priorities.byWork().forEach((work, priority) -> {
            double share = byPriority.computeIfAbsent(priority, _ -> Demand.shareBelow(priority, demands));
            if (share > 0 && work instanceof Work.Task(long taskId)) {
                shares.put(taskId, share);
            }
        });
        return shares;
    }

    private Worker workerOf(Loop loop) {
        for (Worker worker : workers) {
            if (worker.loop().equals(loop)) {
                return worker;
            }
        }
        workers.add(newWorker(loop));
        return workers.getLast();
    }

    private Worker newWorker(Loop loop) {
        return new Worker(loop, platform.clock(), () -> priorities);
    }
}
