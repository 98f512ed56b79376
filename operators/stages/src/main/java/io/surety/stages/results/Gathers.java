package io.surety.stages.results;

import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.StreamGraph;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.Demand;
import io.surety.dataflow.OperatorHost;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.load.PartLoop;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.query.plan.Vertex;
import io.surety.stages.shared.GatherCalls;
import io.surety.stages.shared.NodeServices;
import io.surety.stages.shared.Vertices;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Hosts a {@link TaskGather} on every control node, for each task that needs one. The root takes the first answer, so a
 * new controller has nothing to load. Used on the main loop.
 */
public final class Gathers {
    private final NodeServices services;
    private final Vertices<Vertex.Merge, Gather> gathers =
            new Vertices<>(gather -> gather.loop.execute(gather.host::delete));

    private record Gather(Loop loop, OperatorHost<TaskGather> host) {}

    public Gathers(NodeServices services) {
        this.services = services;
        services.links().rpc().serve(GatherCalls.GATHER, request -> {
            Gather gather = gathers.get(new Vertex.Merge(request.taskId()));
            return Async.call(gather.loop, () -> {
                gather.host.require().demand(request.through());
                return gather.host.ask(
                        "the result after slide " + request.after(), operator -> operator.madePast(request.after()));
            });
        });
    }

    public void update(ControlState state, Map<Long, StreamGraph> graphs) {
        List<Vertex.Merge> wanted =
                !services.control().controllers().contains(services.links().self())
                        ? List.of()
                        : graphs.values().stream()
                                .flatMap(graph -> graph.vertices().stream())
                                .flatMap(vertex ->
                                        vertex instanceof Vertex.Merge merge ? Stream.of(merge) : Stream.empty())
                                .filter(merge -> state.startedTask(merge.task()).isPresent())
                                .toList();
        gathers.follow(wanted, merge -> start(state.map().task(merge.task()).orElseThrow()), (merge, gather) -> {
            long streamId = state.map().task(merge.task()).orElseThrow().streamId();
            Demand demand = Objects.requireNonNull(graphs.get(streamId)).demandOf(merge);
            gather.loop.execute(() -> gather.host.assign(demand));
        });
    }

    private Gather start(TaskEntry task) {
        PartLoop loop = services.hosting().scheduler().jobLoop();
        var spec = new OperatorHost.Spec(
                "the merged rows", FeedId.results(task.id()).family(), task.id(), null);
        return new Gather(
                loop,
                new OperatorHost<>(services.hosting(), loop, spec, context -> new TaskGather(context, services, task)));
    }
}
