package io.surety.query.plan;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A task as operators and the edges between them. It follows from the plan, so it is never stored. Nodes run its
 * vertices, and the controller keeps each feed for as long as an edge still reads it.
 *
 * @param edges in the order in which data first flows along them
 */
public record Graph(List<Edge> edges) {
    /** Which parts of the source a part of the consumer hears from. */
    public enum Routing {
        /** The one beside it. */
        LOCAL,
        /** All, for the readings whose first key column hashes into its range. */
        BY_KEY,
        /** All, for the values in its range. */
        BY_VALUE_RANGE,
        /** The only one, as does every other part of the consumer. */
        BROADCAST,
        /** All, in full. */
        GATHER
    }

    /** To make slide s, the consumer reads the source's slides past s - {@code historySeconds}. */
    public record Edge(Vertex from, Routing routing, Vertex to, long historySeconds) {
        Edge(Vertex from, Routing routing, Vertex to) {
            this(from, routing, to, 0);
        }
    }

    /** What a stream runs with or without tasks. */
    public static final Edge INGEST = new Edge(new Vertex.Senders(), Routing.BY_KEY, new Vertex.Blocks());

    public static Graph of(long task, QueryPlan plan) {
        Vertex blocks = INGEST.to;
        Vertex globals = new Vertex.Globals(task);
        Vertex results = new Vertex.Results(task);
        Vertex lines = new Vertex.Lines(task);
        Set<Edge> edges = new LinkedHashSet<>(List.of(INGEST));
        for (GlobalWindow window : GlobalWindow.allOf(plan)) {
            Vertex counts = new Vertex.Counts(window.measure());
            Vertex ring = new Vertex.Ring(window.measure());
            Vertex tree = new Vertex.Window(window, window.isRankedBy(plan));
            edges.add(new Edge(blocks, Routing.LOCAL, counts));
            edges.add(new Edge(counts, Routing.BY_VALUE_RANGE, ring));
            edges.add(new Edge(ring, Routing.LOCAL, tree, window.seconds()));
            edges.add(new Edge(tree, Routing.GATHER, globals));
        }
        edges.add(new Edge(globals, Routing.LOCAL, results));
        KeyedPlan keyed = plan.keyed();
        if (keyed != null) {
            Vertex rows = new Vertex.Rows(task);
            edges.add(new Edge(blocks, Routing.LOCAL, rows, keyed.longestWindowSeconds()));
            // Changes follow from the last result's rows, and so from its globals.
            edges.add(new Edge(globals, Routing.BROADCAST, rows, 1));
            if (plan.gathersAcrossPartitions()) {
                Vertex merge = new Vertex.Merge(task);
                edges.add(new Edge(rows, Routing.GATHER, merge));
                edges.add(new Edge(globals, Routing.LOCAL, merge));
                edges.add(new Edge(merge, Routing.LOCAL, results));
            }
            edges.add(new Edge(rows, Routing.GATHER, results));
            // Where the globals were estimated, the partitions count the result's readings.
            edges.add(new Edge(blocks, Routing.GATHER, results));
            edges.add(new Edge(rows, Routing.GATHER, lines));
        }
        edges.add(new Edge(globals, Routing.BROADCAST, lines));
        edges.add(new Edge(results, Routing.BROADCAST, lines));
        return new Graph(List.copyOf(edges));
    }

    /** Those that have inputs, in the order of their last. */
    public List<Vertex> vertices() {
        return edges.reversed().stream().map(Edge::to).distinct().toList().reversed();
    }

    public List<Edge> inputsOf(Vertex vertex) {
        return edges.stream().filter(edge -> edge.to.equals(vertex)).toList();
    }
}
