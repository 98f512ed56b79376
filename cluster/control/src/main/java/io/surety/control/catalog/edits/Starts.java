package io.surety.control.catalog.edits;

import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.Standing;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.placement.Capacity;
import io.surety.control.catalog.placement.Placer;
import io.surety.dataflow.feed.FeedId;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.Measure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** Finds the slide at which a stream or task begins, and creates the counts and marks that it needs from then on. */
public final class Starts {
    private Starts() {}

    /** Starts a stream at its present clock, with the tasks that were waiting for that. Returns its first slide. */
    public static long startStream(Draft draft, StreamEntry stream) {
        long origin = stream.timetable().dueThrough(draft.clockMs(stream));
        startAt(draft, stream, new StreamEntry.Start(origin, draft.version(), null), origin);
        VertexStarts.startReady(draft);
        return origin + 1;
    }

    /** The stream has no readings up to {@code floor}. */
    static void startAt(Draft draft, StreamEntry stream, StreamEntry.Start start, long floor) {
        draft.put(stream.withStart(start));
        draft.advanceMark(FeedId.blocks(stream.id(), 0), floor, start.origin());
        draft.map().tasksOf(stream.id()).forEach(task -> startTask(draft, new Manifest(List.of(), List.of()), task));
    }

    /**
     * Returns the task's first window_end: the earliest whose windows are all still held, but not a past one live, nor one
     * before its {@code from}. If the
     * nodes have no room for more counts beside the rest of the manifest, only what the shared counts hold is of use.
     */
    static long startTask(Draft draft, Manifest manifest, TaskEntry task) {
        StreamEntry stream = draft.map().stream(task.streamId()).orElseThrow();
        long blocksFloor = draft.markOf(FeedId.blocks(stream.id(), 0)).floor();
        long after = stream.definition().wallClock()
                ? Math.max(stream.origin(), stream.timetable().dueThrough(draft.clusterTimeMs()) - leadOf(draft, task))
                : stream.origin();
        Long from = task.bounds().from();
        if (from != null) {
            after = Math.max(stream.origin(), from - 1);
        }
        KeyedPlan keyed = task.plan().keyed();
        if (task.plan().calendar() != null && blocksFloor > stream.origin()) {
            after = Math.max(after, GlobalWindow.lastHolding(task.plan(), blocksFloor));
        } else if (keyed != null) {
            after = Math.max(after, wholeAfter(stream, blocksFloor, keyed.longestWindowSeconds()));
        }
        after = Math.max(Math.max(after, task.warmsUp() ? after : task.shownAfter()), labelledAfter(draft, task));
        after = Math.max(after, derivedAfter(draft, stream, task));
        if (!task.definition().contract().inherits() && !Upstream.isInner(task.name())) {
            long inexact = new InexactHistory(draft.map()).readThrough(task);
            // To wait would not help, and Readers refuses such a task.
            after = inexact == InexactHistory.FOR_EVER ? after : Math.max(after, inexact);
        }
        SequencedMap<Measure, Long> windows = new LinkedHashMap<>();
        GlobalWindow.allOf(task.plan()).forEach(window -> windows.merge(window.measure(), window.seconds(), Math::max));
        Map<Measure, Long> ifShared = new LinkedHashMap<>();
        for (Map.Entry<Measure, Long> window : windows.entrySet()) {
            long floor = sharable(stream, task, window.getKey())
                    .mapToLong(counts -> floorOf(draft, counts))
                    .min()
                    .orElse(blocksFloor);
            ifShared.put(window.getKey(), wholeAfter(stream, floor, window.getValue()));
            after = Math.max(after, wholeAfter(stream, Math.min(floor, blocksFloor), window.getValue()));
        }
        long earliest = task.resultAfter(after);
        List<Measure> again = ifShared.entrySet().stream()
                .filter(shared -> shared.getValue() >= earliest)
                .map(Map.Entry::getKey)
                .toList();
        long first = again.isEmpty() || Capacity.hasRoomForMoreCounts(draft, manifest, stream.name(), again)
                ? earliest
                : task.resultAfter(Collections.max(ifShared.values()));
        List<Long> counts = new ArrayList<>();
        long countsStart = Math.max(
                blocksFloor,
                task.backfills()
                        ? first - 1 - GlobalWindow.longestSeconds(task.plan())
                        : neededAfter(draft, manifest, stream, first));
        windows.forEach((measure, seconds) -> counts.add(countsFor(draft, task, measure, seconds, first, countsStart)));
        draft.put(task.startingAt(first, counts));
        draft.advanceMark(FeedId.globals(task.id()), first - 1, first - 1);
        draft.advanceMark(FeedId.results(task.id()), first - 1, first - 1);
        if (keyed != null) {
            draft.advanceMark(FeedId.rows(task.id(), 0), first - 1, first - 1);
        }
        return first;
    }

    /** How far in the past a live task begins. */
    static long leadOf(Draft draft, TaskEntry task) {
        Long from = task.bounds().from();
        long lead = draft.backfillSlides();
        StreamEntry stream = draft.map().stream(task.streamId()).orElseThrow();
        return from == null ? lead : Math.max(lead, stream.timetable().dueThrough(draft.clusterTimeMs()) - from + 1);
    }

    /** A derived stream's floor may lie before its vertex's start, which is where its readings begin. */
    private static long derivedAfter(Draft draft, StreamEntry stream, TaskEntry task) {
        StreamDefinition.Derivation derivation = stream.definition().derivation();
        if (derivation == null) {
            return Long.MIN_VALUE;
        }
        long began = Objects.requireNonNull(
                draft.map().vertex(derivation.vertex()).orElseThrow().start());
        long lacking = new Origins(draft.map()).lackingThrough(task);
        return began > stream.origin() ? Math.max(lacking, GlobalWindow.lastHolding(task.plan(), began)) : lacking;
    }

    /** A label is made from those of all the results in its window, and these can expire before their rows do. */
    private static long labelledAfter(Draft draft, TaskEntry task) {
        long after = Long.MIN_VALUE;
        for (TaskEntry input : new Graph(draft.map()).tasksRead(task)) {
            Revisions revisions = Revisions.of(draft.map(), input);
            long expired = revisions.unreadableThrough(draft);
            if (expired != Long.MAX_VALUE && expired >= Objects.requireNonNull(revisions.first())) {
                after = Math.max(after, GlobalWindow.lastHolding(task.plan(), input.resultThrough(expired)));
            }
        }
        return after;
    }

    /** A stream may retain far more than any window spans, and to count all that would only delay a first result. */
    private static long neededAfter(Draft draft, Manifest manifest, StreamEntry stream, long first) {
        if (stream.definition().retainMs() == 0) {
            return Long.MIN_VALUE;
        }
        long longestWindow = Stream.concat(
                        manifest.withInner().tasks().stream(),
                        draft.map().tasksOf(stream.id()).stream().map(TaskEntry::definition))
                .filter(task -> task.stream().equals(stream.name()))
                .mapToLong(task -> GlobalWindow.longestSeconds(task.plan()))
                .max()
                .orElseThrow();
        return Math.min(first - 1, draft.dueThrough(stream)) - longestWindow;
    }

    /** Windows that end after the returned slide are whole. Nothing precedes the origin, so nothing is missing there. */
    private static long wholeAfter(StreamEntry stream, long floor, long windowSeconds) {
        return floor <= stream.origin() ? stream.origin() : floor + windowSeconds;
    }

    /** Counts that are still in the past, or end there, would keep a live task waiting. */
    private static Stream<CountsEntry> sharable(StreamEntry stream, TaskEntry task, Measure measure) {
        return stream.countsOf(measure).stream()
                .filter(counts ->
                        counts.standing() != Standing.BACKFILL || (task.backfills() && counts.last() == null));
    }

    private static long floorOf(Draft draft, CountsEntry counts) {
        return Math.max(
                counts.start(), draft.markOf(FeedId.counts(counts.id(), 0)).floor());
    }

    /** The id of counts that hold the whole window at {@code first}. A floor never falls, so they may have to be new. */
    private static long countsFor(Draft draft, TaskEntry task, Measure measure, long seconds, long first, long start) {
        StreamEntry stream = draft.map().stream(task.streamId()).orElseThrow();
        for (CountsEntry counts : sharable(stream, task, measure).toList()) {
            if (wholeAfter(stream, floorOf(draft, counts), seconds) < first) {
                return counts.id();
            }
        }

        CountsEntry counts = CountsEntry.of(draft.newId(), measure, start, Placer.placeRanges(draft, measure))
                .neededAs(task.standing(), task.workEnd());
        draft.put(stream.withLayout(
                stream.partitions(),
                Stream.concat(stream.counts().stream(), Stream.of(counts)).toList()));
        // A ring begins with an empty slide, so that there is always one at the mark for an empty disk to lack.
        draft.advanceMark(FeedId.counts(counts.id(), 0), start - 1, start);
        if (!task.oneOff()) {
            draft.record(
                    "placed " + counts.ranges().size() + " value ranges of " + stream.name(),
                    "a task needs new counts");
        }
        return counts.id();
    }
}
