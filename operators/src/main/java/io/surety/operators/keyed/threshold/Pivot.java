package io.surety.operators.keyed.threshold;

import io.surety.operators.Slice;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link Sides} right as slides come and go and the pivot moves. A move needs the readings that it crosses. Those
 * near the pivot are in a {@link Band}, which is extended ahead of need. A move past the band reads them from the blocks.
 */
final class Pivot {
    // Shares of the band's memory, for one side of the pivot. A side that falls under the margin is extended,
    // and is then the side ahead. A pivot that stays put has none ahead.
    private static final double MARGIN = 1 / 8.0;
    private static final double BEHIND = 1 / 4.0;
    private static final double AHEAD = 1 - BEHIND;
    private static final double EXTENSION = AHEAD - MARGIN;

    private final Sides sides;
    private final WindowReadings window;
    private final BandLimits limits;
    private long value;
    private Band band = new Band(Long.MIN_VALUE, Long.MAX_VALUE);
    // After a jump or a restore, the band is the value alone, with no readings, until a new one is loaded.
    private boolean bandIsLost;
    // Whether prepare had nothing left to do when it was last called, with no block since.
    private boolean wasPrepared;
    private @Nullable BandLoad load;
    // Directions are 1 for up, -1 for down and 0 for neither.
    private int shortDirection;
    private int aheadDirection;

    private long blockCount;
    private long workSinceTidying;
    private long bandBytes;

    Pivot(Sides sides, WindowReadings window, BandLimits limits) {
        this.sides = sides;
        this.window = window;
        this.limits = limits;
    }

    void add(GroupedValues readings) {
        requireNoJump();

        blockCount++;
        wasPrepared = false;
        sides.count(readings, value, 1);
        if (!bandIsLost) {
            band.add(readings, cellPostings(), sides.groupLimit());
        }
        tidyAfter(readings.size());
    }

    void remove(long slide, GroupedValues readings) {
        requireNoJump();

        blockCount--;
        sides.count(readings, value, -1);
        if (!bandIsLost) {
            band.remove(readings);
        }
        if (load != null) {
            load.remove(slide, readings);
        }
        if (sides.readingCount() == 0) {
            band = new Band(Long.MIN_VALUE, Long.MAX_VALUE);
            bandIsLost = false;
            load = null;
            shortDirection = 0;
        }
        tidyAfter(readings.size());
    }

    boolean moveTo(long target, Slice slice) {
        while (value != target) {
            if (load != null
                    && (load.jump() != null
                            || (!band.covers(target) && load.band().covers(target)))) {
                if (!continueLoad(load, slice)) {
                    return false;
                }
                continue;
            }
            long reached = Math.clamp(target, band.low(), band.high());
            if (reached != value) {
                long work = band.cross(new Move(value, reached), sides);
                value = reached;
                slice.spend(work);
                workSinceTidying += work;
            }
            if (reached != target) {
                startJump(new Move(value, target));
            }
        }
        tidyAfter(0);
        return true;
    }

    boolean prepare(Slice slice) {
        if (load == null && bandIsLost) {
            startBand(value, null);
        } else if (load == null && shortDirection != 0) {
            startExtension(shortDirection);
        }
        if (load != null) {
            continueLoad(load, slice);
        }
        wasPrepared = load == null && shortDirection == 0 && !bandIsLost;
        return !wasPrepared;
    }

    /** The band as it was last tidied, and all that a load may take. */
    long heapBytes() {
        return bandBytes + (load == null ? 0 : load.maxBytes());
    }

    /** The band is left out: it is far larger than the counts, and slices of the blocks give it back. */
    void write(ByteWriter out) {
        requireNoJump();
        sides.write(out.putSigned(value).putVarint(blockCount));
    }

    void restore(ByteReader in) {
        value = in.getSigned();
        blockCount = in.getVarint();
        sides.restore(in);
        loseBand();
    }

    /**
     * Half of a jump's time goes on the new band, so that is left to {@link #prepare}, after the result. But if that
     * has not been keeping up, the next move would read every block again.
     */
    private void startJump(Move jump) {
        if (wasPrepared) {
            load = BandLoad.ofJumpAlone(jump);
        } else {
            startBand(jump.to(), jump);
        }
        wasPrepared = false;
        loseBand();
    }

    private void loseBand() {
        band = new Band(value, value);
        bandBytes = 0;
        bandIsLost = true;
    }

    private void startBand(long centre, @Nullable Move jump) {
        Band fresh = new Band(Long.MIN_VALUE, Long.MAX_VALUE);
        load = new BandLoad(fresh, centre, share(BEHIND), share(BEHIND), blockCount, jump);
    }

    private void startExtension(int direction) {
        aheadDirection = direction;
        band.trim(value, -direction, share(BEHIND));
        Band fresh =
                direction > 0 ? new Band(band.high() + 1, Long.MAX_VALUE) : new Band(Long.MIN_VALUE, band.low() - 1);
        load = new BandLoad(fresh, value, share(EXTENSION), share(EXTENSION), blockCount, null);
    }

    private boolean continueLoad(BandLoad current, Slice slice) {
        if (!current.advance(window, sides, cellPostings(), slice)) {
            return false;
        }
        Move jump = current.jump();
        load = null;
        value = jump == null ? value : jump.to();
        if (!current.fillsBand()) {
            loseBand();
            return true;
        }
        if (bandIsLost) {
            band = current.band();
            bandIsLost = false;
        } else {
            band.join(current.band());
        }
        tidy();
        return true;
    }

    /** Tidying visits every cell, so it waits until other work has paid for that. */
    private void tidyAfter(long work) {
        workSinceTidying += work;
        if (!bandIsLost && workSinceTidying > 8L * band.cellCount()) {
            tidy();
        }
    }

    private void tidy() {
        workSinceTidying = 0;
        band.mergeEmptyCells();
        long low = band.low();
        long high = band.high();
        long below = band.bytesBeyond(value, -1);
        long above = band.bytesBeyond(value, 1);
        band.trim(value, -1, share(aheadDirection < 0 ? AHEAD : BEHIND));
        band.trim(value, 1, share(aheadDirection > 0 ? AHEAD : BEHIND));
        bandBytes = band.heapBytes();
        if (load != null && (load.band().low() > high ? band.high() != high : band.low() != low)) {

            load = null;
        }
        boolean shortAbove = above < share(MARGIN) && band.high() < Long.MAX_VALUE;
        boolean shortBelow = below < share(MARGIN) && band.low() > Long.MIN_VALUE;
        shortDirection = shortAbove && (!shortBelow || above <= below) ? 1 : shortBelow ? -1 : 0;
    }

    private long share(double share) {
        return (long) (share * (double) limits.bytes(sides.readingCount(), sides.groupLimit()));
    }

    private int cellPostings() {
        return limits.cellPostings(sides.readingCount() / Math.max(1, blockCount));
    }

    private void requireNoJump() {
        if (load != null && load.jump() != null) {
            throw new IllegalStateException("the window moved while its threshold was moving");
        }
    }
}
