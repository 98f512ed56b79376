package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A consensus group that belongs to no stream: the kept messages, or a share of the MQTT sessions. It is placed when it
 * is first needed, and never deleted.
 *
 * @param name that of the group, and of its {@link Part}
 * @param version the control state's version that created it
 * @param era rises whenever a group of sessions may have gone back to an earlier state
 * @param cleanStarts those that a group of sessions may not have taken yet
 */
public record SideGroup(
        String name,
        long version,
        Placement placement,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long era,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<CleanStart> cleanStarts) {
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
                    .mapToObj(index ->
                            new SideGroup(SESSIONS + index, draft.version(), placements.get(index), 0, List.of()))
                    .toList());
            draft.record("placed the MQTT sessions", "a mapping has time: arrival");
        }
    }

    /** An era goes on from the clock, since the map may have gone back too. */
    public static void noteSessionsWentBack(Draft draft, Predicate<String> byName) {
        draft.putSessions(draft.map().sessions().stream()
                .map(group -> byName.test(group.name)
                        ? new SideGroup(
                                group.name,
                                group.version,
                                group.placement,
                                Math.max(group.era + 1, draft.clusterTimeMs()),
                                group.cleanStarts)
                        : group)
                .toList());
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
        return new SideGroup(name, version, newPlacement, era, cleanStarts);
    }

    SideGroup holding(List<CleanStart> starts) {
        return new SideGroup(name, version, placement, era, starts);
    }
}
