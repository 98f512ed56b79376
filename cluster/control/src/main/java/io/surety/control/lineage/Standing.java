package io.surety.control.lineage;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Resumption;
import io.surety.control.catalog.Token;
import java.util.List;

/** What a data directory is to the history of a current map. */
enum Standing {
    /** The one that its node last ran on. */
    CURRENT,
    /** The same, and it has seen states that were given up, none of which gave it other groups. */
    SAW_MORE,
    /** Its node has since run on another, which had all that this one has. */
    OLDER,
    /** It has taken part in what the map's history lacks. Its node has had no other, so it may be the only copy. */
    AHEAD,
    /** Both: it is of a history that this one has replaced. */
    GIVEN_UP,
    /** Its node was added in such a history. */
    STRANGER;

    static Standing of(Lineage directory, String node, ClusterMap map) {
        if (map.node(node).isEmpty()) {
            return directory.hasJoined() ? STRANGER : CURRENT;
        }
        Token listed = map.tokenOf(node);
        Token last = directory.lastConfirmed();
        Lineage.Seen seen = directory.seen();
        boolean joinedElsewhere = listed.number() <= last.number() && !listed.equals(last);
        boolean sawMore = joinedElsewhere || Resumption.lacks(map, seen.resumption(), seen.version());
        if (!directory.includes(listed)) {
            return sawMore ? GIVEN_UP : OLDER;
        }
        if (!sawMore) {
            return CURRENT;
        }
        // Copies of running nodes are never of one moment, so a later one is let in where that can do no harm.
        boolean ofTheSameRun = !joinedElsewhere
                && directory.includes(map.enrolmentOf(node).latest())
                && !Resumption.isForeign(seen.resumption(), map);
        return Resumption.following(seen.resumption(), map)
                        .filter(parting -> parting.byRemoval()
                                ? seen.mapVersion() <= parting.afterVersion() || keepsItsLogs(seen, node, map)
                                : ofTheSameRun && hasTheSameGroups(seen, node, map, parting))
                        .isPresent()
                ? SAW_MORE
                : AHEAD;
    }

    /** A partition that was made after the parting may have a namesake in the other history. */
    private static boolean hasTheSameGroups(Lineage.Seen seen, String node, ClusterMap map, Resumption parting) {
        if (seen.mapVersion() <= parting.afterVersion()) {
            return true;
        }
        return seen.groups().equals(map.groupsOn(node))
                && seen.controllers().containsKey(node) == map.control().hosts().contains(node)
                && map.streams().stream()
                        .flatMap(stream -> stream.partitions().stream())
                        .noneMatch(partition -> partition.version() > parting.afterVersion()
                                && partition.placement().hosts().contains(node));
    }

    /** A node that joins deletes the logs that the map does not give it. */
    private static boolean keepsItsLogs(Lineage.Seen seen, String node, ClusterMap map) {
        List<String> given = map.groupsOn(node);
        return seen.groups().stream()
                .filter(group -> !given.contains(group))
                .noneMatch(group -> map.streams().stream().anyMatch(stream -> stream.hasGroupsLike(group)));
    }
}
