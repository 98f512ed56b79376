package io.surety.operators.counts;

import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import java.util.List;

/**
 * The prefix counts of one value range over a sliding window. It moves either way, by adding and subtracting the
 * per-slide counts in the range's ring. A {@link MissingSlidesException} leaves it consistent, to be tried again.
 */
public final class RangeWindow {
    /** Totals for (after, through]. Each holds from its slide until the next one's; the first is for after + 1. */
    public record Totals(long after, long through, List<WindowTotal> changes) {}

    /**
     * Starts empty.
     *
     * @param origin slides up to this one count as empty, and are never read
     * @param ranks false if only totals are needed, which spares the tree
     */
    public RangeWindow(SlideLog ring, long origin, long windowSeconds, boolean ranks) {
        throw new UnsupportedOperationException();
    }

    /**
     * Does a few milliseconds of work towards the window that ends at {@code slide}, and says whether it is there.
     * Starts afresh where that is cheaper, or where the ring no longer holds the slides on the way.
     */
    public boolean seek(long slide) {
        throw new UnsupportedOperationException();
    }

    /** Looks ahead from where {@link #seek} arrived, without moving, by one slide or more but not past {@code limit}. */
    public Totals totals(long limit) {
        throw new UnsupportedOperationException();
    }

    /** The value at a rank, from 1, within this range. */
    public long valueAtRank(long rank) {
        throw new UnsupportedOperationException();
    }

    /** The readings in this range that are at most {@code value}. */
    public long countAtMost(long value) {
        throw new UnsupportedOperationException();
    }

    /** The state where {@link #seek} arrived. */
    public byte[] checkpoint() {
        throw new UnsupportedOperationException();
    }

    /** Takes the state from a checkpoint, and returns its slide. */
    public long restore(byte[] checkpoint) {
        throw new UnsupportedOperationException();
    }
}
