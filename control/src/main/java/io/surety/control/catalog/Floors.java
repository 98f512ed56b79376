package io.surety.control.catalog;

import io.surety.dataflow.feed.Mark;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.query.plan.Vertex;

/**
 * Works out from a stream's graph how much of each feed may go. A stored vertex would start again from its safe mark,
 * and any other from where its consumers stand, so each input is kept from there, with the history that its edge reads.
 */
public final class Floors {
    /** Kept beyond need, so that a replica that was briefly away carries on rather than starts afresh. */
    public static final long MARGIN_SLIDES = 60;

    private final Draft draft;
    private final StreamGraph graph;

    private Floors(Draft draft, StreamGraph graph) {
        this.draft = draft;
        this.graph = graph;
    }

    /**
     * Moves every floor but those of results, which say what subscribers may still ask for.
     *
     * @param blocksKeptAfter what ingest and splits need of the blocks
     */
    public static void advance(Draft draft, StreamGraph graph, long blocksKeptAfter) {
        Floors floors = new Floors(draft, graph);
        for (Vertex vertex : graph.vertices()) {
            if (vertex.isStored() && !(vertex instanceof Vertex.Results)) {
                draft.advanceMark(graph.feedOf(vertex, 0), floors.floorOf(vertex, blocksKeptAfter), Long.MIN_VALUE);
            }
        }
    }

    private long floorOf(Vertex vertex, long blocksKeptAfter) {
        return switch (vertex) {
            case Vertex.Blocks _ -> Math.min(blocksKeptAfter, neededAfter(vertex, Long.MAX_VALUE)) - MARGIN_SLIDES;
            case Vertex.Rows _ -> {
                // Rows are changes, which are replayed from a base.
                TaskEntry task = graph.usersOf(vertex).getFirst();
                long oldest = task.resultAfter(neededAfter(vertex, Long.MAX_VALUE));
                yield Math.min(
                        KeyedOperators.baseOf(task.plan(), task.start() + 1, oldest) - 1,
                        markOf(vertex).safe());
            }
            // A task that answers early, or is warming up, is ahead of the rings, whose trees must still get there.
            default -> neededAfter(vertex, markOf(vertex).safe()) - MARGIN_SLIDES;
        };
    }

    private long neededAfter(Vertex source, long newest) {
        return graph.outputsOf(source).stream()
                .mapToLong(edge -> Math.min(newest, positionOf(edge.to())) - edge.historySeconds())
                .min()
                .orElse(newest);
    }

    private long positionOf(Vertex vertex) {
        return switch (vertex) {
            case Vertex.Lines(long task) -> markOf(new Vertex.Results(task)).floor();
            case Vertex.Rows _, Vertex.Results _ ->
                graph.usersOf(vertex).getFirst().resultThrough(markOf(vertex).safe());
            default -> vertex.isStored() ? markOf(vertex).safe() : neededAfter(vertex, Long.MAX_VALUE);
        };
    }

    private Mark markOf(Vertex stored) {
        return draft.markOf(graph.feedOf(stored, 0));
    }
}
