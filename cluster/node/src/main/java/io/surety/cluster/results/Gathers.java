package io.surety.cluster.results;

import io.surety.cluster.services.GatherCalls;
import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.host.Job;
import io.surety.dataflow.host.OperatorHost;
import io.surety.dataflow.host.Site;
import io.surety.dataflow.load.Work;
import io.surety.mesh.Async;
import io.surety.operators.graph.Start;
import io.surety.platform.Loop;
import io.surety.protocol.HashRange;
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
    private final Map<Long, GatherPart> gathers = new TreeMap<>();
    private int started;

    /** Where one task's gather runs. Used on its loop. */
    private final class GatherPart implements Site<TaskGather> {
        final TaskEntry task;
        final Loop loop;
        final OperatorHost<TaskGather> host;
        long decided;

        /** Loops are taken from the other end than subscribers take them, so that a task's two copies run side by side. */
        GatherPart(TaskEntry task) {
            this.task = task;
            this.decided = task.start();
            this.loop = services.meter()
                    .ordered(services.links().platform().subscriberLoop(--started & Integer.MAX_VALUE))
                    .forWork(new Work.Task(task.id()));
            Job job = new Job(task.id(), work(), HashRange.ALL, task.start());
            this.host = new OperatorHost<>(services.hosting(), loop, loop, job, task.id() + " gather", this);
        }

        void keepUpWith(ControlState.StartedTask newest) {
            decided = newest.results().safe();
            host.update(work(), newest.entry().priority());
            host.tell(gather -> gather.keepUpWith(decided));
        }

        @Override
        public TaskGather start(Start start) {
            TaskGather gather = new TaskGather(services, host.guarded(loop), task, start.grant(), host::wake);
            gather.keepUpWith(decided);
            return gather;
        }

        private String work() {
            return "the merged rows of " + task.name();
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
                .filter(known -> !known.task.oneOff())
                .map(known -> known.host.shortage())
                .filter(Objects::nonNull)
                .toList();
    }

    private void listen() {
        services.control().onChange(this::update);
        services.links().rpc().serve(GatherCalls.GATHER, request -> {
            GatherPart known = gathers.get(request.taskId());
            return known == null
                    ? Async.unavailable("task " + request.taskId() + " is not known here")
                    : Async.call(known.loop, () -> known.host.ask(gather -> gather.gather(request)));
        });
    }

    private void update() {
        ControlState state = services.control().state();

        Set<Long> unwanted = new TreeSet<>(gathers.keySet());
        if (state.map().control().computes(services.links().self())) {
            state.map().tasks().stream()
                    .filter(task -> task.plan().gathersAcrossPartitions() && !task.retired())
                    .flatMap(task -> state.startedTask(task.id()).stream())
                    .forEach(task -> {
                        unwanted.remove(task.entry().id());
                        GatherPart part = gathers.computeIfAbsent(task.entry().id(), _ -> new GatherPart(task.entry()));
                        part.loop.execute(() -> part.keepUpWith(task));
                    });
        }
        unwanted.forEach(this::drop);
    }

    private void drop(long taskId) {
        GatherPart known = Objects.requireNonNull(gathers.remove(taskId));
        known.loop.execute(known.host::delete);
    }
}
