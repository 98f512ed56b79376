package io.surety.control.controller;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.control.catalog.edits.VertexStarts;
import io.surety.dataflow.feed.FeedId;
import io.surety.query.graph.Source;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.Upstream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the edges of the graph still need of the feeds that they leave from, by one survey. */
final class EdgeNeeds {
    /** Before every slide, with room for a margin. */
    private static final long EVERYTHING = Long.MIN_VALUE / 2;

    private final Map<FeedId, Long> afterByFeed = new HashMap<>();

    /** Called once the vertices' safe marks have moved. */
    EdgeNeeds(Draft draft, Survey survey) {
        ClusterMap map = draft.map();
        // Histories are loaded one after another, and the first must still be there when the last clock starts.
        for (VertexEntry vertex : map.vertices()) {
            if (vertex.start() == null) {
                long wanted = Math.max(EVERYTHING, VertexStarts.earliestWanted(draft, vertex));
                new Graph(map)
                        .upstreamOf(vertex.vertex().asSource())
                        .forEach(source -> note(map.feedOf(source), wanted));
            }
        }
        // Its results fail until it has another plan, and they can be made up for only from its input.
        for (TaskEntry task : map.tasks()) {
            if (task.wasPlannedWrongly() && Revisions.of(map, task).newest().id() == task.id()) {
                for (String input : task.definition().inputs()) {
                    note(
                            map.feedOf(map.stream(input).isPresent() ? Source.stream(input) : Source.task(input)),
                            EVERYTHING);
                }
            }
        }
        for (StreamEntry stream : map.startedStreams()) {
            for (VertexEntry vertex : map.verticesBeside(stream.id())) {
                long safe = draft.markOf(FeedId.vertex(vertex.id(), 0)).safe();
                vertex.vertex()
                        .inputs()
                        .forEach(edge ->
                                note(map.feedOf(edge.from()), edge.history().readsAfter(safe)));
                vertex.stateNeededAt(safe).ifPresent(state -> note(state.feed(), state.windowEnd() - 1));
            }
            StreamDefinition.Derivation derivation = stream.definition().derivation();
            if (derivation != null) {
                List<PartitionEntry> fed = stream.partitions().stream()
                        .filter(partition -> !partition.pending())
                        .toList();
                note(
                        map.feedOf(Source.vertex(derivation.vertex())),
                        survey.safeThrough(FeedId.blocks(stream.id(), 0), fed));
                map.tasksOf(stream.id()).stream()
                        .filter(task -> !task.retired())
                        .forEach(task -> noteLabels(draft, map, task));
            }
        }
    }

    /** The slide after which a family's slides are needed, given its first feed. */
    long after(FeedId family) {
        return afterByFeed.getOrDefault(family, Long.MAX_VALUE);
    }

    /** A result's label is made from those of the results that it read. A header sums up those before it. */
    private void noteLabels(Draft draft, ClusterMap map, TaskEntry task) {
        long decided = draft.markOf(FeedId.results(task.id())).safe();
        new Graph(map)
                .verticesOf(task).stream()
                        .flatMap(vertex -> vertex.vertex().inputs().stream())
                        .filter(edge -> edge.from().kind() == Source.Kind.TASK)
                        .forEach(edge -> {
                            note(
                                    map.feedOf(edge.from()),
                                    decided > task.start()
                                            ? decided
                                            : decided - GlobalWindow.longestSeconds(task.plan()));
                            if (task.plan().calendar() != null
                                    && Upstream.isInner(edge.from().name())) {
                                // A revision that shares these parts can then take over in the middle of a month.
                                note(
                                        map.feedOf(edge.from()),
                                        GlobalWindow.heldAfter(task.plan(), task.resultAfter(decided)));
                            }
                        });
    }

    private void note(FeedId family, long after) {
        afterByFeed.merge(family, after, Math::min);
    }
}
