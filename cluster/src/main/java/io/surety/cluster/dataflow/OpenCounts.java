package io.surety.cluster.dataflow;

import io.surety.cluster.catalog.CountsEntry;
import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.net.Async;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * What a value range has been told of the slides that are not yet in its ring. Any subset of the saved readings will do,
 * since the root counts the rest as missing. None of it ever enters the ring or a tree.
 */
final class OpenCounts {
    static final int MAX_SLIDES = 600;

    private static final long REPLICA_PATIENCE_MS = 30;
    private static final long PATIENCE_MS = 80;

    private final NodeServices services;
    private final Loop loop;
    private final long streamId;
    private final int range;
    private final Map<Integer, NavigableMap<Long, PartitionCalls.Piece>> byPartition = new TreeMap<>();
    private CountsEntry counts;

    OpenCounts(NodeServices services, Loop loop, StreamEntry stream, CountsEntry counts, int range) {
        this.services = services;
        this.loop = loop;
        this.streamId = stream.id();
        this.counts = counts;
        this.range = range;
    }

    /** Forgets what it has of the slides whose boundaries have changed. */
    void follow(CountsEntry current) {
        if (current.movedAfter() != counts.movedAfter()) {
            byPartition
                    .values()
                    .forEach(pieces -> pieces.keySet().removeIf(slide -> !sameLayout(counts, current, slide)));
        }
        counts = current;
    }

    /** Where the layout starts by which a slide is sliced here. */
    long layoutAt(long slide) {
        return counts.layoutAt(slide)
                .orElseThrow(() -> SuretyException.unavailable("slide " + slide + " is long closed"))
                .after();
    }

    /** Asks every partition what has changed in (after, through], and waits only briefly for each. */
    CompletableFuture<List<Boolean>> refresh(long after, long through) {
        dropThrough(after);
        List<CompletableFuture<Boolean>> answers = new ArrayList<>();
        for (long from = after; from < through; ) {
            CountsEntry.Layout layout = counts.layoutAt(from + 1).orElseThrow();
            answers.addAll(ask(
                    from, Math.min(through, layout.through()), layout.values().get(range)));
            from = layout.through();
        }
        return Async.all(loop, answers);
    }

    private List<CompletableFuture<Boolean>> ask(long after, long through, ValueRange values) {
        CountsEntry askedBy = counts;
        List<CompletableFuture<Boolean>> answers = new ArrayList<>();
        List<PartitionEntry> partitions = services.control().map().stream(streamId)
                .map(StreamEntry::partitions)
                .orElse(List.of());
        byPartition
                .keySet()
                .retainAll(partitions.stream().map(PartitionEntry::number).collect(Collectors.toSet()));
        for (PartitionEntry partition : partitions) {
            // A child has copies of its parent's slides, which must not count twice.
            long from = Math.max(after, partition.after());
            long to = Math.min(through, partition.through());
            if (from >= to) {
                continue;
            }
            NavigableMap<Long, PartitionCalls.Piece> pieces =
                    byPartition.computeIfAbsent(partition.number(), _ -> new TreeMap<>());
            FeedId blocks = FeedId.blocks(streamId, partition.number());
            List<Long> known = LongStream.rangeClosed(from + 1, to)
                    .mapToObj(pieces::get)
                    .map(piece -> piece == null ? 0 : piece.version())
                    .toList();
            PartitionCalls.OpenRequest request = new PartitionCalls.OpenRequest(
                    new PartitionCalls.CountsRequest(blocks, counts.id(), values, from), known);
            CompletableFuture<Boolean> taken = Async.map(
                    loop,
                    services.links()
                            .rpc()
                            .askAny(
                                    services.control().replicas(blocks),
                                    REPLICA_PATIENCE_MS,
                                    PartitionCalls.OPEN_COUNTS,
                                    request),
                    answer -> {
                        answer.value().stream()
                                .filter(piece -> sameLayout(askedBy, counts, piece.slide()))
                                .forEach(piece -> pieces.merge(
                                        piece.slide(),
                                        piece,
                                        (old, _) -> old.version() >= piece.version() ? old : piece));
                        return true;
                    });
            answers.add(Async.orElse(Async.within(loop, PATIENCE_MS, blocks.toString(), taken), false));
        }
        return answers;
    }

    private static boolean sameLayout(CountsEntry one, CountsEntry other, long slide) {
        return one.layoutAt(slide)
                .map(CountsEntry.Layout::after)
                .equals(other.layoutAt(slide).map(CountsEntry.Layout::after));
    }

    List<Span.Item> between(long after, long through) {
        List<Span.Item> items = new ArrayList<>();
        for (NavigableMap<Long, PartitionCalls.Piece> pieces : byPartition.values()) {
            for (PartitionCalls.Piece piece :
                    pieces.subMap(after, false, Math.max(after, through), true).values()) {
                if (piece.counts().length > 0) {
                    items.add(new Span.Item(piece.slide(), piece.counts()));
                }
            }
        }
        return items;
    }

    void dropThrough(long slide) {
        byPartition.values().forEach(pieces -> pieces.headMap(slide, true).clear());
    }
}
