package io.surety.cluster.results;

import io.surety.cluster.catalog.ControlState;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.dataflow.GatherCalls;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.cluster.net.Async;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps a {@link TaskGather} on every control node, for each task that needs one. The root takes the first answer, so a
 * new controller has nothing to load. Used on the main loop.
 */
public final class Gathers {
    private final NodeServices services;
    private final Map<Long, TaskGather> gathers = new TreeMap<>();
    private int started;

    private Gathers(NodeServices services) {
        this.services = services;
    }

    /** Called on the main loop. */
    public static void host(NodeServices services) {
        new Gathers(services).listen();
    }

    private void listen() {
        services.control().onChange(this::update);
        services.links().rpc().serve(GatherCalls.GATHER, request -> {
            TaskGather gather = gathers.get(request.taskId());
            return gather == null
                    ? Async.unavailable("task " + request.taskId() + " is not known here")
                    : Async.call(gather.loop(), () -> gather.gather(request));
        });
    }

    private void update() {
        ControlState state = services.control().state();
        Set<Long> unwanted = new TreeSet<>(gathers.keySet());
        if (services.control().controllers().contains(services.links().self())) {
            state.map().tasks().stream()
                    .filter(task -> task.plan().gathersAcrossPartitions())
                    .flatMap(task -> state.startedTask(task.id()).stream())
                    .forEach(task -> {
                        unwanted.remove(task.entry().id());
                        TaskGather gather = gathers.computeIfAbsent(task.entry().id(), _ -> start(task.entry()));
                        gather.loop()
                                .execute(() -> gather.keepUpWith(
                                        task.results().safe(), task.entry().priority()));
                    });
        }
        for (long id : unwanted) {
            TaskGather gather = Objects.requireNonNull(gathers.remove(id));
            gather.loop().execute(gather::stop);
        }
    }

    /** Loops are taken from the other end than subscribers take them, so that a task's two copies run side by side. */
    private TaskGather start(TaskEntry task) {
        return new TaskGather(
                services, services.links().platform().subscriberLoop(--started & Integer.MAX_VALUE), task);
    }
}
