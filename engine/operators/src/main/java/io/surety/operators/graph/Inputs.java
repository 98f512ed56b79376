package io.surety.operators.graph;

import io.surety.storage.block.BlockSource;
import org.jspecify.annotations.Nullable;

/** The receiving ends of an operator's edges. */
public interface Inputs {
    /**
     * One slide or more past {@code slide}, or null if they have yet to come. The host then pulls them, and calls the
     * operator again. Asking past a slide lets go of those up to it.
     *
     * @param edge its place among the vertex's inputs
     */
    default @Nullable Delivery past(int edge, long slide) {
        Delivery delivery = ahead(edge, slide);
        return delivery == null ? null : delivery.upTo(closedThrough());
    }

    /** Like {@link #past}, with the slides that have come but have not closed here. */
    @Nullable
    Delivery ahead(int edge, long slide);

    /** The local edge: the blocks of the partition that the operator runs at. */
    BlockSource blocks();

    /** The last slide that this partition has closed. */
    long closedThrough();
}
