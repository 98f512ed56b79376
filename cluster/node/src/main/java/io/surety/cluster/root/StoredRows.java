package io.surety.cluster.root;

import io.surety.control.ControlMachine;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Doubts;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.operators.rows.ProjectionCheck;
import io.surety.protocol.StreamSchema;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Partial;
import io.surety.query.graph.Source;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.Measure;
import io.surety.query.plan.WindowAggregation;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Wrong rows that 0.3.0 has passed to a task's readers stay in their logs, so the windows that hold them get a gap, or a doubt if nothing shows a fault. */
final class StoredRows {
    private StoredRows() {}

    /** Takes a task that 0.3.0 ran, before any further result is decided. */
    static void markIfSuspect(Draft draft, ControlMachine machine, TaskEntry task) {
        if (task.plan().fault() != null
                || ProjectionCheck.wasWronglySkipped(task.plan())
                || sharedAnIndex(draft.map(), task)) {
            mark(draft, machine, task.id(), Long.MAX_VALUE);
        }
        StreamEntry stream = draft.map().stream(task.streamId()).orElseThrow();
        boolean summed = stream.start() != null && hasPartialSums(draft.map(), stream);
        if (summed) {
            Doubts.noteMiscounted(draft, stream.id(), stream.origin(), StreamSchema.slideOf(draft.clockMs(stream)));
        }
        // The task whose index it shared may have been deleted since.
        if (summed || indexedBy(task).findAny().isPresent()) {
            Stream.concat(Stream.of(task), new Graph(draft.map()).readersOf(Source.task(task.name())).stream())
                    .filter(made -> made.first() != null)
                    .forEach(made -> Doubts.noteMiscounted(
                            draft, made.id(), made.start(), machine.decidedThrough(FeedId.globals(made.id()))));
        }
    }

    /** It let a sum wrap in a large batch, and such a row looks like any other. */
    private static boolean hasPartialSums(ClusterMap map, StreamEntry stream) {
        return Optional.ofNullable(stream.definition().derivation())
                .flatMap(derivation -> map.vertex(derivation.vertex()))
                .filter(entry -> entry.vertex().spec() instanceof OperatorSpec.Combine combine
                        && combine.partials().stream().anyMatch(partial -> partial.fold() == Partial.Fold.SUM))
                .isPresent();
    }

    /** Marks a task's decided results up to a slide, and those that counted them. Later readers inherit a gap from the marks. */
    static void mark(Draft draft, ControlMachine machine, long taskId, long limit) {
        TaskEntry task = draft.map().task(taskId).orElseThrow();
        if (task.first() == null) {
            return;
        }
        long through = task.resultThrough(
                Math.max(task.start(), Math.min(limit, machine.decidedThrough(FeedId.globals(taskId)))));
        if (through <= Objects.requireNonNullElse(task.suspectThrough(), task.start())) {
            return;
        }
        draft.put(task.withSuspectThrough(through));
        Graph graph = new Graph(draft.map());
        for (StreamEntry stream : graph.map().startedStreams()) {
            if (graph.upstreamOf(Source.stream(stream.name())).contains(Source.task(task.name()))) {
                SortedMap<Long, Long> decided = new TreeMap<>();
                graph.map()
                        .tasksOf(stream.id())
                        .forEach(reader ->
                                decided.put(reader.id(), machine.decidedThrough(FeedId.results(reader.id()))));
                Backups.add(draft, new Backups.Gap(stream.id(), task.start(), through, decided, stream.origin()));
            }
        }
        for (TaskEntry reader : graph.map().tasks()) {
            if (graph.tasksRead(reader).stream().anyMatch(read -> read.id() == taskId)) {
                mark(draft, machine, reader.id(), through + GlobalWindow.longestSeconds(reader.plan()) - 1);
            }
        }
    }

    /** It named value indexes by how their measures print. */
    private static boolean sharedAnIndex(ClusterMap map, TaskEntry task) {
        List<Measure> all = map.tasksOf(task.streamId()).stream()
                .flatMap(StoredRows::indexedBy)
                .toList();
        return indexedBy(task)
                .anyMatch(own -> all.stream()
                        .anyMatch(
                                other -> !other.equals(own) && other.toString().equals(own.toString())));
    }

    private static Stream<Measure> indexedBy(TaskEntry task) {
        KeyedPlan keyed = task.plan().keyed();
        return keyed == null
                ? Stream.empty()
                : keyed.windows().stream()
                        .filter(WindowAggregation::indexesByText)
                        .flatMap(WindowAggregation::indexedMeasures);
    }
}
