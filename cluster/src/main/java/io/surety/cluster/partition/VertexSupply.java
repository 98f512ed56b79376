package io.surety.cluster.partition;

import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.host.PulledInlet;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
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

    /** It waits at the first replica, which makes a slide before the others do. */
    @Override
    public CompletableFuture<Span> read(int part, long after) {
        return ask(vertex -> {
            FeedId feed = FeedId.vertex(vertex.id(), part);
            var request =
                    new PartitionCalls.ShareRequest(FeedId.blocks(vertex.streamId(), part), vertex.id(), keys, after);
            CompletableFuture<Span> share = services.links()
                    .rpc()
                    .askInTurn(
                            services.control().replicas(feed),
                            services.control().patienceMs(vertex.streamId(), after + 1, DUE_MS),
                            PartitionCalls.SHARE,
                            request)
                    .thenApply(Answer::value);
            return share.thenCompose(span -> span.through() > after
                    ? share
                    : Async.map(
                            services.links().platform().subscriberLoop(part),
                            services.feeds().reader().orInPieces(feed, share),
                            whole -> Parcel.within(keys, whole, vertex.vertex().output())));
        });
    }

    @Override
    public @Nullable Mark mark() {
        ControlState state = services.control().state();
        return state.map()
                .vertex(name)
                .map(vertex -> state.marks().get(FeedId.vertex(vertex.id(), 0).family()))
                .orElse(null);
    }

    CompletableFuture<Span> ask(Function<VertexEntry, CompletableFuture<Span>> read) {
        return services.control()
                .map()
                .vertex(name)
                .map(read)
                .orElseGet(() -> Async.unavailable(name + " was deleted"));
    }
}
