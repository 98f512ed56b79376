package io.surety.control.catalog.edits;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.query.graph.Source;
import io.surety.query.graph.Vertex;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.Upstream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps the vertices, derived streams and inner tasks in line with the tasks that list them, as changes to a {@link Draft}. */
public final class InnerEdits {
    private InnerEdits() {}

    /** Adds the derived streams that are new, and gives all of them the present terms of their clocks' streams. */
    static void applyStreams(Draft draft, Upstream wanted) {
        Stream<StreamDefinition> present =
                draft.map().streams().stream().filter(StreamEntry::derived).map(StreamEntry::definition);
        for (StreamDefinition stream :
                Stream.concat(present, wanted.streams().stream()).toList()) {
            StreamEntry clock = CatalogEdits.streamNamed(
                    draft, Objects.requireNonNull(stream.derivation()).clock());
            var _ = CatalogEdits.applyStream(draft, stream.following(clock.definition()));
            draft.shareClock(clock);
        }
    }

    /** Called once the streams and tasks that they read are in the draft. */
    static void addVertices(Draft draft, List<Vertex> wanted) {
        for (Vertex vertex : wanted) {
            if (draft.map().vertex(vertex.name()).isEmpty()) {
                long beside = CatalogEdits.streamNamed(draft, vertex.beside()).id();
                draft.put(new VertexEntry(draft.newId(), vertex, beside, null, 0, null));
            }
        }
        Graph graph = new Graph(draft.map());
        for (Vertex vertex : wanted) {
            vertex.inputs()
                    .forEach(edge -> requirePresent(graph.map(), edge.from().node()));
            if (graph.upstreamOf(vertex.asSource()).contains(vertex.asSource())) {
                throw CatalogEdits.conflict(
                        "a task cannot read itself, even through others: " + usersOf(graph, vertex.asSource()));
            }
        }
    }

    public static void requireUnread(Draft draft, Source node) {
        String readers = usersOf(new Graph(draft.map()), node);
        if (!readers.isEmpty()) {
            throw CatalogEdits.conflict(node + " is read by " + readers + "; delete those first");
        }
    }

    /** Deletes what no user's task needs any more, and gives the rest the priority of the strongest that does. */
    public static void settle(Draft draft) {
        Graph graph = new Graph(draft.map());
        Map<Source, Integer> priorities = new HashMap<>();
        for (TaskEntry task : graph.map().tasks()) {
            if (!Upstream.isInner(task.name()) && !task.definition().upstream().equals(Upstream.NONE)) {
                graph.upstreamOf(Source.task(task.name()))
                        .forEach(node -> priorities.merge(
                                node,
                                task.backfills()
                                        ? task.priority()
                                        : task.definition().contract().priority(),
                                Math::max));
            }
        }
        for (TaskEntry task : graph.map().tasks()) {
            Integer priority = priorities.get(Source.task(task.name()));
            if (priority == null && Upstream.isInner(task.name())) {
                CatalogEdits.removeTask(draft, task);
            } else {
                draft.put(task.withReadersPriority(priority));
            }
        }
        for (VertexEntry entry : graph.map().vertices()) {
            Integer priority = priorities.get(entry.vertex().asSource());
            if (priority == null) {
                draft.removeVertex(entry.id());
            } else {
                draft.put(entry.withPriority(priority));
            }
        }
        graph.map().streams().stream()
                .filter(stream -> stream.derived() && !priorities.containsKey(Source.stream(stream.name())))
                .forEach(stream -> draft.removeStream(stream.id()));
        Standings.passToCounts(draft);
        AlertStarts.settle(draft);
    }

    private static void requirePresent(ClusterMap map, Source node) {
        Optional<?> found = switch (node.kind()) {
            case STREAM, TABLE, COUNTS -> map.stream(node.name());
            case VERTEX -> map.vertex(node.name());
            case TASK, GLOBALS, ROWS -> map.task(node.name());
        };
        if (found.isEmpty()) {
            throw CatalogEdits.conflict(node + " was deleted");
        }
    }

    private static String usersOf(Graph graph, Source node) {
        return graph.readersOf(node).stream()
                .filter(task -> !Upstream.isInner(task.name()) && !task.oneOff())
                .map(task -> task.bounds().last() == null
                        ? task.name()
                        : task.name() + " (revision " + task.revision() + ", until its results expire)")
                .distinct()
                .collect(Collectors.joining(", "));
    }
}
