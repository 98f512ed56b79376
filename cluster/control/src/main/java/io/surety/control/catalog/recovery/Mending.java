package io.surety.control.catalog.recovery;

import io.surety.control.catalog.Backups;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Doubts;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.SideGroup;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.control.catalog.edits.WebhookEdits;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.query.graph.Source;
import io.surety.query.manifest.StreamDefinition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a cluster goes on without slides that only removed nodes had, as changes to a {@link Draft}. */
public final class Mending {
    private static final String GONE = "some of its work was lost with a node, and the input of that is gone";

    private Mending() {}

    /**
     * Whether some copy of a feed should have more than the best has. The state must be from before the copies were asked, since
     * they may have moved on.
     */
    public static boolean lacksSlides(ControlState state, FeedId feed, long held, Map<Long, Long> decidedClosed) {
        return lostThrough(state, feed, held, decidedClosed) > held;
    }

    /** The last of those slides. It is no later than {@code held} if there are none. */
    private static long lostThrough(ControlState state, FeedId feed, long held, Map<Long, Long> decidedClosed) {
        ClusterMap map = state.map();
        Mark mark = state.markOfPart(feed);
        StreamEntry stream = map.streamOf(feed).orElse(null);
        if (mark == null || stream == null || held >= map.backups().waivedThrough(stream.id())) {
            return held;
        }
        if (feed.kind() != FeedId.Kind.BLOCKS) {
            return held >= mark.floor() ? mark.safe() : held;
        }
        PartitionEntry partition = map.partitionOf(feed).orElseThrow();
        if (cannotBeDerived(state, stream, held)) {
            // One that was split needs nothing past its fence.
            return partition.through();
        }
        long counted = state.knownClosed(stream, partition, decidedClosed);
        return counted <= map.backups().waivedThrough(stream.id()) ? counted : held;
    }

    /** Takes a feed that no copy has past a slide, and does nothing if none should. {@code before} has none mended. */
    public static void mend(Draft draft, ControlState before, FeedId feed, long held, Map<Long, Long> decidedClosed) {
        ControlState state = draft.state();
        StreamEntry stream = state.map().streamOf(feed).orElse(null);
        long lost = lostThrough(before, feed, held, decidedClosed);
        if (stream == null || state.markOfPart(feed) == null || lost <= held) {
            return;
        }
        if (feed.kind() != FeedId.Kind.BLOCKS) {
            computeAgain(draft, stream, feed, held);
        } else if (cannotBeDerived(state, stream, held)) {
            FreshStart.restart(draft, new Graph(state.map()).readersOf(Source.stream(stream.name())), GONE);
        } else {
            labelAsLost(draft, stream, held, lost, feed.part());
            draft.record("gave up readings of " + stream.name() + " after slide " + held, "they were lost with a node");
        }
    }

    private static void computeAgain(Draft draft, StreamEntry stream, FeedId feed, long held) {
        if (canRecompute(draft.state(), stream, feed, held)) {
            draft.lowerSafeMark(feed, held);
            draft.record("began to compute " + feed + " again after slide " + held, "it was lost with a node");
        } else {
            FreshStart.restart(draft, usersOf(draft.map(), stream, feed), GONE);
        }
    }

    private static boolean cannotBeDerived(ControlState state, StreamEntry stream, long after) {
        StreamDefinition.Derivation derivation = stream.definition().derivation();
        return derivation != null && !keeps(state, state.map().feedOf(Source.vertex(derivation.vertex())), after);
    }

    /**
     * Gives a gap to each stream with a partition that has lost most of its logs. Those may have gone on until now, unheard by
     * any node that is left. If the last copy also lacks slides that were known to be closed, {@link #mend} finds that later.
     * Such a group of MQTT sessions is told of its loss.
     */
    public static void labelLostMajorities(Draft draft, List<String> groups) {
        SideGroup.note(draft, SideGroup.Setback.LOSS, groups::contains);
        if (groups.contains(Part.CONTROL)) {
            Doubts.noteLostDecisions(draft);
        }
        ControlState state = draft.state();
        for (StreamEntry stream : state.map().startedStreams()) {
            long floor = Math.max(
                    stream.origin(), draft.markOf(FeedId.blocks(stream.id(), 0)).floor());
            // A manual clock's open seconds wait for their readings to be sent again.
            long reach =
                    stream.definition().wallClock() ? stream.reachAt(draft.clusterTimeMs()) : draft.dueThrough(stream);
            long from = Long.MAX_VALUE;
            long to = Long.MIN_VALUE;
            for (PartitionEntry partition : stream.partitions()) {
                long whole =
                        Math.max(Math.max(floor, partition.after()), state.everClosed(stream, partition, Map.of()));
                long last = Math.min(reach, partition.through());
                if (groups.contains(stream.groupOf(partition.number())) && whole < last) {
                    from = Math.min(from, whole);
                    to = Math.max(to, last);
                }
            }
            if (from < to && !stream.derived()) {
                if (stream.schema().ofTable()) {
                    // A copy that ends even earlier must wait for a longer gap, since its rows count below the floor
                    // too.
                    draft.noteClosed(stream, floor);
                }
                labelAsLost(draft, stream, from, to, null);
            } else if (!stream.derived()
                    && stream.partitions().stream().anyMatch(each -> groups.contains(stream.groupOf(each.number())))) {
                // No closed second is lost, but a table's change in an open one would outlast it.
                Doubts.noteRestored(draft, stream, draft.dueThrough(stream));
            }
        }
    }

    /**
     * Lists the other groups that these nodes have just left. Until one has recovered, a single disk may hold some of its log.
     *
     * @param plannedAt the version at which {@code losing} was found. A node may have started since.
     */
    public static void beginRecovery(Draft draft, List<String> removed, List<String> losing, long plannedAt) {
        ClusterMap map = draft.map();
        Stream<String> left = removed.stream()
                .flatMap(node -> groupsOf(map, part -> part.placement().hosts().contains(node)).stream());
        Backups.setRecovering(
                draft,
                Stream.concat(map.backups().recovering().stream(), left)
                        .filter(group -> !losing.contains(group))
                        .toList());
        map.enrolments().stream()
                .filter(enrolment -> enrolment.refilling() && enrolment.version() > plannedAt)
                .forEach(enrolment -> labelStarted(draft, enrolment.node()));
    }

    /** Strikes groups off that list, and with them any that no longer exist. */
    public static void endRecovery(Draft draft, Predicate<Part> isOver) {
        ClusterMap map = draft.map();
        if (!map.backups().recovering().isEmpty()) {
            List<String> still = groupsOf(map, part -> isRecovering(map, part) && !isOver.test(part));
            Backups.setRecovering(
                    draft,
                    map.backups().recovering().stream().filter(still::contains).toList());
        }
    }

    /** Labels the listed groups whose loss is completed by a node that has just started, perhaps on an old disk. */
    public static void labelStarted(Draft draft, String started) {
        ClusterMap map = draft.map();
        Predicate<Part> loses = part -> isRecovering(map, part) && losesMajority(map, part, started);
        labelLostMajorities(draft, groupsOf(map, loses));
        endRecovery(draft, loses);
    }

    private static boolean isRecovering(ClusterMap map, Part part) {
        return map.backups().recovering().contains(part.group());
    }

    private static List<String> groupsOf(ClusterMap map, Predicate<Part> chosen) {
        return Part.allOf(map).stream()
                .filter(part -> part.started() && part.group() != null && chosen.test(part))
                .map(part -> Objects.requireNonNull(part.group()))
                .toList();
    }

    /**
     * The map does not say who voted: a host that is whole may have been voted out, or never in. So those that are lost are
     * counted as well as those that are left, and each is taken to have been a voter.
     */
    private static boolean losesMajority(ClusterMap map, Part part, String started) {
        Placement placement = part.placement();
        Predicate<String> stays = node -> !map.removed().contains(node);
        Predicate<String> refilling = node -> map.enrolmentOf(node).refilling();
        long left = placement.replicas().stream()
                .filter(stays.and(refilling.negate()))
                .count();
        long lost = Collections.frequency(map.backups().recovering(), part.group())
                + placement.hosts().stream().filter(stays.and(refilling)).count();
        int voters = map.redundancy().voters();
        return placement.hosts().contains(started) && (2 * left < voters || 2 * lost > voters);
    }

    /**
     * Gives a stream a gap, and all that are derived from it.
     *
     * @param mended the partition that now goes on without those slides, if one does
     */
    private static void labelAsLost(Draft draft, StreamEntry stream, long from, long to, @Nullable Integer mended) {
        long openAfter = mended == null ? stream.origin() : to;
        Graph graph = new Graph(draft.map());
        for (StreamEntry each : graph.map().startedStreams()) {
            if (each.equals(stream) || graph.streamsBehind(each).contains(stream)) {
                // Rows are made again without those readings, while decided globals stand.
                SortedMap<Long, Long> standing = new TreeMap<>();
                graph.map().tasksOf(each.id()).stream()
                        .filter(task -> task.plan().keyed() == null)
                        .forEach(task -> standing.put(
                                task.id(),
                                draft.markOf(FeedId.results(task.id())).safe()));
                Backups.add(
                        draft,
                        new Backups.Gap(
                                each.id(), from, to, standing, openAfter, mended, Backups.LostChange.of(stream)));
                WebhookEdits.renew(draft, graph.map().tasksOf(each.id()));
            }
        }
    }

    private static boolean canRecompute(ControlState state, StreamEntry stream, FeedId feed, long after) {
        ClusterMap map = state.map();
        FeedId blocks = FeedId.blocks(stream.id(), 0);
        if (feed.kind() == FeedId.Kind.COUNTS) {
            CountsEntry counts = map.counts(feed.owner()).orElseThrow();
            long from = Math.max(after, counts.start());
            return keeps(state, blocks, from) && counts.layoutAt(from + 1).isPresent();
        }
        if (feed.kind() == FeedId.Kind.ROWS) {
            TaskEntry task = map.task(feed.owner()).orElseThrow();
            return !task.retired()
                    && keeps(state, blocks, KeyedOperators.readsAfter(task.plan(), after))
                    && keeps(state, FeedId.globals(task.id()), after);
        }
        return hasInputs(state, map.vertex(feed.owner()).orElseThrow(), after);
    }

    /** Whether a vertex's output past a slide can still be made. */
    static boolean hasInputs(ControlState state, VertexEntry vertex, long after) {
        boolean keepsState = vertex.stateNeededAt(after).stream()
                .allMatch(needed -> state.map().vertex(needed.vertexId()).isPresent()
                        && keeps(state, needed.feed(), needed.windowEnd() - 1));
        return keepsState
                && vertex.vertex().inputs().stream()
                        .allMatch(edge -> keeps(
                                state,
                                state.map().feedOf(edge.from()),
                                edge.history().readsAfter(after)));
    }

    private static boolean keeps(ControlState state, FeedId input, long after) {
        return state.markOf(input).floor()
                <= Math.max(after, state.map().streamOf(input).orElseThrow().origin());
    }

    private static List<TaskEntry> usersOf(ClusterMap map, StreamEntry stream, FeedId feed) {
        return switch (feed.kind()) {
            case COUNTS -> map.readersOf(stream.id(), map.counts(feed.owner()).orElseThrow());
            case VERTEX ->
                new Graph(map)
                        .readersOf(
                                map.vertex(feed.owner()).orElseThrow().vertex().asSource());
            default -> List.of(map.task(feed.owner()).orElseThrow());
        };
    }
}
