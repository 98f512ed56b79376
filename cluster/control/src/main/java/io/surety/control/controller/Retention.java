package io.surety.control.controller;

import io.surety.control.ControlMachine;
import io.surety.control.ResultHeader;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.edits.RevisionEdits;
import io.surety.control.catalog.recovery.Mending;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import java.util.List;

/**
 * Moves the marks. An input may go only when everything that is computed from it is decided and safe, so a
 * delayed task holds its history, however long it takes.
 */
final class Retention {
    /** Kept beyond need, so that a replica that was briefly away carries on rather than starts afresh. */
    private static final long MARGIN_SLIDES = 60;

    private static final int HEADER_SCAN_BYTES = 256 << 10;

    private Retention() {}

    static void advance(Draft draft, Survey survey, ControlMachine machine, Recorder recorder) {
        Backups.releaseAbandoned(draft);
        ClusterMap map = draft.map();
        Mending.endRecovery(draft, part -> survey.runsWithoutRemoved(part, map));
        for (StreamEntry stream : map.startedStreams()) {
            outputsBeside(map, stream)
                    .forEach(output ->
                            draft.advanceMark(output, Long.MIN_VALUE, survey.safeThrough(output, stream.partitions())));
        }
        EdgeNeeds edges = new EdgeNeeds(draft, survey);
        for (StreamEntry stream : map.startedStreams()) {
            for (FeedId output : outputsBeside(map, stream)) {
                long needed = Math.clamp(
                        edges.after(output),
                        Long.MIN_VALUE + MARGIN_SLIDES,
                        draft.markOf(output).safe());
                draft.advanceMark(output, needed - MARGIN_SLIDES, Long.MIN_VALUE);
            }
            long blocksFloor = stream.timetable().forgottenThrough(draft.clockMs(stream));
            if (stream.definition().retainMs() > 0) {
                blocksFloor = Math.min(
                        blocksFloor,
                        draft.dueThrough(stream)
                                - Math.ceilDiv(stream.definition().retainMs(), 1000));
            }
            long closed = survey.safeThrough(FeedId.blocks(stream.id(), 0), stream.partitions());
            draft.noteClosed(stream, closed);
            // Even with no task, a partition that is down will want loans for the slides that it has yet to close.
            blocksFloor = Math.min(blocksFloor, Math.max(Long.MIN_VALUE + MARGIN_SLIDES, closed));
            blocksFloor = Math.min(blocksFloor, edges.after(FeedId.blocks(stream.id(), 0)));
            for (TaskEntry task : map.tasksOf(stream.id())) {
                long needed = Math.min(recorder.needsAfter(task), edges.after(FeedId.results(task.id())));
                blocksFloor = Math.min(blocksFloor, advanceTask(draft, survey, machine, stream, task, needed));
            }
            for (PartitionEntry partition : stream.partitions()) {
                if (partition.parent() != null
                        && draft.markOf(FeedId.blocks(stream.id(), 0)).floor() < partition.after()) {
                    // Its parent must keep what it has yet to import.
                    long imported = survey.safeThrough(FeedId.blocks(stream.id(), partition.number()));
                    blocksFloor = imported >= partition.after()
                            ? blocksFloor
                            : Math.min(blocksFloor, Math.max(imported, stream.originOf(partition)));
                }
            }
            for (CountsEntry counts : stream.counts()) {
                FeedId rings = FeedId.counts(counts.id(), 0);
                draft.advanceMark(
                        rings,
                        Long.MIN_VALUE,
                        survey.safeThrough(rings, counts.ranges().size()));
                long safe = draft.markOf(rings).safe();
                draft.advanceMark(
                        rings,
                        oldestInWindows(machine, map.readersOf(stream.id(), counts), counts, safe) - MARGIN_SLIDES,
                        safe);
                blocksFloor = Math.min(blocksFloor, safe);
            }
            draft.advanceMark(FeedId.blocks(stream.id(), 0), blocksFloor - MARGIN_SLIDES, Long.MIN_VALUE);
            forgetTerms(draft, survey, stream);
        }
        RevisionEdits.tidy(draft);
    }

    private static List<FeedId> outputsBeside(ClusterMap map, StreamEntry stream) {
        return map.verticesBeside(stream.id()).stream()
                .map(vertex -> FeedId.vertex(vertex.id(), 0))
                .toList();
    }

    /** Terms are needed while one of their slides may be open, resent, or in a window whose estimate they bound. */
    private static void forgetTerms(Draft draft, Survey survey, StreamEntry stream) {
        FeedId blocks = FeedId.blocks(stream.id(), 0);
        long floor = Math.min(draft.markOf(blocks).floor(), survey.safeThrough(blocks, stream.partitions()));
        for (CountsEntry counts : stream.counts()) {
            floor = Math.min(floor, draft.markOf(FeedId.counts(counts.id(), 0)).floor());
        }
        draft.put(stream.forgettingTermsBefore(floor));
    }

    /** Returns the slide after which the task still needs blocks. */
    private static long advanceTask(
            Draft draft, Survey survey, ControlMachine machine, StreamEntry stream, TaskEntry task, long counted) {
        FeedId results = FeedId.results(task.id());
        long decided = machine.decidedThrough(results);
        Revisions revisions = Revisions.of(draft.map(), task);
        long retainMs = revisions.newest().definition().retainMs();
        long newest = task.warmsUp() ? decided : revisions.through(machine::decidedThrough);
        long expired = Math.min(decided, task.resultThrough(newest) - Math.ceilDiv(retainMs, 1000) - 1);
        // Results that are made late, after an outage or in a backfill, would otherwise go at once.
        expired = decidedBefore(
                machine.feed(results), draft.markOf(results).floor(), expired, draft.clusterTimeMs() - retainMs);
        if (task.id() != revisions.all().getFirst().id()) {
            // A task's results go oldest first, whatever holds those of an earlier revision.
            expired = Math.min(expired, task.shownAfter());
        }
        draft.advanceMark(results, Math.min(expired, counted), decided);
        long oldestNeeded = draft.markOf(results).floor();
        long blocksNeeded = Long.MAX_VALUE;
        if (task.plan().keyed() != null) {
            FeedId rows = FeedId.rows(task.id(), 0);
            long base = KeyedOperators.baseOf(task.plan(), task.start() + 1, task.resultAfter(oldestNeeded));
            draft.advanceMark(rows, Long.MIN_VALUE, survey.safeThrough(rows, stream.partitions()));
            long safe = draft.markOf(rows).safe();
            draft.advanceMark(rows, Math.min(base - 1, safe), safe);
            oldestNeeded = Math.min(oldestNeeded, task.resultThrough(safe) - 1);
            // The partitions may yet be asked to count an undecided result's readings.
            blocksNeeded = Math.min(KeyedOperators.readsAfter(task.plan(), safe), task.resultThrough(decided));
        }
        FeedId globals = FeedId.globals(task.id());
        draft.advanceMark(globals, oldestNeeded - MARGIN_SLIDES, machine.decidedThrough(globals));
        return task.retired() ? Long.MAX_VALUE : blocksNeeded;
    }

    /** A task that answers early, or is warming up, is ahead of the rings, whose trees must still get there. */
    private static long oldestInWindows(ControlMachine machine, List<TaskEntry> tasks, CountsEntry counts, long safe) {
        long oldest = safe;
        for (TaskEntry task : tasks) {
            for (GlobalWindow window : GlobalWindow.over(counts.measure(), List.of(task))) {
                oldest = Math.min(
                        oldest, Math.min(safe, machine.decidedThrough(FeedId.globals(task.id()))) - window.seconds());
            }
        }
        return oldest;
    }

    /** The newest slide in [floor, through] whose result was decided before a wall time. */
    private static long decidedBefore(Feed results, long floor, long through, long timeMs) {
        if (through <= floor) {
            return floor;
        }
        long slide = floor;
        try {
            // A header stands at the last slide of its run.
            long lastHeader = results.log().nextItem(through - 1);
            for (Span.Item item :
                    results.log().read(floor, lastHeader, HEADER_SCAN_BYTES).items()) {
                if (ResultHeader.decode(item.value()).decidedAtMs() >= timeMs) {
                    break;
                }
                slide = item.slide();
            }
            return Math.min(slide, through);
        } catch (MissingSlidesException noneYetOrUnderRepair) {
            return floor;
        }
    }
}
