package io.surety.stages.range;

import io.surety.control.catalog.CountsEntry;
import io.surety.dataflow.Operator;
import io.surety.dataflow.Output;
import io.surety.operators.counts.ValueRange;
import io.surety.stages.combine.ClosedInputs;
import io.surety.stages.shared.Milestone;
import io.surety.stages.shared.NodeServices;
import io.surety.stages.shared.RangeCalls;
import io.surety.storage.Span;

/**
 * Fills a ring from the partitions. A slide goes in only once every partition's counts for it are here. It goes no
 * further than the boundaries are settled, and uses an answer only for the slides whose range it asked for.
 */
final class RingOperator implements Operator.Windowless {
    private final NodeServices services;
    private final Output ring;
    private final Boundaries boundaries;
    private final ClosedInputs inputs;
    private final RecentSlides recent;

    /** A range's boundaries, and the slide up to which they are final, from one control state. It outlives the operator. */
    static final class Boundaries {
        private CountsEntry counts;
        private long settled = Long.MIN_VALUE;
        private RangeCalls.Collected lastCollected = new RangeCalls.Collected(Long.MIN_VALUE, Long.MIN_VALUE);

        Boundaries(CountsEntry counts) {
            this.counts = counts;
        }

        RangeCalls.Collected lastCollected() {
            return lastCollected;
        }

        void follow(CountsEntry current, long settledThrough) {
            if (current.movedAfter() != counts.movedAfter() && current.movedAfter() < lastCollected.slide()) {
                throw new IllegalStateException(
                        "the boundaries of counts " + counts.id() + " moved under slide " + lastCollected.slide());
            }
            counts = current;
            settled = settledThrough;
        }
    }

    RingOperator(NodeServices services, ClosedInputs inputs, Output ring, Boundaries boundaries, RecentSlides recent) {
        this.services = services;
        this.inputs = inputs;
        this.ring = ring;
        this.boundaries = boundaries;
        this.recent = recent;
    }

    @Override
    public boolean advance() {
        CountsEntry.Layout layout = boundaries.counts.layoutAt(position() + 1).orElseThrow();
        ValueRange range = layout.values().get(ring.feed().id().part());
        Span merged = inputs.merge(position(), Math.min(boundaries.settled, layout.through()), range, recent::add);
        if (merged.through() == position()) {
            return false;
        }
        boundaries.lastCollected = new RangeCalls.Collected(merged.through(), layout.after());
        ring.append(merged);
        Milestone.COLLECTED.passed(services, ring.feed().id(), position());
        return position() == layout.through() || inputs.pull(position(), range).through() > position();
    }

    @Override
    public long position() {
        return ring.position();
    }

    @Override
    public long heapBytes() {
        return inputs.heapBytes();
    }
}
