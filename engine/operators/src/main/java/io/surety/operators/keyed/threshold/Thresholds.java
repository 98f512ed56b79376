package io.surety.operators.keyed.threshold;

import io.surety.operators.Slice;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.Restorable;
import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.operators.keyed.index.DamagedIndexException;
import io.surety.operators.keyed.index.IndexReader;
import io.surety.operators.keyed.index.Search;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.query.plan.Quantile;
import java.util.function.LongConsumer;

/**
 * Whether each group's quantile is above a threshold: it is when too few readings are at most the threshold. Those are
 * counted against a pivot, which follows the threshold by finding the readings between the two.
 */
public final class Thresholds implements Restorable {
    private static final int FORMAT = 3;

    /** A move is a leap if it crosses this share of the window, and several times the readings that came since the last. */
    private static final double LEAP_SHARE = 1 / 16.0;

    private static final int LEAP_SLIDES = 4;

    private final WindowReadings window;
    private final Motion motion;
    private final IndexReader index;
    private final Search search;
    private final Sides sides;
    private final Rungs rungs;
    private final Upkeep upkeep;
    private long pivot;
    private boolean hasPivot;
    // While the counts are on their way to the pivot, 1 for up and -1 for down.
    private int direction;
    private long readingCount;
    private long changedSinceMove;
    private long crossed;
    private long stretchesMissed;

    /** It tells {@code beforeGrowth} of bytes that are about to be taken at one stroke */
    public Thresholds(
            Quantile quantile,
            Motion motion,
            WindowReadings window,
            long windowSeconds,
            IndexReader index,
            LongConsumer beforeGrowth) {
        this.window = window;
        this.motion = motion;
        this.index = index;
        sides = new Sides(quantile);
        rungs = new Rungs(window, beforeGrowth);
        upkeep = new Upkeep(window, windowSeconds, motion, index, rungs);
        search = index.newSearch(this::cross);
    }

    @Override
    public void grow(int groupLimit) {
        sides.grow(groupLimit);
        rungs.grow(groupLimit);
    }

    @Override
    public void add(long slide, GroupedValues readings) {
        count(readings, 1);
        rungs.add(readings);
    }

    @Override
    public void remove(long slide, GroupedValues readings) {
        count(readings, -1);
        rungs.remove(slide, readings);
    }

    private void count(GroupedValues readings, int delta) {
        if (direction != 0) {
            throw new IllegalStateException("the window moved while its threshold was moving");
        }
        sides.count(readings, pivot, delta);
        readingCount += (long) delta * readings.size();
        changedSinceMove += readings.size();
    }

    @Override
    public boolean digest(Slice slice) {
        return !needsUpkeep() || upkeep.pay(pivot, stretchesMissed, slice);
    }

    /** Indexes readings that the threshold may soon cross, and says whether more are waiting. */
    public boolean prepare(Slice slice) {
        return needsUpkeep() && upkeep.prepare(pivot, slice);
    }

    private boolean needsUpkeep() {
        return hasPivot && motion != Motion.NONE && direction == 0 && window.isBetweenSlides();
    }

    /** Works towards a new threshold, and says whether it is there. The window must stay as it is until then. */
    public boolean moveTo(long threshold, Slice slice) {
        while (direction != 0 || pivot != threshold) {
            if (direction == 0) {
                startMove(threshold);
            } else if (!continueMove(slice)) {
                return false;
            }
        }
        if (changedSinceMove > 0) {
            stretchesMissed = search.takeStretchesRead();
        }
        changedSinceMove = 0;
        hasPivot = true;
        return true;
    }

    private void startMove(long target) {
        long from = readingCount == 0 ? target : nearestTo(target);
        if (upkeep.expectsLeaps()) {
            noteMove(upkeep.untiedShareBetween(pivot, target) * (double) readingCount);
        }
        if (from != pivot && readingCount > 0) {
            sides.jumpTo(rungs.at(from));
        }
        pivot = target;
        crossed = 0;
        direction = Long.compare(target, from);
        search.start(Math.min(from, target) + 1, Math.max(from, target), target > from);
    }

    /** The pivot or a rung, whichever has fewest readings between it and the target. */
    private long nearestTo(long target) {
        boolean rising = target > pivot;
        Long before = rising ? rungs.values().floor(target) : rungs.values().ceiling(target);
        Long beyond = rising ? rungs.values().higher(target) : rungs.values().lower(target);
        long onTheWay = before == null ? pivot : rising ? Math.max(pivot, before) : Math.min(pivot, before);
        return beyond != null && upkeep.shareBetween(beyond, target) < upkeep.shareBetween(onTheWay, target)
                ? beyond
                : onTheWay;
    }

    private boolean continueMove(Slice slice) {
        try {
            if (!search.advance(slice)) {
                return false;
            }
            direction = 0;
            noteMove((double) crossed);
        } catch (DamagedIndexException dropped) {
            sides.jumpToBottom();
            direction = 1;
            crossed = -readingCount;
            search.start(Long.MIN_VALUE, pivot, true);
        }
        return true;
    }

    private void noteMove(double readings) {
        if (readings > LEAP_SHARE * (double) readingCount && readings > (double) LEAP_SLIDES * changedSinceMove) {
            upkeep.leapt();
        }
    }

    private void cross(int[] ids, int count) {
        window.toGroups(ids, count);
        sides.cross(ids, count, direction);
        crossed += count;
    }

    @Override
    public boolean isEmpty(int group) {
        return sides.isEmpty(group);
    }

    @Override
    public int bytesPerGroup() {
        return Sides.BYTES_PER_GROUP + rungs.bytesPerGroup();
    }

    @Override
    public long growingBytes() {
        return sides.growingBytes() + rungs.growingBytes() + index.heapBytes();
    }

    /** The verdict that {@link #findChanged} last reached. */
    public boolean isAbove(int group) {
        return sides.isAbove(group);
    }

    @Override
    public void findChanged(GroupSet touched, GroupSet changed) {
        sides.judge(changed);
    }

    public void close() {
        index.close();
    }

    /** The first format has a count of blocks after the pivot, which is never 0. Later ones have 0, and their number. */
    @Override
    public void write(ByteWriter out) {
        out.putSigned(pivot).putVarint(0).putVarint(FORMAT);
        out.putBoolean(hasPivot).putVarint(readingCount).putSigned(upkeep.leapsThrough());
        sides.write(out);
        rungs.write(out);
        index.write(out);
    }

    @Override
    public void restore(ByteReader in) {
        pivot = in.getSigned();
        if (in.getVarint() > 0) {
            readingCount = in.getVarint();
            sides.restoreFirstFormat(in);
            return;
        }
        if (in.getVarint() != FORMAT) {
            throw new MalformedBytesException("a threshold's checkpoint is of another release");
        }
        hasPivot = in.getBoolean();
        readingCount = in.getVarint();
        upkeep.restore(in.getSigned());
        sides.restore(in);
        rungs.restore(in);
        index.restore(in);
    }
}
