package io.surety.control.catalog.edits;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.protocol.StreamSchema;
import io.surety.query.graph.Source;
import io.surety.query.manifest.Contract;
import io.surety.query.manifest.Durations;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.ResultShape;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Holds every revision that may still give results against all that it may still read. A manifest has only the newest of
 * each task, so its own checks cannot.
 */
final class Readers {
    /** What one revision relies on, of a task's revision or a stream. */
    private record Need(long readerId, long inputId, String what) {}

    private final Draft draft;
    private final ClusterMap before;
    private final Graph graph;

    private Readers(Draft draft, ClusterMap before, ClusterMap map) {
        this.draft = draft;
        this.before = before;
        this.graph = new Graph(map);
    }

    /** Refuses a draft in which a reader would meet rows that it was not planned for. */
    static void requireShapes(Draft draft, ClusterMap before) {
        requireNoNew(
                new Readers(draft, before, draft.map()).unlikeShapes(),
                () -> new Readers(draft, before, before).unlikeShapes());
    }

    /** Refuses a draft in which a revision would break its contract. Called once its tasks have started and settled. */
    static void requireContracts(Draft draft, ClusterMap before) {
        requireNoNew(
                new Readers(draft, before, draft.map()).brokenContracts(),
                () -> new Readers(draft, before, before).brokenContracts());
    }

    /** What an earlier release let through must not block every later change. */
    private static void requireNoNew(SequencedMap<Need, String> unmet, Supplier<Map<Need, String>> already) {
        if (!unmet.isEmpty()) {
            unmet.keySet().removeAll(already.get().keySet());
        }
        if (!unmet.isEmpty()) {
            throw CatalogEdits.conflict(unmet.firstEntry().getValue());
        }
    }

    private SequencedMap<Need, String> unlikeShapes() {
        SequencedMap<Need, String> unmet = new LinkedHashMap<>();
        for (TaskEntry reader : working()) {
            boolean runs = before.task(reader.id()).isPresent();
            for (VertexEntry vertex : ownVerticesOf(reader)) {
                Source from = vertex.vertex().inputs().getFirst().from();
                // A running query reads only seconds that were closed when it began.
                if (from.kind() != Source.Kind.TASK || Upstream.isInner(from.name()) || (runs && reader.oneOff())) {
                    continue;
                }
                TaskEntry planned =
                        (runs ? before : graph.map()).task(from.name()).orElseThrow();
                graph.revisionsOf(from.name())
                        .filter(input -> mayYetRead(vertex, input))
                        .filter(input -> !ResultShape.readAlike(planned.plan(), input.plan()))
                        .forEach(input ->
                                unmet.put(new Need(reader.id(), input.id(), "shape"), unlike(reader, planned, input)));
            }
        }
        return unmet;
    }

    /** A vertex that has yet to start will begin past the ended revisions that it cannot read. */
    private boolean mayYetRead(VertexEntry vertex, TaskEntry input) {
        FeedId output = FeedId.vertex(vertex.id(), 0);
        return input.bounds().last() == null
                || (vertex.start() != null
                        && draft.hasMark(output)
                        && input.resultThrough(input.bounds().end())
                                > draft.markOf(output).safe());
    }

    private static String unlike(TaskEntry reader, TaskEntry one, TaskEntry other) {
        return (reader.oneOff() ? "a one-off query" : "task " + reader.name()) + " cannot read both revisions "
                + Math.min(one.revision(), other.revision()) + " and " + Math.max(one.revision(), other.revision())
                + " of task " + one.name() + ": they differ in which columns repeat another, or in which keys may be"
                + " null or partition the rows. Add the reader once the revision has taken over, or add the new SQL"
                + " under a new name";
    }

    private SequencedMap<Need, String> brokenContracts() {
        SequencedMap<Need, String> unmet = new LinkedHashMap<>();
        InexactHistory inexact = new InexactHistory(graph.map());
        for (TaskEntry reader : working()) {
            if (reader.oneOff() || !mayGiveResults(reader)) {
                continue;
            }
            Contract own = reader.definition().contract();
            String broken =
                    "revision " + reader.revision() + " of task " + reader.name() + " would break its contract: ";
            String advice = ". Make this change once the revisions have taken over";
            if (!own.inherits() && inexact.readThrough(reader) > exactAfter(reader)) {
                unmet.put(
                        new Need(reader.id(), 0, "quality"),
                        broken + "it would read results that may be approximate, and has no `fallback: {inherit: true}`"
                                + advice);
            }
            for (TaskEntry input : usersReadBy(reader)) {
                long ceilingMs = input.definition().contract().ceilingMs();
                if (mayGiveResults(input) && ceilingMs > own.ceilingMs()) {
                    unmet.put(
                            new Need(reader.id(), input.id(), "ceiling"),
                            broken + "it would wait for revision " + input.revision() + " of task " + input.name()
                                    + ", whose ceiling is " + Durations.format(ceilingMs) + advice);
                }
            }
            for (StreamEntry stream : streamsReadBy(reader)) {
                if (own.ceilingMs() <= stream.schema().latenessMs()
                        && (stream.id() != reader.streamId()
                                || reader.definition().lackToAnswerEarly(stream.definition()) != null)) {
                    unmet.put(
                            new Need(reader.id(), stream.id(), "lateness"),
                            broken + "it could not answer before the seconds of " + stream.name() + " close" + advice);
                }
            }
        }
        return unmet;
    }

    /** The slide past which a revision that does not inherit has promised results that are still to be made. */
    private long exactAfter(TaskEntry reader) {
        long after = Math.max(nowOf(reader), reader.first() == null ? Long.MIN_VALUE : reader.start());
        for (TaskEntry.EarlierContract earlier : reader.earlierContracts()) {
            after = earlier.contract().inherits() ? Math.max(after, earlier.through()) : after;
        }
        return after;
    }

    private boolean mayGiveResults(TaskEntry task) {
        return task.bounds().last() == null || task.resultThrough(task.bounds().end()) > nowOf(task);
    }

    /** The last slide that a change of contract leaves as it was. A manual clock has no ceilings and nothing approximate. */
    private long nowOf(TaskEntry task) {
        StreamEntry stream = graph.map().stream(task.streamId()).orElseThrow();
        return stream.definition().wallClock() ? StreamSchema.slideOf(draft.clusterTimeMs()) : Long.MAX_VALUE - 1;
    }

    private List<TaskEntry> working() {
        return graph.map().tasks().stream()
                .filter(task -> !Upstream.isInner(task.name()) && !task.retired())
                .toList();
    }

    /** A revision, and its inner tasks. */
    private List<TaskEntry> partsOf(TaskEntry reader) {
        List<TaskEntry> parts = new ArrayList<>();
        Set<Long> seen = new HashSet<>();
        for (Deque<TaskEntry> left = new ArrayDeque<>(List.of(reader)); !left.isEmpty(); ) {
            TaskEntry next = left.remove();
            parts.add(next);
            graph.tasksRead(next).stream()
                    .filter(input -> Upstream.isInner(input.name()) && seen.add(input.id()))
                    .forEach(left::add);
        }
        return parts;
    }

    private List<VertexEntry> ownVerticesOf(TaskEntry reader) {
        return partsOf(reader).stream()
                .flatMap(part -> graph.verticesOf(part).stream())
                .toList();
    }

    private List<TaskEntry> usersReadBy(TaskEntry reader) {
        return partsOf(reader).stream()
                .flatMap(part -> graph.tasksRead(part).stream())
                .filter(input -> !Upstream.isInner(input.name()))
                .toList();
    }

    private List<StreamEntry> streamsReadBy(TaskEntry reader) {
        return partsOf(reader).stream()
                .flatMap(part -> graph.streamsRead(part).stream())
                .filter(stream -> !stream.derived())
                .toList();
    }
}
