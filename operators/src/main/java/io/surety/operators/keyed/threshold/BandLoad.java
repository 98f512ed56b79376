package io.surety.operators.keyed.threshold;

import io.surety.operators.Slice;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.WindowReadings;
import org.jspecify.annotations.Nullable;

/**
 * Fills a band from a slice of each block in the window, oldest first, while the window may move on. Nobody knows which
 * range of values will fit, so the band starts unbounded and loses its far cells whenever it is ahead of its pace.
 */
final class BandLoad {
    /** The share of its memory that a load may take at once, before the first blocks have shown how values lie. */
    private static final double HEAD_START = 1 / 16.0;

    private static final int MIN_CELL_POSTINGS = 4;
    private static final int WORK_PER_POSTING = 3;

    private final Band band;
    private final long centre;
    private final long bytesBelow;
    private final long bytesAbove;
    private final long expectedBlocks;
    private final @Nullable Move jump;
    private boolean fillsBand = true;
    private long loadedThrough = Long.MIN_VALUE;
    private long loadedBlocks;
    private long readingsSinceTrim;

    /** @param jump a move to apply to every block on the way, if the pivot has left its band */
    BandLoad(Band band, long centre, long bytesBelow, long bytesAbove, long expectedBlocks, @Nullable Move jump) {
        this.band = band;
        this.centre = centre;
        this.bytesBelow = bytesBelow;
        this.bytesAbove = bytesAbove;
        this.expectedBlocks = expectedBlocks;
        this.jump = jump;
    }

    /** Applies a jump to every block, and keeps nothing. */
    static BandLoad ofJumpAlone(Move jump) {
        BandLoad load = new BandLoad(new Band(jump.high(), jump.high()), jump.to(), 0, 0, 0, jump);
        load.fillsBand = false;
        return load;
    }

    long maxBytes() {
        return bytesBelow + bytesAbove;
    }

    boolean fillsBand() {
        return fillsBand;
    }

    Band band() {
        return band;
    }

    @Nullable
    Move jump() {
        return jump;
    }

    void remove(long slide, GroupedValues readings) {
        if (slide <= loadedThrough) {
            band.remove(readings);
        }
    }

    /** Reads more blocks, and says whether it has read the whole window. */
    boolean advance(WindowReadings window, Sides sides, int cellPostings, Slice slice) {
        while (!slice.isOver()) {
            long slide = window.nextBlock(loadedThrough);
            if (slide == Long.MAX_VALUE) {
                return true;
            }
            GroupedValues readings = jump == null
                    ? window.between(slide, band.low(), band.high(), slice)
                    : window.between(
                            slide, Math.min(band.low(), jump.low()), Math.max(band.high(), jump.high()), slice);
            if (jump != null) {
                sides.cross(readings, jump);
            }
            loadedThrough = slide;
            loadedBlocks++;
            if (fillsBand) {
                keep(readings, cellPostings, sides.groupLimit());
                slice.spend((long) WORK_PER_POSTING * readings.size());
            }
        }
        return false;
    }

    private void keep(GroupedValues readings, int cellPostings, int groupLimit) {
        double pace = Math.min(1, HEAD_START + (double) loadedBlocks / (double) Math.max(1, expectedBlocks));
        // Cells split at the same pace, so they do it while they are small.
        band.add(readings, Math.max(MIN_CELL_POSTINGS, (int) (pace * cellPostings)), groupLimit);
        readingsSinceTrim += readings.size();
        if (readingsSinceTrim > 8L * band.cellCount()) {
            readingsSinceTrim = 0;
            band.trim(centre, -1, (long) (pace * (double) bytesBelow));
            band.trim(centre, 1, (long) (pace * (double) bytesAbove));
        }
    }
}
