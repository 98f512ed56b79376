package io.surety.cluster.partition;

import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.host.Duty;
import io.surety.dataflow.host.FeedPart;
import io.surety.dataflow.host.Job;
import io.surety.dataflow.host.Wiring;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Work;
import io.surety.operators.graph.OperatorTypes;
import io.surety.operators.graph.Parcel;
import io.surety.platform.Loop;
import io.surety.protocol.HashRange;
import io.surety.query.graph.Edge;
import io.surety.query.graph.History;
import io.surety.query.graph.Source;
import io.surety.query.graph.Vertex;
import io.surety.storage.Span;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One stored vertex at one replica of a partition, and the sending end of the edges that leave it. */
final class VertexPart {
    private static final int READ_BYTES = 256 << 10;

    private final Vertex vertex;
    private final Loop loop;
    private final FeedPart part;

    VertexPart(
            NodeServices services,
            PartLoop partLoop,
            LocalPartition local,
            PartitionEntry entry,
            VertexEntry placed,
            Duty duty,
            LongFunction<VertexPart> neighbours) {
        this.vertex = placed.vertex();
        this.loop = partLoop.forWork(new Work.Task(placed.id()));
        History ofBlocks = vertex.inputs().stream()
                .filter(edge -> edge.from().kind() == Source.Kind.STREAM)
                .map(Edge::history)
                .findFirst()
                .orElse(null);
        Inlets inlets = new Inlets(services, loop, entry.number(), neighbours);
        Wiring wiring = new Wiring(
                start -> OperatorTypes.start(vertex.spec(), start),
                ofBlocks,
                (edge, start, onInput) ->
                        inlets.open(vertex.spec(), vertex.inputs().get(edge), start, onInput));
        Job job = new Job(placed.id(), "the rows of " + vertex.name(), entry.keys(), placed.startAt(entry));
        this.part = new FeedPart(
                services.hosting(),
                partLoop,
                FeedId.vertex(placed.id(), entry.number()),
                job,
                ofBlocks == null ? new DuePartition(local, services, placed.streamId(), entry.number()) : local,
                wiring,
                duty);
    }

    FeedPart part() {
        return part;
    }

    @Nullable
    String waitingFor() {
        return part.waitingFor(vertex.name());
    }

    /** One slide or more, once there is one, with the rows of some keys. */
    CompletableFuture<Span> share(HashRange keys, long after) {
        return part.feed()
                .whenPast(
                        after,
                        held -> Parcel.within(keys, part.feed().log().read(after, held, READ_BYTES), vertex.output()));
    }
}
