package io.surety.control.controller;

import io.surety.api.RecordReport.Incident;
import io.surety.api.RecordReport.NodeEvent;
import io.surety.api.Refusals;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.history.Entry;
import io.surety.control.history.NodeRun;
import io.surety.control.history.NodeState;
import io.surety.control.history.Subject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How the nodes differ from what the record has of them: their events, and their new refusals. */
final class NodeChanges {
    final SortedMap<String, NodeState> changed = new TreeMap<>();
    final List<String> removed = new ArrayList<>();
    final List<NodeEvent> events = new ArrayList<>();

    private final SortedMap<Refusals.Kind, Refusals.Count> refused = new TreeMap<>();
    /** Copies of runs that were too short for the record to see. */
    private final Map<String, NodeRun.Ended> unseen = new TreeMap<>();

    private final Map<String, NodeState> recorded;
    private final ClusterMap map;
    private final long nowMs;

    NodeChanges(Map<String, NodeState> recorded, ClusterMap map, long nowMs) {
        this.recorded = recorded;
        this.map = map;
        this.nowMs = nowMs;
        map.removed().stream().filter(recorded::containsKey).forEach(node -> {
            removed.add(node);
            events.add(new NodeEvent(nowMs, node, "was removed"));
        });
    }

    /** Takes what a neighbour has stored of a node's run. Call it before {@link #noteRun}. */
    void noteCopy(String node, NodeRun.Ended run) {
        NodeState before = stateOf(node);
        if (before != null && run.generation() > before.generation()) {
            unseen.put(node, run);
        }
        if (before != null && before.generation() == run.generation() && !removed.contains(node)) {
            SortedMap<Refusals.Kind, Long> totals = noteRefusals(before.refused(), ofKnownStreams(run.refusals()));
            if (!totals.equals(before.refused())) {
                changed.put(node, new NodeState(run.generation(), before.answering(), before.lastEventAtMs(), totals));
            }
        }
    }

    private @Nullable NodeState stateOf(String node) {
        return changed.getOrDefault(node, recorded.get(node));
    }

    void noteRun(String node, NodeRun run) {
        NodeState before = stateOf(node);
        if (before == null || before.generation() != run.generation()) {
            noteEarlierRuns(before, run.earlier());
            NodeRun.Ended copy = unseen.get(node);
            if (copy != null
                    && copy.generation() < run.generation()
                    && run.earlier().stream().noneMatch(own -> own.generation() == copy.generation())) {
                noteRefusals(Map.of(), ofKnownStreams(copy.refusals()));
            }
            // The node's own clock may be wrong.
            events.add(
                    new NodeEvent(Math.min(run.startedAtMs(), nowMs), node, before == null ? "started" : "restarted"));
            before = new NodeState(run.generation(), before == null || before.answering(), 0, new TreeMap<>());
        }
        SortedMap<Refusals.Kind, Long> totals = noteRefusals(before.refused(), run.refusals());
        long lastEventAtMs = before.lastEventAtMs();
        for (NodeEvent event : run.events()) {
            if (event.atMs() > lastEventAtMs) {
                events.add(event);
                lastEventAtMs = event.atMs();
            }
        }
        NodeState now = new NodeState(run.generation(), before.answering(), lastEventAtMs, totals);
        if (!now.equals(recorded.get(node))) {
            changed.put(node, now);
        }
    }

    /** Takes the rest of the run that the record last saw, and all of those since. An old disk has neither. */
    private void noteEarlierRuns(@Nullable NodeState last, List<NodeRun.Ended> earlier) {
        boolean reached = last == null;
        boolean hasLast = last != null && earlier.stream().anyMatch(run -> run.generation() == last.generation());
        for (NodeRun.Ended run : earlier) {
            // After a crash loop, or on an empty or old disk, only their generations show which runs are new.
            reached |= last != null && !hasLast && run.generation() > last.generation();
            List<Refusals.Count> counts = ofKnownStreams(run.refusals());
            if (reached) {
                noteRefusals(Map.of(), counts);
            } else if (last != null && run.generation() == last.generation()) {
                noteRefusals(last.refused(), counts);
                reached = true;
            }
        }
    }

    /** What was taken for a stream that is long gone has been forgotten. */
    private List<Refusals.Count> ofKnownStreams(List<Refusals.Count> counts) {
        return counts.stream().filter(count -> isKnown(count.kind())).toList();
    }

    private boolean isKnown(Refusals.Kind kind) {
        return kind.streamId() == Refusals.NO_STREAM || nameOf(kind).isPresent();
    }

    /** Returns a run's new totals. The counts may be older than those that were taken. */
    private SortedMap<Refusals.Kind, Long> noteRefusals(Map<Refusals.Kind, Long> taken, List<Refusals.Count> counts) {
        SortedMap<Refusals.Kind, Long> totals = new TreeMap<>(taken);
        totals.keySet().removeIf(kind -> !isKnown(kind));
        for (Refusals.Count count : counts) {
            long counted = taken.getOrDefault(count.kind(), 0L);
            totals.put(count.kind(), Math.max(counted, count.count()));
            if (count.count() > counted) {
                refused.merge(
                        count.kind(),
                        new Refusals.Count(count.kind(), count.count() - counted, count.detail()),
                        (one, other) -> new Refusals.Count(one.kind(), one.count() + other.count(), one.detail()));
            }
        }
        return totals;
    }

    void noteAnswering(String node, boolean answering, long sinceMs) {
        NodeState before = stateOf(node);
        if (before != null && before.answering() != answering) {
            changed.put(node, new NodeState(before.generation(), answering, before.lastEventAtMs(), before.refused()));
            events.add(new NodeEvent(sinceMs, node, answering ? "answers again" : "stopped answering"));
        }
    }

    List<Entry.Addition> refusals() {
        return refused.values().stream().map(this::addition).toList();
    }

    private Optional<String> nameOf(Refusals.Kind kind) {
        long id = kind.streamId();
        return map.stream(id)
                .map(StreamEntry::name)
                .or(() -> Optional.ofNullable(map.history().deletedNames().get(id)));
    }

    private Entry.Addition addition(Refusals.Count count) {
        Optional<String> name = nameOf(count.kind());
        return new Entry.Addition(
                Subject.ofStream(name.orElse(""), count.kind().unit()),
                name.isPresent() ? count.kind().streamId() : Refusals.NO_STREAM,
                new Incident(nowMs, nowMs, count.kind().reason(), count.count(), count.detail()));
    }
}
