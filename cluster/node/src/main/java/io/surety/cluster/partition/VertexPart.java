package io.surety.cluster.partition;

import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.dataflow.feed.Feed;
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
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Source;
import io.surety.query.graph.Vertex;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One stored vertex at one replica of a partition, and the sending end of the edges that leave it. */
final class VertexPart {
    private static final int READ_BYTES = 256 << 10;

    /** Sharing a slide out whole takes a few copies of it, uncharged, on each worker at once. */
    private static final int PARTS_OF_HEAP = 256;

    private final long largeBytes;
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
        this.largeBytes = Math.max(READ_BYTES, services.links().platform().heapBytes() / PARTS_OF_HEAP);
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
                vertex.spec() instanceof OperatorSpec.Alert
                        ? new AlertInlets(inlets, placed)::open
                        : (edge, start, onInput) ->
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

    /** One slide or more, once there is one. */
    CompletableFuture<Span> read(long after) {
        return part.feed().whenPast(after, held -> part.feed().log().read(after, held, READ_BYTES));
    }

    /** The same with the rows of some keys, but with no slide if the next has over so many bytes of them. */
    CompletableFuture<Span> share(HashRange keys, long after, int mostBytes) {
        return part.feed().whenPast(after, held -> {
            long through = lastBeforeLarge(after, held);
            return Feed.withoutValuesOver(
                    mostBytes,
                    through > after
                            ? Parcel.within(keys, part.feed().log().read(after, through, READ_BYTES), vertex.output())
                            : shareOfLarge(keys, after + 1, mostBytes));
        });
    }

    CompletableFuture<Parcel.Page> page(HashRange keys, long slide, int offset, int pageBytes) {
        return part.feed().whenPast(slide - 1, _ -> readPage(keys, slide, offset, pageBytes));
    }

    /** How far one read may go without loading a large slide whole. */
    private long lastBeforeLarge(long after, long held) {
        SlideLog log = part.feed().log();
        long bytes = 0;
        for (long slide = log.nextItem(after); slide <= held && bytes < READ_BYTES; slide = log.nextItem(slide)) {
            long own = log.valueBytes(slide - 1, slide);
            if (own > largeBytes) {
                return slide - 1;
            }
            bytes += own;
        }
        return held;
    }

    private Span shareOfLarge(HashRange keys, long slide, int mostBytes) {
        List<byte[]> batches = new ArrayList<>();
        long leftBytes = Math.min(mostBytes, largeBytes);
        for (int offset = 0; offset != Parcel.Page.END; ) {
            Parcel.Page page = readPage(keys, slide, offset, READ_BYTES);
            leftBytes -= page.parcel().length;
            if (leftBytes < 0) {
                return Span.empty(slide - 1, slide - 1);
            }
            batches.addAll(Parcel.batchesOf(page.parcel()));
            offset = page.nextOffset();
        }
        return new Span(
                slide - 1, slide, batches.isEmpty() ? List.of() : List.of(new Span.Item(slide, Parcel.of(batches))));
    }

    private Parcel.Page readPage(HashRange keys, long slide, int offset, int pageBytes) {
        Parcel.Stored stored = (from, length) -> part.feed().log().getPart(slide, from, length);
        return Parcel.pageWithin(keys, stored, offset, pageBytes, vertex.output());
    }
}
