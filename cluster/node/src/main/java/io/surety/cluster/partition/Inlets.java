package io.surety.cluster.partition;

import io.surety.cluster.results.TaskInlet;
import io.surety.cluster.services.NodeServices;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.host.Inlet;
import io.surety.dataflow.host.PulledInlet;
import io.surety.operators.graph.Start;
import io.surety.platform.Loop;
import io.surety.protocol.HashRange;
import io.surety.query.graph.Edge;
import io.surety.query.graph.FlatRows;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Routing;
import io.surety.storage.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Opens the edges of a stored vertex at one partition, by their sources and routings.
 *
 * @param neighbours the other vertices at this replica, by id
 */
record Inlets(NodeServices services, Loop loop, int partition, LongFunction<VertexPart> neighbours) {
    Inlet open(OperatorSpec spec, Edge edge, Start start, Runnable onInput) {
        return switch (edge.from().kind()) {
            case VERTEX -> new PulledInlet(loop, fromVertex(edge, start), onInput);
            case TABLE ->
                new PulledInlet(
                        loop,
                        new TableSupply(
                                services,
                                loop,
                                edge.from().name(),
                                edge.routing() == Routing.BROADCAST ? HashRange.ALL : start.keys(),
                                column -> !(spec instanceof OperatorSpec.TableJoin join)
                                        || join.tableColumns().contains(FlatRows.valueOf(column)),
                                start),
                        onInput);
            case TASK -> new TaskInlet(services, loop, edge.from().name(), start.keys(), start.grant(), onInput);
            case STREAM, GLOBALS, ROWS, COUNTS -> throw cannotPull(edge);
        };
    }

    private PulledInlet.Supply fromVertex(Edge edge, Start start) {
        String name = edge.from().name();
        return switch (edge.routing()) {
            case LOCAL -> new Neighbour(new VertexSupply(services, name, HashRange.ALL), partition, neighbours);
            case BY_KEY -> new ChargedShares(new VertexSupply(services, name, start.keys()), loop, start.grant());
            case BROADCAST, GATHER ->
                new ChargedShares(new VertexSupply(services, name, HashRange.ALL), loop, start.grant());
            case BY_VALUE_RANGE -> throw cannotPull(edge);
        };
    }

    private static IllegalArgumentException cannotPull(Edge edge) {
        return new IllegalArgumentException("no " + edge.routing() + " edge can be pulled from " + edge.from());
    }

    /** The one part of a vertex that runs on this thread. */
    private record Neighbour(VertexSupply whole, int partition, LongFunction<VertexPart> parts)
            implements PulledInlet.Supply {
        @Override
        public PulledInlet.@Nullable Stretch past(long slide) {
            return whole.past(slide, _ -> new PulledInlet.Stretch(Long.MAX_VALUE, List.of(partition)));
        }

        @Override
        public CompletableFuture<Span> read(int part, long after) {
            return whole.ask(vertex -> parts.apply(vertex.id()).read(after));
        }

        @Override
        public @Nullable Mark mark() {
            return whole.mark();
        }
    }
}
