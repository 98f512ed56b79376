package io.surety.control.catalog.recovery;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.control.catalog.edits.RevisionEdits;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.operators.keyed.KeyedOperators;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Joins the state in a surviving control log to a later map, which says where the readings are. The marks stay the log's,
 * since the results after those are lost, and all that they were made from must be computed again.
 */
public final class CarriedMap {
    private CarriedMap() {}

    /** The state to draft on. Its own marks of globals and results trail the log by a survey. */
    public static ControlState markingAllDecided(ControlState logged, ToLongFunction<FeedId> decidedThrough) {
        SortedMap<String, Mark> marks = new TreeMap<>(logged.marks());
        for (TaskEntry task : logged.map().tasks()) {
            for (FeedId feed : List.of(FeedId.globals(task.id()), FeedId.results(task.id()))) {
                marks.computeIfPresent(
                        feed.family(), (_, mark) -> mark.advance(Long.MIN_VALUE, decidedThrough.applyAsLong(feed)));
            }
        }
        return logged.withMarks(marks);
    }

    public static Draft draft(
            ControlState logged, ControlState newest, List<String> lost, List<String> losing, long nowMs) {
        ClusterMap map = newest.map();
        boolean missed = map.version() > logged.map().version();
        Draft draft = new Draft(
                missed
                        ? new ControlState(
                                logged.version(),
                                map,
                                newest.clocks(),
                                marks(logged, newest),
                                newest.attendance(),
                                newest.settled(),
                                logged.closed(),
                                newest.webhooks())
                        : logged,
                nowMs);
        draft.skipVersionsThrough(newest.version());
        draft.setUnreachable(lost);
        draft.setLastDecided(lastDecided(draft));
        if (newest.version() > logged.version()) {
            // A partition that has logged a later time takes nothing until its clock is there again.
            newest.clocks().forEach(draft::setClock);
        }
        Mending.labelLostMajorities(draft, losing);
        List<TaskEntry> stranded = new ArrayList<>();
        // The later map may have deleted the revision whose keys an alert has yet to take over, as far as the log
        // knows.
        List<VertexEntry> fed = draft.map().vertices().stream()
                .filter(vertex -> canGoOn(draft, vertex) || vertex.onset() != null)
                .toList();
        for (StreamEntry stream : draft.map().startedStreams()) {
            if (missed) {
                stream.counts().forEach(counts -> keepIfBoundariesAreForgotten(draft, counts, newest));
            }
            stranded.addAll(leaveSpentSlides(draft, stream, newest));
        }
        // The later map has taken its counts away, and the log lacks its last results.
        draft.map().tasks().stream()
                .filter(task -> task.retired() && !RevisionEdits.isDone(draft, task))
                .forEach(stranded::add);
        Graph graph = new Graph(draft.map());
        fed.stream()
                .filter(vertex -> !canGoOn(draft, vertex))
                .forEach(vertex ->
                        stranded.addAll(graph.readersOf(vertex.vertex().asSource())));
        if (!stranded.isEmpty()) {
            FreshStart.restart(
                    draft, stranded, "its latest results were lost with the control nodes, and their input is gone");
        }
        Rewinds.ofAllReaders(draft);
        return draft;
    }

    private static SortedMap<String, Long> lastDecided(Draft draft) {
        SortedMap<String, Long> decided = new TreeMap<>();
        for (TaskEntry task : draft.map().tasks()) {
            Stream.of(FeedId.globals(task.id()), FeedId.results(task.id()))
                    .filter(draft::hasMark)
                    .forEach(feed ->
                            decided.put(feed.family(), draft.markOf(feed).safe()));
        }
        return decided;
    }

    private static boolean canGoOn(Draft draft, VertexEntry vertex) {
        return vertex.start() != null
                && Mending.hasInputs(
                        draft.state(),
                        vertex,
                        draft.markOf(FeedId.vertex(vertex.id(), 0)).safe());
    }

    /** A feed that the log has not heard of begins again. */
    private static SortedMap<String, Mark> marks(ControlState logged, ControlState newest) {
        SortedMap<String, Mark> marks = new TreeMap<>();
        for (StreamEntry stream : newest.map().startedStreams()) {
            marks.put(FeedId.blocks(stream.id(), 0).family(), new Mark(stream.origin(), stream.origin()));
            for (CountsEntry counts : stream.counts()) {
                marks.put(FeedId.counts(counts.id(), 0).family(), new Mark(counts.start() - 1, counts.start()));
            }
            for (TaskEntry task : newest.map().tasksOf(stream.id())) {
                List.of(FeedId.globals(task.id()), FeedId.results(task.id()), FeedId.rows(task.id(), 0))
                        .forEach(feed -> marks.put(feed.family(), new Mark(task.start(), task.start())));
            }
        }
        for (VertexEntry vertex : newest.map().vertices()) {
            if (vertex.start() != null) {
                marks.put(FeedId.vertex(vertex.id(), 0).family(), new Mark(vertex.start(), vertex.start()));
            }
        }
        marks.putAll(logged.marks());
        marks.keySet().retainAll(newest.marks().keySet());
        return marks;
    }

    /** Such counts cannot be computed again, but they were safe. */
    private static void keepIfBoundariesAreForgotten(Draft draft, CountsEntry counts, ControlState newest) {
        FeedId rings = FeedId.counts(counts.id(), 0);
        if (counts.layoutAt(draft.markOf(rings).safe() + 1).isEmpty()) {
            draft.advanceMark(
                    rings,
                    Long.MIN_VALUE,
                    Objects.requireNonNull(newest.markOfPart(rings)).safe());
        }
    }

    /**
     * A floor cannot go back: partitions have dropped those blocks and reused their keys, and the map no longer says who had a
     * deleted parent's. Returns the tasks that would need them.
     */
    private static List<TaskEntry> leaveSpentSlides(Draft draft, StreamEntry stream, ControlState newest) {
        long floor = newest.startedStream(stream.id())
                .map(started -> started.blocks().floor())
                .orElse(Long.MIN_VALUE);
        long spent = stream.partitions().stream()
                .filter(child -> child.parent() != null
                        && stream.partition(child.parent().number()).isEmpty())
                .mapToLong(PartitionEntry::after)
                .max()
                .orElse(Long.MIN_VALUE);
        List<TaskEntry> tasks = draft.map().tasksOf(stream.id());
        boolean needed = draft.markOf(FeedId.blocks(stream.id(), 0)).floor() < floor
                && tasks.stream().anyMatch(task -> !task.retired() && madeThrough(draft, stream, task) < floor);
        for (TaskEntry task : tasks) {
            if (task.plan().keyed() != null) {
                draft.advanceMark(FeedId.results(task.id()), spent, Long.MIN_VALUE);
            }
        }
        draft.advanceMark(FeedId.blocks(stream.id(), 0), floor, Long.MIN_VALUE);
        return needed ? tasks : List.of();
    }

    /** The slide after which a task needs blocks. */
    private static long madeThrough(Draft draft, StreamEntry stream, TaskEntry task) {
        long counted = stream.counts().stream()
                .mapToLong(counts -> draft.markOf(FeedId.counts(counts.id(), 0)).safe())
                .reduce(Long.MAX_VALUE, Math::min);
        if (task.plan().keyed() == null) {
            return counted;
        }
        long rows = draft.markOf(FeedId.rows(task.id(), 0)).safe();
        long decided = draft.markOf(FeedId.results(task.id())).safe();
        return Math.min(counted, Math.min(decided, KeyedOperators.readsAfter(task.plan(), rows)));
    }
}
