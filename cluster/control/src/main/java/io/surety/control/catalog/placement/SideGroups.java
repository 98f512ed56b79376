package io.surety.control.catalog.placement;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.KeptEntry;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.SideGroup;
import java.util.List;
import java.util.stream.IntStream;

/** Places the groups that belong to no stream, when they are first needed. */
public final class SideGroups {
    /** Groups take the milliseconds in turn, so with more of them a key could take too few messages a second. */
    private static final int MAX_SESSION_GROUPS = 16;

    private SideGroups() {}

    public static void placeKept(Draft draft) {
        if (draft.map().kept() == null) {
            draft.put(new KeptEntry(
                    draft.version(), Placer.spread(draft, Part.Kind.CONTROL, 1).getFirst()));
            draft.record("placed the kept messages", "a message was refused");
        }
    }

    /** Their number never changes, since it decides each client's group and each group's milliseconds. */
    public static void placeSessions(Draft draft) {
        ClusterMap map = draft.map();
        if (map.sessions().isEmpty()) {
            List<Placement> placements = Placer.spread(
                    draft,
                    Part.Kind.CONTROL,
                    Math.min(MAX_SESSION_GROUPS, map.nodes().size()));
            draft.putSessions(IntStream.range(0, placements.size())
                    .mapToObj(
                            index -> new SideGroup(SideGroup.SESSIONS + index, draft.version(), placements.get(index)))
                    .toList());
            if (!map.backups().gaps().isEmpty()) {
                // A backup has the readings of messages that were in flight, and not their sessions.
                SideGroup.note(draft, SideGroup.Setback.LOSS, _ -> true);
            }
            draft.record("placed the MQTT sessions", "a mapping has time: arrival");
        }
    }
}
