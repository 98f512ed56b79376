package io.surety.control.catalog.recovery;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.edits.Partitioning;
import io.surety.dataflow.feed.FeedId;
import io.surety.query.graph.Source;
import io.surety.query.manifest.StreamDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Takes derived streams back along with the control log. They may have logged an approximate result that is now decided
 * again, and differently. A log cannot be cut, so each partition hands its keys to a child, at a fence in the past.
 */
final class Rewinds {
    private Rewinds() {}

    static void ofAllReaders(Draft draft) {
        Graph graph = new Graph(draft.map());
        for (StreamEntry stream : graph.map().startedStreams()) {
            StreamDefinition.Derivation derivation = stream.definition().derivation();
            if (derivation != null
                    && stream.partitions().getFirst().version() < draft.version()
                    && graph.upstreamOf(Source.stream(stream.name())).stream()
                            .filter(source -> source.kind() == Source.Kind.TASK)
                            .flatMap(source -> graph.revisionsOf(source.name()))
                            .anyMatch(Rewinds::mayDiffer)) {
                rewind(
                        draft,
                        stream,
                        soundThrough(draft, stream, graph.map().feedOf(Source.vertex(derivation.vertex()))));
            }
        }
    }

    private static boolean mayDiffer(TaskEntry task) {
        return task.definition().contract().allowsApproximation()
                || task.earlierContracts().stream()
                        .anyMatch(old -> old.contract().allowsApproximation());
    }

    /** Whatever the surviving log calls safe was made from results that it has. */
    private static long soundThrough(Draft draft, StreamEntry stream, FeedId vertex) {
        long sound = Math.max(
                draft.markOf(vertex).safe(),
                draft.markOf(FeedId.blocks(stream.id(), 0)).floor());
        for (CountsEntry counts : stream.counts()) {
            sound = Math.max(sound, draft.markOf(FeedId.counts(counts.id(), 0)).safe());
        }
        return Partitioning.pastSafeOutputs(draft, stream.id(), sound);
    }

    private static void rewind(Draft draft, StreamEntry stream, long fence) {
        long origin = draft.markOf(FeedId.blocks(stream.id(), 0)).floor();
        List<PartitionEntry> partitions = new ArrayList<>();
        stream.partitions()
                .forEach(old ->
                        partitions.add(old.withSlides(Math.min(old.after(), fence), Math.min(old.through(), fence))));
        for (PartitionEntry parent : stream.ownersOf(fence + 1)) {
            List<String> left = Stream.concat(
                            parent.placement().replicas().stream(),
                            draft.map().nodes().stream().map(NodeAddress::id))
                    .distinct()
                    .filter(node -> !draft.unreachable().contains(node))
                    .limit(draft.map().redundancy().voters())
                    .toList();
            partitions.add(new PartitionEntry(
                    partitions.getLast().number() + 1,
                    parent.keys(),
                    Placement.on(left, draft.map().redundancy().computing()),
                    draft.version(),
                    new PartitionEntry.Parent(parent.number(), origin, fence),
                    fence,
                    PartitionEntry.UNDECIDED));
        }
        draft.put(stream.withLayout(partitions, stream.counts()));
        draft.record("took " + stream.name() + " back to slide " + fence, "the results that it read are decided again");
    }
}
