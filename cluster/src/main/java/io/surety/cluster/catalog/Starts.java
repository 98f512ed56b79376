package io.surety.cluster.catalog;

import io.surety.cluster.feed.FeedId;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.Measure;
import java.util.List;
import java.util.stream.Stream;

/** Finds the slide at which a stream or task begins, and creates the counts and marks that it needs from then on. */
final class Starts {
    private Starts() {}

    /** Starts a stream at its present clock, with the tasks that were waiting for that. Returns its first slide. */
    static long startStream(Draft draft, StreamEntry stream) {
        long origin = stream.timetable().dueThrough(draft.clockMs(stream));
        draft.put(stream.withStart(new StreamEntry.Start(origin, draft.version(), null)));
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
        KeyedPlan keyed = task.plan().keyed();
        if (keyed != null) {
            after = Math.max(after, wholeAfter(stream, blocksFloor, keyed.longestWindowSeconds()));
        }
        List<GlobalWindow> windows = GlobalWindow.allOf(task.plan());
        for (GlobalWindow window : windows) {
            long floor = stream.countsOf(window.measure())
                    .map(counts -> draft.markOf(FeedId.counts(counts.id(), 0)).floor())
                    .orElse(blocksFloor);
            after = Math.max(after, wholeAfter(stream, floor, window.seconds()));
        }
        long first = task.resultAfter(after);
        draft.put(new TaskEntry(task.id(), task.definition(), task.streamId(), first, task.earlierContracts()));
        draft.advanceMark(FeedId.globals(task.id()), first - 1, first - 1);
        draft.advanceMark(FeedId.results(task.id()), first - 1, first - 1);
        if (keyed != null) {
            draft.advanceMark(FeedId.rows(task.id(), 0), first - 1, first - 1);
        }
        windows.forEach(window -> ensureCounts(draft, stream.id(), window.measure(), blocksFloor));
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
