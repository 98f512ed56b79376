package io.surety.control.catalog;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A consensus group that belongs to no stream: the kept messages, or a share of the MQTT sessions. It is placed when it
 * is first needed, and never deleted.
 *
 * @param name that of the group, and of its {@link Part}
 * @param version the control state's version that created it
 */
public record SideGroup(String name, long version, Placement placement) {
    /** Groups take the milliseconds in turn, so with more of them a key could take too few messages a second. */
    private static final int MAX_SESSION_GROUPS = 16;

    private static final String SESSIONS = "sessions-";

    /** Their number never changes, since it decides each client's group and each group's milliseconds. */
    public static void createSessions(Draft draft) {
        ClusterMap map = draft.map();
        if (map.sessions().isEmpty()) {
            List<Placement> placements = Placer.spread(
                    draft,
                    Part.Kind.CONTROL,
                    Math.min(MAX_SESSION_GROUPS, map.nodes().size()));
            draft.putSessions(IntStream.range(0, placements.size())
                    .mapToObj(index -> new SideGroup(SESSIONS + index, draft.version(), placements.get(index)))
                    .toList());
            draft.record("placed the MQTT sessions", "a mapping has time: arrival");
        }
    }

    public boolean keepsMessages() {
        return name.equals(KeptEntry.NAME);
    }

    public String title() {
        return keepsMessages()
                ? "the kept messages"
                : "group " + name.substring(SESSIONS.length()) + " of the MQTT sessions";
    }

    SideGroup with(Placement newPlacement) {
        return new SideGroup(name, version, newPlacement);
    }
}
