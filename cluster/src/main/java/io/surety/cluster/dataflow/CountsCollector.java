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
 * partition is asked only for what follows its last answer, so no contribution can count twice. It goes no further
 * than the boundaries are settled, and uses an answer only for the slides whose range it asked for.
 */
final class CountsCollector {
    private final NodeServices services;
    private final Loop loop;
    private final Feed ring;
    private final Runnable onGrowth;
    private final long streamId;
    private final Map<Integer, Input> inputs = new TreeMap<>();
    private final Slices slices;
    private final RecentSlides recent = new RecentSlides();
    private CountsEntry counts;
    private long settled = Long.MIN_VALUE;
    private RangeCalls.Collected lastCollected = new RangeCalls.Collected(Long.MIN_VALUE, Long.MIN_VALUE);
    private long position;
    private boolean stopped;

    private static final class Input {
        final FeedId blocks;
        Span pending = Span.empty(Long.MIN_VALUE, Long.MIN_VALUE);
        ValueRange pendingRange = ValueRange.ALL;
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

    RangeCalls.Collected lastCollected() {
        return lastCollected;
    }

    List<RangeCalls.BucketCost> recentCosts() {
        return recent.costs(position);
    }

    /** Takes the boundaries, and the slide up to which they are final, from one control state. */
    void follow(CountsEntry current, long settledThrough) {
        if (current.movedAfter() != counts.movedAfter() && current.movedAfter() < lastCollected.slide()) {
            throw new IllegalStateException(
                    "the boundaries of " + ring.id() + " moved under slide " + lastCollected.slide());
        }
        counts = current;
        settled = settledThrough;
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
        CountsEntry.Layout layout = counts.layoutAt(position + 1).orElseThrow();
        ValueRange range = layout.values().get(ring.id().part());
        long through = Math.min(settled, layout.through());
        for (Input input : inputs.values()) {
            if (!input.pendingRange.equals(range)) {
                input.pending = Span.empty(Long.MIN_VALUE, Long.MIN_VALUE);
            }
            through = Math.min(through, input.pending.through());
        }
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
            contributions.forEach((slide, parts) -> {
                merged.add(new Span.Item(slide, SlideCounts.merge(parts)));
                recent.add(slide, parts, merged.getLast().value());
            });
            ring.append(new Span(position, through, merged));
            position = through;
            lastCollected = new RangeCalls.Collected(through, layout.after());
            onGrowth.run();
            if (through == layout.through()) {
                return true;
            }
            followOwners();
        }
        inputs.values().stream()
                .filter(input -> !input.pulling && input.pending.through() <= position)
                .forEach(input -> pull(input, range));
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

    private void pull(Input input, ValueRange range) {
        input.pulling = true;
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
                    input.pendingRange = range;
                    slices.wake();
                });
    }
}
