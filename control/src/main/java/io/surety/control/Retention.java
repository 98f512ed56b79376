package io.surety.control;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Floors;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.StreamGraph;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.query.plan.Vertex;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;

/**
 * Moves the marks. An input may go only when everything that is computed from it is decided and on two disks, so a
 * delayed task holds its history, however long it takes.
 */
final class Retention {

    private static final int HEADER_SCAN_BYTES = 256 << 10;

    private Retention() {}

    static void advance(Draft draft, Survey survey, ControlMachine machine, Recorder recorder) {
        ClusterMap map = draft.map();
        for (StreamEntry stream : map.startedStreams()) {
            StreamGraph graph = new StreamGraph(map, stream);
            for (Vertex vertex : graph.vertices()) {
                if (vertex.isStored()) {
                    FeedId feed = graph.feedOf(vertex, 0);
                    draft.advanceMark(
                            feed,
                            Long.MIN_VALUE,
                            switch (feed.kind()) {
                                // A partition's own log says which of its blocks are safe.
                                case BLOCKS, SPILLS -> Long.MIN_VALUE;
                                case COUNTS ->
                                    survey.onTwoDisks(
                                            feed,
                                            map.counts(feed.owner())
                                                    .orElseThrow()
                                                    .ranges()
                                                    .size());
                                case ROWS -> survey.onTwoDisks(feed, stream.partitions());
                                case GLOBALS, RESULTS -> machine.decidedThrough(feed);
                            });
                }
            }
            map.tasksOf(stream.id()).forEach(task -> expireResults(draft, machine, task, recorder.needsAfter(task)));
            Floors.advance(draft, graph, blocksKeptAfter(draft, survey, stream));
        }
    }

    /** For telling duplicates, and for a child that has yet to import them from its parent. */
    private static long blocksKeptAfter(Draft draft, Survey survey, StreamEntry stream) {
        long kept = stream.timetable().forgottenThrough(draft.clockMs(stream));
        for (PartitionEntry partition : stream.partitions()) {
            if (partition.parent() != null
                    && draft.markOf(FeedId.blocks(stream.id(), 0)).floor() < partition.after()) {
                long imported = survey.onTwoDisks(FeedId.blocks(stream.id(), partition.number()));
                kept = imported >= partition.after()
                        ? kept
                        : Math.min(kept, Math.max(imported, stream.originOf(partition)));
            }
        }
        return kept;
    }

    private static void expireResults(Draft draft, ControlMachine machine, TaskEntry task, long counted) {
        FeedId results = FeedId.results(task.id());
        long decided = machine.decidedThrough(results);
        long expired = expiredThrough(
                task,
                machine.feed(results).log(),
                new Mark(draft.markOf(results).floor(), decided),
                draft.clusterTimeMs());
        draft.advanceMark(results, Math.min(expired, counted), decided);
    }

    /** The newest slide whose result is no longer retained, given the floor so far and the slide that is decided. */
    static long expiredThrough(TaskEntry task, SlideLog headers, Mark results, long nowMs) {
        long retainMs = task.definition().retainMs();
        long expired = task.resultThrough(results.safe()) - Math.ceilDiv(retainMs, 1000) - 1;
        // Results that are made late, after an outage or in a backfill, would otherwise go at once.
        return decidedBefore(headers, results.floor(), expired, nowMs - retainMs);
    }

    /** The newest slide in [floor, through] whose result was decided before a wall time. */
    private static long decidedBefore(SlideLog headers, long floor, long through, long timeMs) {
        if (through <= floor) {
            return floor;
        }
        long slide = floor;
        try {
            // A header stands at the last slide of its run.
            long lastHeader = headers.nextItem(through - 1);
            for (Span.Item item :
                    headers.read(floor, lastHeader, HEADER_SCAN_BYTES).items()) {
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
