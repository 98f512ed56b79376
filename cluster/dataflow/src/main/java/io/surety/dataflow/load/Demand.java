package io.surety.dataflow.load;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A worker's time, by the highest priority that had work waiting. Time in which only lower priorities had any is as good as
 * idle to a higher one. Any loop may call.
 */
final class Demand {
    private final Map<Long, Long> nanosByPriority = new ConcurrentHashMap<>();

    /** Upkeep and spare work are done for tasks of any priority, so they count for all. */
    void add(long priority, long nanos) {
        nanosByPriority.merge(
                priority == Priorities.IDLE || priority == Priorities.SPARE ? Long.MAX_VALUE : priority,
                nanos,
                Long::sum);
    }

    /** What was added since the last call. */
    NavigableMap<Long, Long> take() {
        NavigableMap<Long, Long> taken = new TreeMap<>();
        for (long priority : List.copyOf(nanosByPriority.keySet())) {
            taken.put(priority, Objects.requireNonNull(nanosByPriority.remove(priority)));
        }
        return taken;
    }

    /** By what share the busiest worker would be less busy without the priorities below one. */
    static double shareBelow(long priority, List<NavigableMap<Long, Long>> workers) {
        long all = mostFrom(Long.MIN_VALUE, workers);
        return all == 0 ? 0 : 1 - (double) mostFrom(priority, workers) / all;
    }

    private static long mostFrom(long priority, List<NavigableMap<Long, Long>> workers) {
        return workers.stream()
                .mapToLong(worker -> worker.tailMap(priority).values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .max()
                .orElse(0);
    }
}
