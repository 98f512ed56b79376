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
import io.surety.operators.graph.Start;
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
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A table's changes to some keys, from its partitions. The first slide also brings the table as it was before. */
final class TableSupply implements PulledInlet.Supply {
    /** Stands in for a text that the join does not read. An empty one would be a null. */
    private static final String UNREAD = "-";

    /** How long after a slide's close every replica has normally applied that. */
    private static final long DUE_MS = 50;

    /** Every part of a join may have one on its way from each of the table's partitions, before it is charged. */
    private static final int PAGE_BYTES = 256 << 10;

    /** What has come so far of one partition's next slides. A read that fails goes on from here. */
    private static final class Pages {
        final long after;
        final NavigableMap<Long, List<byte[]>> batches = new TreeMap<>();
        int buckets;
        long bytes;

        Pages(long after) {
            this.after = after;
        }

        void add(ReadingBatch rows) {
            Map<Long, IntStream.Builder> bySlide = new HashMap<>();
            for (int row = 0; row < rows.size(); row++) {
                long slide = StreamSchema.slideOf(rows.longs(rows.schema().timeColumn())[row]);
                bySlide.computeIfAbsent(Math.max(after + 1, slide), _ -> IntStream.builder())
                        .add(row);
            }
            bySlide.forEach((slide, some) -> {
                byte[] batch = rows.select(some.build().toArray()).encode();
                batches.computeIfAbsent(slide, _ -> new ArrayList<>()).add(batch);
                bytes += batch.length;
            });
        }

        Span through(long last) {
            return new Span(
                    after,
                    last,
                    batches.headMap(last, true).entrySet().stream()
                            .map(slide -> new Span.Item(slide.getKey(), Parcel.of(slide.getValue())))
                            .toList());
        }
    }

    private final NodeServices services;
    private final Loop loop;
    private final String name;
    private final HashRange keys;
    private final IntPredicate isRead;
    private final Start start;
    private final Map<Integer, Pages> unfinished = new TreeMap<>();

    /** @param isRead whether the join needs the values of one of the table's columns */
    TableSupply(NodeServices services, Loop loop, String name, HashRange keys, IntPredicate isRead, Start start) {
        this.services = services;
        this.loop = loop;
        this.name = name;
        this.keys = keys;
        this.isRead = isRead;
        this.start = start;
    }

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
        Pages pages = unfinished.compute(
                part, (_, known) -> known != null && known.after == after ? known : new Pages(after));
        return table().map(table -> readOn(table, part, pages))
                .orElseGet(() -> Async.unavailable(name + " was deleted"));
    }

    @Override
    public @Nullable Mark mark() {
        return table().map(table -> services.control().mark(FeedId.blocks(table.id(), 0)))
                .orElse(null);
    }

    @Override
    public long heapBytes() {
        return unfinished.values().stream().mapToLong(pages -> pages.bytes).sum();
    }

    @Override
    public void close() {
        unfinished.clear();
    }

    /** Asks until one slide or more is whole. */
    private CompletableFuture<Span> readOn(StreamEntry table, int part, Pages pages) {
        long after = pages.after;
        FeedId blocks = FeedId.blocks(table.id(), part);
        CompletableFuture<Answer<Extract>> asked = services.links()
                .rpc()
                .askAny(
                        services.control().replicas(blocks),
                        services.control().patienceMs(table.id(), after + 1, DUE_MS),
                        PartitionCalls.EXTRACT,
                        new PartitionCalls.ExtractRequest(
                                blocks, keys, after, pages.buckets, PAGE_BYTES, after == start.position(), false));
        return Async.then(loop, asked, answer -> {
            Extract extract = answer.value();
            if (!pages.equals(unfinished.get(part)) || extract.skipped() != pages.buckets) {
                return Async.unavailable("this page of " + name + " is no longer wanted");
            }
            extract.batches()
                    .forEach(batch -> pages.add(withoutUnreadTexts(
                            ReadingBatch.decode(table.schema(), batch).inEffect())));
            boolean whole = extract.through() > after;
            if (!start.grant().hold(heapBytes() + (whole ? Parcel.COPIES * pages.bytes : PAGE_BYTES))) {
                unfinished.remove(part);
                return Async.unavailable("there is no heap for the rows of " + name);
            }
            if (!whole) {
                pages.buckets = TableExtracts.bucketsGiven(table.schema(), extract);
                return readOn(table, part, pages);
            }
            unfinished.remove(part);
            return CompletableFuture.completedFuture(pages.through(extract.through()));
        });
    }

    private ReadingBatch withoutUnreadTexts(ReadingBatch rows) {
        for (int column : rows.schema().textColumns()) {
            if (!rows.schema().keyColumns().contains(column) && !isRead.test(column)) {
                String[] texts = rows.strings(column);
                for (int row = 0; row < rows.size(); row++) {
                    texts[row] = texts[row].isEmpty() ? "" : UNREAD;
                }
            }
        }
        return rows;
    }

    private Optional<StreamEntry> table() {
        return services.control().map().stream(name).filter(table -> table.start() != null);
    }
}
