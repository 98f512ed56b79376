package io.surety.cluster.root;

import io.surety.control.ControlMachine;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.operators.rows.ProjectionCheck;
import io.surety.query.graph.Source;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.Measure;
import io.surety.query.plan.WindowAggregation;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Wrong rows that 0.3.0 has passed to a task's readers stay in their logs, so the windows that hold them get a gap. */
final class StoredRows {
    private StoredRows() {}

    /** Takes a task that 0.3.0 ran, before any further result is decided. */
    static void labelReadersIfSuspect(Draft draft, ControlMachine machine, TaskEntry task) {
        ClusterMap map = draft.map();
        if (task.first() == null || !(ProjectionCheck.wasWronglySkipped(task.plan()) || sharedAnIndex(map, task))) {
            return;
        }
        long through = machine.decidedThrough(FeedId.globals(task.id()));
        for (StreamEntry stream : map.startedStreams()) {
            if (through >= task.first()
                    && new Graph(map).upstreamOf(Source.stream(stream.name())).contains(Source.task(task.name()))) {
                SortedMap<Long, Long> decided = new TreeMap<>();
                map.tasksOf(stream.id())
                        .forEach(reader ->
                                decided.put(reader.id(), machine.decidedThrough(FeedId.results(reader.id()))));
                Backups.add(
                        draft,
                        new Backups.Gap(stream.id(), task.start(), through, decided, stream.origin(), null, null));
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
