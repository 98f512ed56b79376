package io.surety.control.catalog.edits;

import io.surety.control.catalog.Draft;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.control.catalog.placement.Placer;
import io.surety.dataflow.feed.FeedId;
import io.surety.protocol.HashRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How a stream's keys are divided among partitions, as changes to a {@link Draft}. */
public final class Partitioning {
    private Partitioning() {}

    /** The partitions of a new stream: equal ranges, one for each placement. */
    static List<PartitionEntry> initial(Draft draft, List<Placement> placements) {
        return IntStream.range(0, placements.size())
                .mapToObj(number -> new PartitionEntry(
                        number,
                        HashRange.ALL.part(number, placements.size()),
                        placements.get(number),
                        draft.version(),
                        null,
                        Long.MIN_VALUE,
                        PartitionEntry.UNDECIDED))
                .toList();
    }

    /** Adds the children of each partition in a plan, off the crowded nodes. They stay pending until {@link #recordFence}. */
    public static void split(Draft draft, long streamId, SplitPlan plan, Set<String> crowded) {
        StreamEntry stream = draft.map().stream(streamId).orElseThrow();
        long origin = draft.markOf(FeedId.blocks(streamId, 0)).floor();
        long rowsAfter = pastSafeOutputs(draft, streamId, Math.max(origin, draft.dueThrough(stream)));
        List<PartitionEntry> partitions = new ArrayList<>(stream.partitions());
        List<Placement> placements = Placer.spread(draft, plan.children(), crowded);
        for (Map.Entry<Integer, Integer> split : plan.pieces().entrySet()) {
            PartitionEntry parent = stream.partition(split.getKey()).orElseThrow();
            for (int piece = 0; piece < split.getValue(); piece++) {
                partitions.add(new PartitionEntry(
                        partitions.getLast().number() + 1,
                        parent.keys().part(piece, split.getValue()),
                        placements.get(partitions.size() - stream.partitions().size()),
                        draft.version(),
                        new PartitionEntry.Parent(parent.number(), origin, rowsAfter),
                        PartitionEntry.UNDECIDED,
                        PartitionEntry.UNDECIDED));
            }
        }
        draft.put(stream.withLayout(partitions, stream.counts()));
        draft.record(
                "began to split " + named(plan.pieces().keySet(), stream) + " into " + plan.children(), plan.cause());
    }

    /** The first slide, from a given one, after which a child may begin its rows. */
    public static long pastSafeOutputs(Draft draft, long streamId, long least) {
        long rowsAfter = least;
        for (TaskEntry task : keyedTasksOf(draft, streamId)) {
            // Rows up to the safe mark are expected to exist already, and would never be made. The mark of a
            // long slide can stand in the future, just before its next result.
            long safe = draft.markOf(FeedId.rows(task.id(), 0)).safe();
            rowsAfter = safe > task.start() ? Math.max(rowsAfter, task.resultThrough(safe)) : rowsAfter;
        }
        for (VertexEntry vertex : draft.map().verticesBeside(streamId)) {
            long safe = draft.markOf(FeedId.vertex(vertex.id(), 0)).safe();
            rowsAfter = safe > Objects.requireNonNull(vertex.start()) ? Math.max(rowsAfter, safe) : rowsAfter;
        }
        return rowsAfter;
    }

    /** Hands the slides past a parent's fence to its children. */
    public static void recordFence(Draft draft, long streamId, int number, long slide) {
        StreamEntry stream = draft.map().stream(streamId).orElse(null);
        if (stream == null
                || stream.partition(number).filter(PartitionEntry::current).isEmpty()) {
            return;
        }
        List<PartitionEntry> children = stream.childrenOf(number);
        draft.put(stream.withLayout(
                stream.partitions().stream()
                        .map(partition -> {
                            if (partition.number() == number) {
                                return partition.withSlides(partition.after(), slide);
                            }
                            return children.contains(partition)
                                    ? partition.withSlides(slide, partition.through())
                                    : partition;
                        })
                        .toList(),
                stream.counts()));
        draft.record(
                "split " + named(List.of(number), stream) + " into " + children.size() + " after slide " + slide,
                "its children had caught up");
    }

    /** Deletes the parents whose slides no window, resend, import or retained result needs any more. */
    public static void deleteSpent(Draft draft, StreamEntry stream) {
        long needed = Stream.concat(
                        keyedTasksOf(draft, stream.id()).stream().map(task -> FeedId.results(task.id())),
                        draft.map().verticesBeside(stream.id()).stream().map(vertex -> FeedId.vertex(vertex.id(), 0)))
                .mapToLong(feed -> draft.markOf(feed).floor())
                .reduce(draft.markOf(FeedId.blocks(stream.id(), 0)).floor(), Math::min);
        List<Integer> spent = stream.partitions().stream()
                .filter(partition -> partition.through() <= needed)
                .map(PartitionEntry::number)
                .toList();
        if (!spent.isEmpty()) {
            draft.put(stream.withLayout(
                    stream.partitions().stream()
                            .filter(partition -> partition.through() > needed)
                            .toList(),
                    stream.counts()));
            draft.record("deleted " + named(spent, stream), "split, and now past retention");
        }
    }

    private static List<TaskEntry> keyedTasksOf(Draft draft, long streamId) {
        return draft.map().tasksOf(streamId).stream()
                .filter(task -> task.plan().keyed() != null)
                .toList();
    }

    private static String named(Collection<Integer> numbers, StreamEntry stream) {
        return (numbers.size() == 1 ? "partition " + numbers.iterator().next() : numbers.size() + " partitions")
                + " of " + stream.name();
    }
}
