package io.surety.control.catalog;

import io.surety.dataflow.feed.FeedId;
import io.surety.query.plan.Graph;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Vertex;
import java.util.stream.Stream;

/** Finds the slide at which a stream or task begins, and creates the counts and marks that it needs from then on. */
final class Starts {
    /** More partitions than this take longer to open their files and elect their leaders than a ceiling allows. */
    private static final int PARTITIONS_STARTED_AT_ONCE = 24;

    private static final long START_MS_PER_PARTITION = 12;

    private Starts() {}

    /** Starts a stream at its present clock, or a large live one a few seconds later, with the tasks that were waiting for that. Returns its first slide. */
    static long startStream(Draft draft, StreamEntry stream) {
        long leadMs = stream.definition().wallClock()
                ? START_MS_PER_PARTITION * Math.max(0, stream.partitions().size() - PARTITIONS_STARTED_AT_ONCE)
                : 0;
        long origin = stream.timetable().dueThrough(draft.clockMs(stream) + leadMs);
        draft.put(stream.withStart(new StreamEntry.Start(origin, draft.version())));
        draft.advanceMark(FeedId.blocks(stream.id(), 0), origin, origin);
        draft.map().tasksOf(stream.id()).forEach(task -> startTask(draft, task));
        return origin + 1;
    }

    /** Returns the task's first window_end: the earliest whose windows are all still held, but not a past one live. */
    static long startTask(Draft draft, TaskEntry task) {
        StreamEntry stream = draft.map().stream(task.streamId()).orElseThrow();
        long blocksFloor = draft.markOf(FeedId.blocks(stream.id(), 0)).floor();
        long after = stream.definition().wallClock()
                ? Math.max(stream.origin(), stream.timetable().dueThrough(draft.clusterTimeMs()))
                : stream.origin();
        Graph graph = task.graph();
        for (Graph.Edge edge : graph.edges()) {
            if (edge.from() instanceof Vertex.Ring(Measure measure)) {
                long floor = stream.countsOf(measure)
                        .map(counts ->
                                draft.markOf(FeedId.counts(counts.id(), 0)).floor())
                        .orElse(blocksFloor);
                after = Math.max(after, wholeAfter(stream, floor, edge.historySeconds()));
            } else if (edge.from() instanceof Vertex.Blocks && edge.historySeconds() > 0) {
                after = Math.max(after, wholeAfter(stream, blocksFloor, edge.historySeconds()));
            }
        }
        long first = task.resultAfter(after);
        draft.put(new TaskEntry(task.id(), task.definition(), task.streamId(), first, task.earlierContracts()));

        for (Vertex vertex : graph.vertices()) {
            if (vertex instanceof Vertex.Ring(Measure measure)) {
                ensureCounts(draft, stream.id(), measure, blocksFloor);
            } else if (vertex.isStored() && !(vertex instanceof Vertex.Blocks)) {
                draft.advanceMark(StreamGraph.feedOf(stream, vertex, 0), first - 1, first - 1);
            }
        }
        return first;
    }

    /** Windows that end after the returned slide are whole. Nothing precedes the origin, so nothing is missing there. */
    private static long wholeAfter(StreamEntry stream, long floor, long windowSeconds) {
        return floor <= stream.origin() ? stream.origin() : floor + windowSeconds;
    }

    private static void ensureCounts(Draft draft, long streamId, Measure measure, long start) {
        StreamEntry stream = draft.map().stream(streamId).orElseThrow();
        if (stream.countsOf(measure).isEmpty()) {
            CountsEntry counts = CountsEntry.of(draft.newId(), measure, start, Placer.placeRanges(draft, measure));
            draft.put(stream.withLayout(
                    stream.partitions(),
                    Stream.concat(stream.counts().stream(), Stream.of(counts)).toList()));
            draft.advanceMark(FeedId.counts(counts.id(), 0), start, start);
            draft.record(
                    "placed " + counts.ranges().size() + " value ranges of " + stream.name(),
                    "a task needs new counts");
        }
    }
}
