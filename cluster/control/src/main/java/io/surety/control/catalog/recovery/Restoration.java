package io.surety.control.catalog.recovery;

import io.surety.control.catalog.Backups;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Doubts;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.NodeSize;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskStop;
import io.surety.control.catalog.placement.Capacity;
import io.surety.control.catalog.placement.Placer;
import io.surety.mesh.Identity;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The first control state of a cluster that is formed from a backup. */
public final class Restoration {
    private Restoration() {}

    /**
     * Keeps the streams, tasks, clocks and marks, and places every part afresh. All that concerns the old nodes is left
     * behind, as are the issued tokens, which may have been revoked since.
     * Refuses nodes that cannot hold so many parts.
     *
     * @param gaps those that this restore makes
     */
    public static ControlState of(
            ControlState saved, Identity cluster, Map<String, NodeSize> sizes, List<Backups.Gap> gaps, long nowMs) {
        ClusterMap empty = ControlState.founding(cluster).map();
        Draft draft = new Draft(saved.with(empty), nowMs);

        ClusterMap old = saved.map();
        draft.skipIdsThrough(old.lastId());
        old.streams().forEach(draft::put);
        old.tasks().forEach(draft::put);
        old.vertices().forEach(draft::put);
        TaskStop.carryLasting(old, draft);
        saved.webhooks().forEach(webhook -> draft.put(webhook.restored()));
        if (old.kept() != null) {
            draft.put(old.kept());
        }
        draft.put(new Backups(
                Stream.concat(old.backups().gaps().stream(), gaps.stream()).toList(),
                old.backups().doubts()));
        for (StreamEntry stream : Doubts.sourcesIn(old)) {
            Doubts.noteRestored(
                    draft,
                    stream,
                    gaps.stream()
                            .filter(gap -> gap.streamId() == stream.id())
                            .map(Backups.Gap::from)
                            .findFirst()
                            .orElseGet(() -> draft.dueThrough(stream)));
        }
        draft.interruptLoads();
        draft.setSizes(sizes);
        Capacity.requireRoomForAll(draft);
        placeAfresh(draft);
        draft.record("restored a backup", "requested");
        return draft.state();
    }

    private static void placeAfresh(Draft draft) {
        Map<Part.Kind, Iterator<Placement>> places = new EnumMap<>(Part.Kind.class);
        Part.allOf(draft.map()).stream()
                .collect(Collectors.groupingBy(Part::kind))
                .forEach((kind, parts) -> places.put(
                        kind, Placer.spread(draft, kind, parts.size()).iterator()));
        Part.placeAll(
                draft,
                part -> part.name().equals(Part.CONTROL)
                        ? part.placement()
                        : Objects.requireNonNull(places.get(part.kind())).next());
    }
}
