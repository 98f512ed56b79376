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

    void noteRun(String node, NodeRun run) {
        NodeState before = recorded.get(node);
        if (before == null || before.generation() != run.generation()) {
            noteEarlierRuns(before, run.earlier());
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
            // What was taken for a stream that is long gone has been forgotten.
            List<Refusals.Count> counts = run.refusals().stream()
                    .filter(count -> count.kind().streamId() == Refusals.NO_STREAM
                            || nameOf(count).isPresent())
                    .toList();
            if (reached) {
                noteRefusals(Map.of(), counts);
            } else if (last != null && run.generation() == last.generation()) {
                noteRefusals(last.refused(), counts);
                reached = true;
            }
        }
    }

    /** Returns a run's new totals. */
    private SortedMap<Refusals.Kind, Long> noteRefusals(Map<Refusals.Kind, Long> taken, List<Refusals.Count> counts) {
        SortedMap<Refusals.Kind, Long> totals = new TreeMap<>();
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
        NodeState before = changed.getOrDefault(node, recorded.get(node));
        if (before != null && before.answering() != answering) {
            changed.put(node, new NodeState(before.generation(), answering, before.lastEventAtMs(), before.refused()));
            events.add(new NodeEvent(sinceMs, node, answering ? "answers again" : "stopped answering"));
        }
    }

    List<Entry.Addition> refusals() {
        return refused.values().stream().map(this::addition).toList();
    }

    private Optional<String> nameOf(Refusals.Count count) {
        long id = count.kind().streamId();
        return map.stream(id)
                .map(StreamEntry::name)
                .or(() -> Optional.ofNullable(map.history().deletedNames().get(id)));
    }

    private Entry.Addition addition(Refusals.Count count) {
        Optional<String> name = nameOf(count);
        return new Entry.Addition(
                Subject.ofStream(name.orElse(""), count.kind().unit()),
                name.isPresent() ? count.kind().streamId() : Refusals.NO_STREAM,
                new Incident(nowMs, nowMs, count.kind().reason(), count.count(), count.detail()));
    }
}
