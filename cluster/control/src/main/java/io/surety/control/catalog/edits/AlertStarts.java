package io.surety.control.catalog.edits;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.control.catalog.VertexEntry.Onset;
import io.surety.dataflow.feed.FeedId;
import io.surety.query.graph.AlertRule;
import java.util.List;
import java.util.Optional;

/** Fixes each alert's {@link Onset}: its task's first result, or its revision's. See journal/decisions/alerts.md. */
final class AlertStarts {
    private AlertStarts() {}

    /** Called whenever a task may have started, been given to a revision, or gone. */
    static void settle(Draft draft) {
        for (VertexEntry vertex : draft.map().vertices()) {
            AlertRule rule = vertex.alert();
            if (rule != null && vertex.start() != null && vertex.onset() == null) {
                onsetOf(draft.map(), vertex, rule, vertex.start())
                        .ifPresent(onset -> draft.put(vertex.withOnset(onset)));
            }
        }
    }

    /** Whether a later revision has yet to make its own state of this one's, and make that safe. */
    static boolean isAwaited(Draft draft, TaskEntry revision) {
        ClusterMap map = draft.map();
        return vertexOf(map, revision).stream()
                .anyMatch(earlier -> map.vertices().stream()
                        .filter(later -> later.onset() != null && later.id() != earlier.id())
                        .flatMap(later ->
                                later
                                        .stateNeededAt(draft.markOf(FeedId.vertex(later.id(), 0))
                                                .safe())
                                        .stream())
                        .anyMatch(need -> need.vertexId() == earlier.id()));
    }

    private static Optional<Onset> onsetOf(ClusterMap map, VertexEntry vertex, AlertRule rule, long start) {
        List<TaskEntry> all = new Graph(map).revisionsOf(rule.task()).toList();
        int place =
                all.stream().map(revision -> vertexOf(map, revision)).toList().indexOf(Optional.of(vertex));
        if (place < 0) {
            // Its revision has gone, but some reader's steps run beside its stream, which must go on closing.
            return Optional.of(new Onset(start, null));
        }
        TaskEntry owner = all.get(place);
        if (owner.first() == null || owner.warmsUp()) {
            return Optional.empty();
        }
        long after = Math.max(start, Math.max(owner.start(), owner.shownAfter()));
        VertexEntry earlier =
                place == 0 ? null : vertexOf(map, all.get(place - 1)).orElse(null);
        if (earlier == null || earlier.onset() == null) {
            return Optional.of(new Onset(after, null));
        }
        // One that was replaced before its first result passes on what it was to take over.
        boolean hasResults = owner.resultThrough(after) > earlier.onset().after();
        return Optional.of(new Onset(
                after, hasResults ? Long.valueOf(earlier.id()) : earlier.onset().earlierId()));
    }

    private static Optional<VertexEntry> vertexOf(ClusterMap map, TaskEntry revision) {
        return new Graph(map)
                .verticesOf(revision).stream()
                        .filter(vertex -> vertex.alert() != null)
                        .findFirst();
    }
}
