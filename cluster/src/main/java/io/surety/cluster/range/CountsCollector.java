package io.surety.cluster.range;

import io.surety.cluster.combine.ClosedInputs;
import io.surety.cluster.combine.CountsScope;
import io.surety.cluster.services.Milestone;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.RangeCalls;
import io.surety.cluster.services.Slices;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.dataflow.feed.Feed;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.Loop;
import io.surety.protocol.HashRange;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;

/**
 * Fills a ring from the partitions. A slide goes in only once every partition's counts for it are here. It goes no
 * further than the boundaries are settled, and uses an answer only for the slides whose range it asked for.
 */
final class CountsCollector {
    private final NodeServices services;
    private final Feed ring;
    private final Runnable onGrowth;
    private final ClosedInputs inputs;
    private final Slices slices;
    private final RecentSlides recent = new RecentSlides();
    private CountsEntry counts;
    private long settled = Long.MIN_VALUE;
    private RangeCalls.Collected lastCollected = new RangeCalls.Collected(Long.MIN_VALUE, Long.MIN_VALUE);
    private long position;
    private boolean stopped;

    CountsCollector(
            NodeServices services, Loop loop, StreamEntry stream, CountsEntry counts, Feed ring, Runnable onGrowth) {
        this.services = services;
        this.counts = counts;
        this.ring = ring;
        this.onGrowth = onGrowth;
        this.position = counts.start();
        this.slices = new Slices(loop, this::collect);
        this.inputs = new ClosedInputs(
                services, loop, new CountsScope(stream.id(), counts.id(), HashRange.ALL), slices::wake);
    }

    long position() {
        return position;
    }

    RangeCalls.Collected lastCollected() {
        return lastCollected;
    }

    List<RangeCalls.BucketCost> recentCosts(int slides) {
        return recent.costs(position, slides);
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
        inputs.stop();
    }

    private boolean collect() {
        if (stopped || !inputs.follow(position)) {
            return false;
        }
        CountsEntry.Layout layout = counts.layoutAt(position + 1).orElseThrow();
        ValueRange range = layout.values().get(ring.id().part());
        long through = Math.min(Math.min(settled, layout.through()), inputs.through(range));
        if (through > position) {
            List<Span.Item> merged = new ArrayList<>();
            inputs.contributions(through).forEach((slide, parts) -> {
                merged.add(new Span.Item(slide, SlideCounts.merge(parts)));
                recent.add(slide, parts, merged.getLast().value());
            });
            ring.append(new Span(position, through, merged));
            position = through;
            Milestone.COLLECTED.passed(services, ring.id(), through);
            lastCollected = new RangeCalls.Collected(through, layout.after());
            onGrowth.run();
            if (through == layout.through()) {
                return true;
            }
            inputs.follow(position);
        }
        inputs.pull(range);
        return false;
    }
}
