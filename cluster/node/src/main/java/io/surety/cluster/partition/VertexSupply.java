package io.surety.cluster.partition;

import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedReader;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.host.PulledInlet;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.Rpc;
import io.surety.operators.graph.Delivery;
import io.surety.operators.graph.Parcel;
import io.surety.protocol.HashRange;
import io.surety.storage.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A shuffle: the rows of some keys, from every part of a vertex. */
record VertexSupply(NodeServices services, String name, HashRange keys) implements PulledInlet.Supply {
    /** How long after a slide's close a vertex has normally made it. */
    private static final long DUE_MS = 70;

    /** The shares of one slide that come to a node before anything is charged take one part in so many of its heap. */
    private static final int PARTS_OF_HEAP = 16;

    private static final int LEAST_WHOLE_BYTES = 16 << 10;

    @Override
    public PulledInlet.@Nullable Stretch past(long slide) {
        return past(slide, stream -> stretchOf(stream.ownersOf(slide + 1)));
    }

    /** The slides for which some partitions all hold their keys. Null for none. */
    static PulledInlet.@Nullable Stretch stretchOf(List<PartitionEntry> owners) {
        return owners.isEmpty()
                ? null
                : new PulledInlet.Stretch(
                        owners.stream().mapToLong(PartitionEntry::through).min().orElseThrow(),
                        owners.stream().map(PartitionEntry::number).toList());
    }

    /** The slides before the vertex's start are empty. Later ones are at partitions of the stream that it runs beside. */
    PulledInlet.@Nullable Stretch past(long slide, Function<StreamEntry, PulledInlet.@Nullable Stretch> ifMade) {
        ClusterMap map = services.control().map();
        VertexEntry vertex = map.vertex(name).orElse(null);
        if (vertex == null || vertex.start() == null) {
            return null;
        }
        return slide < vertex.start()
                ? new PulledInlet.Stretch(vertex.start(), List.of())
                : ifMade.apply(map.stream(vertex.streamId()).orElseThrow());
    }

    /** A large share is {@link #isLeftOut left out}. */
    @Override
    public CompletableFuture<Span> read(int part, long after) {
        return readUnlessLarge(part, after)
                .thenApply(span -> span.through() > after
                        ? span
                        : new Span(after, after + 1, List.of(new Span.Item(after + 1, new byte[0]))));
    }

    /** Whether it only stands for rows that are to be had in {@link SharePages}. */
    static boolean isLeftOut(Delivery.Piece piece) {
        return piece.value().length == 0;
    }

    /** Gives no slide if the next is large. It waits at the first replica, which makes a slide before the others do. */
    CompletableFuture<Span> readUnlessLarge(int part, long after) {
        return ask(vertex -> services.links()
                .rpc()
                .askInTurn(
                        services.control().replicas(FeedId.vertex(vertex.id(), part)),
                        services.control().patienceMs(vertex.streamId(), after + 1, DUE_MS),
                        PartitionCalls.SHARE,
                        request(vertex, part, after, mostWholeBytes(vertex)))
                .thenApply(Answer::value));
    }

    CompletableFuture<Answer<Parcel.Page>> page(
            @Nullable String node, int part, long after, int offset, int pageBytes) {
        return ask(vertex -> {
            Rpc rpc = services.links().rpc();
            var request = new PartitionCalls.PageRequest(request(vertex, part, after, pageBytes), offset);
            return node == null
                    ? rpc.askInTurn(
                            services.control().replicas(FeedId.vertex(vertex.id(), part)),
                            FeedReader.PATIENCE_FOR_NEW_MS,
                            PartitionCalls.SHARE_PAGE,
                            request)
                    : rpc.followUp(node, PartitionCalls.SHARE_PAGE, request)
                            .thenApply(page -> new Answer<>(node, page));
        });
    }

    private PartitionCalls.ShareRequest request(VertexEntry vertex, int part, long after, int mostBytes) {
        return new PartitionCalls.ShareRequest(
                FeedId.blocks(vertex.streamId(), part), vertex.id(), keys, after, mostBytes);
    }

    /** Each reader asks every part at once. Readers of all keys are taken to be as many as the parts. */
    private int mostWholeBytes(VertexEntry vertex) {
        ClusterMap map = services.control().map();
        int parts = map.stream(vertex.streamId())
                .map(stream -> stream.partitions().size())
                .orElse(1);
        long readers = keys.equals(HashRange.ALL) ? parts : HashRange.ALL.width() / keys.width();
        long sharesHere = parts * Math.ceilDiv(readers, map.nodes().size());
        return Math.clamp(
                services.links().platform().heapBytes() / PARTS_OF_HEAP / sharesHere,
                LEAST_WHOLE_BYTES,
                Integer.MAX_VALUE);
    }

    @Override
    public @Nullable Mark mark() {
        ControlState state = services.control().state();
        return state.map()
                .vertex(name)
                .map(vertex -> state.marks().get(FeedId.vertex(vertex.id(), 0).family()))
                .orElse(null);
    }

    <T> CompletableFuture<T> ask(Function<VertexEntry, CompletableFuture<T>> read) {
        return services.control()
                .map()
                .vertex(name)
                .map(read)
                .orElseGet(() -> Async.unavailable(name + " was deleted"));
    }
}
