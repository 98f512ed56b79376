package io.surety.control.catalog;

import io.surety.api.Redundancy;
import io.surety.dataflow.feed.FeedId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Something that is placed as a whole: a partition, a value range, the control group or a {@link SideGroup}.
 *
 * @param name that of its first feed, or {@link #CONTROL}
 * @param group its consensus group, if it has one
 * @param title how decisions refer to it
 * @param started whether its replicas exist yet
 */
public record Part(Kind kind, String name, @Nullable String group, String title, Placement placement, boolean started) {
    public static final String CONTROL = "control";

    /** Partitions and the control group run consensus. The owners of a range have no leader. */
    public enum Kind {
        /** The control group, and the side groups. None is moved for balance. */
        CONTROL,
        PARTITION,
        RANGE;

        public int copies(Redundancy redundancy) {
            return this == RANGE ? Redundancy.OWNERS : redundancy.voters();
        }
    }

    public static List<Part> allOf(ClusterMap map) {
        List<Part> parts = new ArrayList<>();
        Function<Part, Placement> note = part -> {
            parts.add(part);
            return part.placement;
        };
        parts.add(control(map));
        map.sideGroups().forEach(group -> parts.add(side(group)));
        map.streams().forEach(stream -> placed(stream, note));
        return parts;
    }

    public static boolean anyMoving(ClusterMap map) {
        return allOf(map).stream().anyMatch(part -> part.placement.move() != null);
    }

    /** Gives each part the placement that a function returns for it. */
    public static void placeAll(Draft draft, Function<Part, Placement> place) {
        ClusterMap map = draft.map();
        draft.placeControl(place.apply(control(map)));
        if (map.kept() != null) {
            draft.put(new KeptEntry(
                    map.kept().version(), place.apply(side(map.kept().group()))));
        }
        draft.putSessions(map.sessions().stream()
                .map(group -> group.with(place.apply(side(group))))
                .toList());
        map.streams().forEach(stream -> draft.put(placed(stream, place)));
    }

    /** How many replicas it should have. */
    public int wantedCopies(Redundancy redundancy) {
        return kind.copies(redundancy);
    }

    /** How many copies it needs to run. A value range goes on with a single owner. */
    public int quorum() {
        return kind == Kind.RANGE
                ? 1
                : Redundancy.majorityOf(placement.replicas().size());
    }

    /** No copy is given up unless so many are left, since fewer may all lack something that was saved. */
    public int fewestCopies(Redundancy redundancy) {
        return kind == Kind.RANGE ? Redundancy.OWNERS - redundancy.survive() : quorum();
    }

    /** Whether these of its hosts make so many copies. One in transit may have nothing yet, so it is never enough alone. */
    public boolean hasCopiesOn(List<String> hosts, int copies) {
        return hosts.size() >= copies && hosts.stream().anyMatch(placement.replicas()::contains);
    }

    /** Whether only some of its replicas need run operators. */
    public boolean hasRoles() {
        return kind == Kind.PARTITION || name.equals(CONTROL);
    }

    public Part with(Placement newPlacement) {
        return new Part(kind, name, group, title, newPlacement, started);
    }

    private static Part control(ClusterMap map) {
        return new Part(Kind.CONTROL, CONTROL, CONTROL, "the control group", map.control(), true);
    }

    private static Part side(SideGroup group) {
        return new Part(Kind.CONTROL, group.name(), group.name(), group.title(), group.placement(), true);
    }

    private static StreamEntry placed(StreamEntry stream, Function<Part, Placement> place) {
        List<PartitionEntry> partitions = new ArrayList<>();
        for (PartitionEntry partition : stream.partitions()) {
            partitions.add(partition.withPlacement(place.apply(new Part(
                    Kind.PARTITION,
                    FeedId.blocks(stream.id(), partition.number()).toString(),
                    stream.groupOf(partition.number()),
                    "partition " + partition.number() + " of " + stream.name(),
                    partition.placement(),
                    stream.start() != null))));
        }
        List<CountsEntry> allCounts = new ArrayList<>();
        for (CountsEntry counts : stream.counts()) {
            List<CountsEntry.Range> ranges = new ArrayList<>();
            for (CountsEntry.Range range : counts.ranges()) {
                Part part = new Part(
                        Kind.RANGE,
                        FeedId.counts(counts.id(), ranges.size()).toString(),
                        null,
                        "value range " + ranges.size() + " of " + stream.name(),
                        range.placement(),
                        true);
                ranges.add(new CountsEntry.Range(range.values(), place.apply(part), range.version()));
            }
            allCounts.add(counts.withRanges(ranges));
        }
        return stream.withLayout(partitions, allCounts);
    }
}
