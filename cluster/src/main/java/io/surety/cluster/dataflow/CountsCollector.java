package io.surety.cluster.dataflow;

import io.surety.cluster.catalog.CountsEntry;
import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.feed.Feed;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.feed.FeedReader;
import io.surety.cluster.net.Async;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.Loop;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Fills a ring from the partitions. A slide goes in only once every partition's counts for it are here, and each
 * partition is asked only for what follows its last answer, so no contribution can count twice.
 */
final class CountsCollector {
    private final NodeServices services;
    private final Loop loop;
    private final CountsEntry counts;
    private final Feed ring;
    private final Runnable onGrowth;
    private final long streamId;
    private final Map<Integer, Input> inputs = new TreeMap<>();
    private final Slices slices;
    private long position;
    private boolean stopped;

    private static final class Input {
        final FeedId blocks;
        Span pending = Span.empty(Long.MIN_VALUE, Long.MIN_VALUE);
        boolean pulling;

        Input(FeedId blocks) {
            this.blocks = blocks;
        }
    }

    CountsCollector(
            NodeServices services, Loop loop, StreamEntry stream, CountsEntry counts, Feed ring, Runnable onGrowth) {
        this.services = services;
        this.loop = loop;
        this.counts = counts;
        this.ring = ring;
        this.onGrowth = onGrowth;
        this.position = counts.start();
        this.slices = new Slices(loop, this::collect);
        this.streamId = stream.id();
    }

    long position() {
        return position;
    }

    /** Leaves the slides that two peers hold to be copied from them, which costs less, and whose blocks may be gone. */
    void skipTo(long safe) {
        long before = position;
        position = ring.log().heldThrough(Math.max(position, safe));
        if (position > before) {
            ring.repair();
        }
        slices.wake();
    }

    void stop() {
        stopped = true;
    }

    private boolean collect() {
        if (stopped || !followOwners()) {
            return false;
        }
        long through = inputs.values().stream()
                .mapToLong(input -> input.pending.through())
                .min()
                .orElseThrow();
        if (through > position) {
            SortedMap<Long, List<byte[]>> contributions = new TreeMap<>();
            for (Input input : inputs.values()) {
                for (Span.Item item : input.pending.slice(position, through).items()) {
                    contributions
                            .computeIfAbsent(item.slide(), _ -> new ArrayList<>())
                            .add(item.value());
                }
            }
            List<Span.Item> merged = new ArrayList<>();
            contributions.forEach((slide, parts) -> merged.add(new Span.Item(slide, SlideCounts.merge(parts))));
            ring.append(new Span(position, through, merged));
            position = through;
            onGrowth.run();
            followOwners();
        }
        inputs.values().stream()
                .filter(input -> !input.pulling && input.pending.through() <= position)
                .forEach(this::pull);
        return false;
    }

    /** Keeps an input for each partition that holds the next slide. One that was split supplies none past its fence. */
    private boolean followOwners() {
        List<Integer> owners = services.control().map().stream(streamId)
                .map(stream -> stream.ownersOf(position + 1))
                .orElse(List.of())
                .stream()
                .map(PartitionEntry::number)
                .toList();
        inputs.keySet().retainAll(new HashSet<>(owners));
        owners.forEach(number -> inputs.computeIfAbsent(number, _ -> new Input(FeedId.blocks(streamId, number))));
        return !owners.isEmpty();
    }

    private void pull(Input input) {
        input.pulling = true;
        ValueRange range = counts.ranges().get(ring.id().part()).values();
        Async.insist(
                loop,
                () -> !stopped && inputs.get(input.blocks.part()) == input,
                () -> services.links()
                        .rpc()
                        .askAny(
                                services.control().replicas(input.blocks),
                                FeedReader.PATIENCE_FOR_NEW_MS,
                                PartitionCalls.COUNTS,
                                new PartitionCalls.CountsRequest(input.blocks, counts.id(), range, position)),
                answer -> {
                    input.pulling = false;
                    input.pending = answer.value();
                    slices.wake();
                });
    }
}
