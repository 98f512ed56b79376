package io.surety.cluster.partition;

import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionCalls;
import io.surety.control.catalog.StreamEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.host.PulledInlet;
import io.surety.ingest.Extract;
import io.surety.ingest.machine.TableExtracts;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.operators.graph.Parcel;
import io.surety.platform.Loop;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table's changes to some keys, from its partitions.
 *
 * @param start the slide after this one also brings the table as it was before
 */
record TableSupply(NodeServices services, Loop loop, String name, HashRange keys, long start)
        implements PulledInlet.Supply {
    /** How long after a slide's close every replica has normally applied that. */
    private static final long DUE_MS = 50;

    @Override
    public PulledInlet.@Nullable Stretch past(long slide) {
        StreamEntry table = table().orElse(null);
        if (table == null || slide < table.origin()) {
            return table == null ? null : new PulledInlet.Stretch(table.origin(), List.of());
        }
        return VertexSupply.stretchOf(table.ownersOf(slide + 1).stream()
                .filter(owner -> owner.keys().overlaps(keys))
                .toList());
    }

    @Override
    public CompletableFuture<Span> read(int part, long after) {
        return table().map(table -> readOn(table, part, after, 0, new TreeMap<>()))
                .orElseGet(() -> Async.unavailable(name + " was deleted"));
    }

    @Override
    public @Nullable Mark mark() {
        return table().map(table -> services.control().mark(FeedId.blocks(table.id(), 0)))
                .orElse(null);
    }

    /** Asks until one slide or more is whole. */
    private CompletableFuture<Span> readOn(
            StreamEntry table, int part, long after, int skipped, NavigableMap<Long, List<byte[]>> batches) {
        FeedId blocks = FeedId.blocks(table.id(), part);
        CompletableFuture<Answer<Extract>> asked = services.links()
                .rpc()
                .askAny(
                        services.control().replicas(blocks),
                        services.control().patienceMs(table.id(), after + 1, DUE_MS),
                        PartitionCalls.EXTRACT,
                        new PartitionCalls.ExtractRequest(
                                blocks, keys, after, skipped, Extract.MAX_BYTES, after == start, false));
        return Async.then(loop, asked, answer -> {
            Extract extract = answer.value();
            extract.batches()
                    .forEach(batch -> addBySlide(ReadingBatch.decode(table.schema(), batch), after + 1, batches));
            if (extract.through() == after) {
                return readOn(table, part, after, TableExtracts.bucketsGiven(table.schema(), extract), batches);
            }
            return CompletableFuture.completedFuture(new Span(
                    after,
                    extract.through(),
                    batches.headMap(extract.through(), true).entrySet().stream()
                            .map(slide -> new Span.Item(slide.getKey(), Parcel.of(slide.getValue())))
                            .toList()));
        });
    }

    private static void addBySlide(ReadingBatch rows, long firstSlide, Map<Long, List<byte[]>> batches) {
        Map<Long, IntStream.Builder> bySlide = new HashMap<>();
        for (int row = 0; row < rows.size(); row++) {
            long slide = StreamSchema.slideOf(rows.longs(rows.schema().timeColumn())[row]);
            bySlide.computeIfAbsent(Math.max(firstSlide, slide), _ -> IntStream.builder())
                    .add(row);
        }
        bySlide.forEach((slide, some) -> batches.computeIfAbsent(slide, _ -> new ArrayList<>())
                .add(rows.select(some.build().toArray()).encode()));
    }

    private Optional<StreamEntry> table() {
        return services.control().map().stream(name).filter(table -> table.start() != null);
    }
}
