package io.surety.cluster.results;

import io.surety.cluster.services.GatherCalls;
import io.surety.cluster.services.Guards;
import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.load.Work;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps a {@link TaskGather} on the control nodes that compute, for each task that needs one. The root takes the first answer, so a
 * new controller has nothing to load. Used on the main loop.
 */
public final class Gathers {
    private final NodeServices services;
    private final Map<Long, Guarded> gathers = new TreeMap<>();
    private int started;

    /** A gather, whose own tasks run under the guard, and the loop beneath that. */
    private record Guarded(TaskGather gather, Guards.Guard guard, Loop loop) {
        void keepUpWith(ControlState.StartedTask task) {
            loop.execute(() -> {
                guard.run(() ->
                        gather.keepUpWith(task.results().safe(), task.entry().priority()));
                if (guard.isStopped()) {
                    gather.stop();
                }
            });
        }
    }

    private Gathers(NodeServices services) {
        this.services = services;
    }

    /** Called on the main loop. */
    public static Gathers host(NodeServices services) {
        Gathers gathers = new Gathers(services);
        gathers.listen();
        return gathers;
    }

    /** A line for each that is stopped for want of heap. */
    public List<String> shortages() {
        return gathers.values().stream()
                .map(known -> known.gather.shortage())
                .filter(Objects::nonNull)
                .toList();
    }

    private void listen() {
        services.control().onChange(this::update);
        services.links().rpc().serve(GatherCalls.GATHER, request -> {
            Guarded known = gathers.get(request.taskId());
            return known == null
                    ? Async.unavailable("task " + request.taskId() + " is not known here")
                    : Async.call(known.loop, () -> known.guard.answer(() -> known.gather.gather(request)));
        });
    }

    private void update() {
        ControlState state = services.control().state();
        List.copyOf(gathers.keySet()).stream()
                .filter(id -> Objects.requireNonNull(gathers.get(id)).guard.mayRetry())
                .forEach(this::drop);
        Set<Long> unwanted = new TreeSet<>(gathers.keySet());
        if (state.map().control().computes(services.links().self())) {
            state.map().tasks().stream()
                    .filter(task -> task.plan().gathersAcrossPartitions())
                    .flatMap(task -> state.startedTask(task.id()).stream())
                    .forEach(task -> {
                        unwanted.remove(task.entry().id());
                        gathers.computeIfAbsent(task.entry().id(), _ -> start(task.entry()))
                                .keepUpWith(task);
                    });
        }
        unwanted.forEach(this::drop);
    }

    private void drop(long taskId) {
        Guarded known = Objects.requireNonNull(gathers.remove(taskId));
        known.loop.execute(known.gather::stop);
    }

    /** Loops are taken from the other end than subscribers take them, so that a task's two copies run side by side. */
    private Guarded start(TaskEntry task) {
        Loop loop = services.meter()
                .ordered(services.links().platform().subscriberLoop(--started & Integer.MAX_VALUE))
                .forWork(new Work.Task(task.id()));
        Guards.Guard guard = services.guards().guard(task.id(), "the merged rows of " + task.name());
        return new Guarded(new TaskGather(services, guard.over(loop), task), guard, loop);
    }
}
