package io.surety.dataflow;

import io.surety.dataflow.load.Scheduler;
import io.surety.platform.Platform;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;

/** What all of a node's {@link OperatorHost}s share. Safe on any loop. */
public final class Hosting {
    private final Platform platform;
    private final Scheduler scheduler;
    private final OperatorHeap heap;
    private final Map<OperatorHost<?>, Failure> failures = new ConcurrentHashMap<>();

    private record Failure(long task, String cause) {}

    public Hosting(Platform platform, Scheduler scheduler) {
        this.platform = platform;
        this.scheduler = scheduler;
        this.heap = new OperatorHeap(platform);
    }

    public Scheduler scheduler() {
        return scheduler;
    }

    /** By the id of a task, why one of its operators on this node has stopped. */
    public SortedMap<Long, String> failures() {
        SortedMap<Long, String> causes = new TreeMap<>();
        failures.values()
                .forEach(failure -> causes.merge(failure.task, failure.cause, BinaryOperator.minBy(String::compareTo)));
        return causes;
    }

    Platform platform() {
        return platform;
    }

    OperatorHeap heap() {
        return heap;
    }

    void failed(OperatorHost<?> host, long task, String cause) {
        failures.put(host, new Failure(task, cause));
    }

    void recovered(OperatorHost<?> host) {
        failures.remove(host);
    }
}
