package io.surety.control.catalog.edits;

import io.surety.control.catalog.Backups;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.query.graph.Edge;
import io.surety.query.graph.Source;
import io.surety.query.graph.Vertex;
import io.surety.query.manifest.StreamDefinition;
import java.util.List;
import java.util.Objects;

/** Starts each vertex and derived stream once all that it reads has started. */
public final class VertexStarts {
    private VertexStarts() {}

    static void startReady(Draft draft) {
        for (boolean started = true; started; ) {
            started = false;
            for (VertexEntry vertex : draft.map().vertices()) {
                started |= vertex.start() == null && start(draft, vertex);
            }
            for (StreamEntry stream : draft.map().streams()) {
                started |= stream.derived() && stream.start() == null && start(draft, stream);
            }
        }
        AlertStarts.settle(draft);
    }

    /** It has its vertex's origin, so that a window is whole only if the vertex began there, or a window's length ago. */
    private static boolean start(Draft draft, StreamEntry stream) {
        ClusterMap map = draft.map();
        StreamDefinition.Derivation derivation =
                Objects.requireNonNull(stream.definition().derivation());
        VertexEntry vertex = map.vertex(derivation.vertex()).orElseThrow();
        StreamEntry leader = map.stream(derivation.clock()).orElseThrow();
        StreamEntry.Start clock = leader.start();
        if (vertex.start() == null || clock == null) {
            return false;
        }
        long origin = new Origins(map).of(vertex.vertex().asSource());
        long floor = draft.markOf(FeedId.vertex(vertex.id(), 0)).floor();
        // Counts begin with the slide before a first window. A task's rows are too far apart to wait for the next.
        boolean ofResults = floor > origin && floor == vertex.start() && readsResults(map, vertex.vertex());
        Backups.inheritGaps(draft, stream);
        Starts.startAt(
                draft,
                stream.withTermsOf(leader),
                new StreamEntry.Start(origin, draft.version(), clock.live()),
                ofResults ? floor - 1 : floor);
        return true;
    }

    private static boolean readsResults(ClusterMap map, Vertex vertex) {
        Source first = vertex.inputs().getFirst().from();
        return first.kind() == Source.Kind.VERTEX
                ? readsResults(map, map.vertex(first.name()).orElseThrow().vertex())
                : first.kind() == Source.Kind.TASK;
    }

    /** It begins as early as its inputs allow, but under a wall clock no earlier than its tasks' first windows. */
    private static boolean start(Draft draft, VertexEntry entry) {
        Graph graph = new Graph(draft.map());
        Vertex vertex = entry.vertex();
        if (!graph.sourcesOf(vertex.asSource()).stream()
                .allMatch(source -> draft.hasMark(graph.map().feedOf(source)))) {
            return false;
        }
        StreamEntry beside = graph.map().stream(entry.streamId()).orElseThrow();
        long possible = vertex.readsBlocks()
                ? draft.markOf(FeedId.blocks(beside.id(), 0)).floor()
                : Math.max(new Origins(graph.map()).of(vertex.asSource()), ownedAfter(beside));
        long start = Math.max(possible, earliestWanted(draft, entry));
        for (Edge edge : vertex.inputs()) {
            start = Math.max(start, earliestOver(draft, edge));
        }
        draft.put(entry.startingAfter(start));
        draft.advanceMark(FeedId.vertex(entry.id(), 0), start, start);
        return true;
    }

    /** A vertex makes each slide at the partitions that own it, and those that were split go in time. */
    private static long ownedAfter(StreamEntry stream) {
        return stream.partitions().stream()
                .filter(child -> child.parent() != null
                        && stream.partition(child.parent().number()).isEmpty())
                .mapToLong(PartitionEntry::after)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** No vertex that starts from now on begins before this slide. Long.MIN_VALUE if it is to read all that there is. */
    public static long earliestWanted(Draft draft, VertexEntry entry) {
        ClusterMap map = draft.map();
        StreamEntry beside = map.stream(entry.streamId()).orElseThrow();
        List<TaskEntry> readers = new Graph(map).readersOf(entry.vertex().asSource());
        if (!beside.definition().wallClock()) {
            return readers.stream()
                    .mapToLong(VertexStarts::wantedUnderAManualClock)
                    .min()
                    .orElse(Long.MIN_VALUE);
        }
        long longestWindow = readers.stream()
                .mapToLong(task -> GlobalWindow.longestSeconds(task.plan()) + Starts.leadOf(draft, task))
                .max()
                .orElse(0);
        return draft.dueThrough(beside) - longestWindow;
    }

    private static long wantedUnderAManualClock(TaskEntry task) {
        Long from = task.bounds().from();
        return from == null ? Long.MIN_VALUE : from - 1 - GlobalWindow.longestSeconds(task.plan());
    }

    /** Nothing precedes its origin, so a source that has everything since then holds no start back. */
    private static long earliestOver(Draft draft, Edge edge) {
        ClusterMap map = draft.map();
        long origin = new Origins(map).of(edge.from());
        if (edge.from().kind() == Source.Kind.TASK) {
            Revisions task = Revisions.named(map, edge.from().name()).orElseThrow();
            // It has no rows between its results.
            long lacked = task.newest().resultThrough(task.unreadableThrough(draft));
            return lacked <= origin ? Long.MIN_VALUE : lacked;
        }
        long floor = draft.markOf(map.feedOf(edge.from())).floor();
        return floor <= origin ? Long.MIN_VALUE : edge.history().firstPosition(floor);
    }
}
