package io.surety.operators.keyed.aggregate;

import io.surety.operators.Slice;
import io.surety.query.plan.Schedule;
import io.surety.query.plan.WindowAggregate.Kind;
import java.util.function.LongUnaryOperator;

/**
 * MIN, MAX or ARG_MIN. One queue of candidates would hold every reading of a rising column, such as the time. So the window keeps
 * one candidate for each period of about sqrt(window / slide) results, and the oldest period's worth of blocks is read
 * again, ahead of expiry, for one candidate a result.
 */
public final class Extremes implements Copyable {
    private static final int WORK_PER_READING = 4;

    private final CandidateQueues whole = new CandidateQueues();
    private final CandidateQueues oldest = new CandidateQueues();
    private final WindowReadings window;
    // The first slide of each window, and of each period. Periods start where windows do.
    private final LongUnaryOperator windowStarts;
    private final LongUnaryOperator periodStarts;

    /** By a slide, the last of the period that would start with its window. */
    private final LongUnaryOperator periodEnds;

    private final boolean hasLongPeriods;

    // Inverting every bit reverses the order of values.
    private final long flip;
    private final boolean byTime;
    private long heldPieces;
    private Bookmark reread = Bookmark.after(Long.MIN_VALUE);
    private long wantedThrough = Long.MIN_VALUE;

    public Extremes(Kind kind, WindowReadings window, long windowSeconds, Schedule schedule) {
        this.window = window;
        if (schedule.calendar() != null) {
            windowStarts = slide -> schedule.endBefore(slide) + 1;
            periodStarts = windowStarts;
            periodEnds = schedule::endFrom;
            hasLongPeriods = false;
        } else {
            Schedule.EvenSteps steps = schedule.evenSteps();
            long periodSeconds =
                    steps.stepSeconds() * (long) Math.sqrt((double) Math.ceilDiv(windowSeconds, steps.stepSeconds()));
            long firstSlide = schedule.startOf(steps.offsetSeconds(), windowSeconds) + 1;
            Schedule starts = Schedule.every(steps.stepSeconds(), firstSlide);
            windowStarts = starts::endThrough;
            periodStarts = Schedule.every(periodSeconds, firstSlide)::endThrough;
            periodEnds = slide -> starts.endThrough(slide) + periodSeconds - 1;
            hasLongPeriods = periodSeconds > steps.stepSeconds();
        }
        this.flip = kind == Kind.MAX ? -1 : 0;
        this.byTime = kind == Kind.ARG_MIN;
    }

    @Override
    public void copyFrom(Copyable source) {
        Extremes other = (Extremes) source;
        whole.copyFrom(other.whole);
        oldest.copyFrom(other.oldest);
        heldPieces = other.heldPieces;
        reread = other.reread;
        wantedThrough = other.wantedThrough;
    }

    @Override
    public void grow(int groupLimit) {
        whole.grow(groupLimit);
        oldest.grow(groupLimit);
    }

    @Override
    public void add(long slide, GroupedValues readings) {
        offer(whole, slide, periodStarts.applyAsLong(slide), readings);
        if (heldPieces++ == 0 && hasLongPeriods) {
            // Otherwise the first expiry would have a whole period to read at once.
            wantPeriodFrom(slide);
        }
    }

    @Override
    public void remove(long slide, GroupedValues readings) {
        int[] groups = readings.groups();
        for (int i = 0; i < readings.size(); i++) {
            whole.expire(groups[i], slide);
            oldest.expire(groups[i], slide);
        }
        heldPieces--;
        wantPeriodFrom(slide);
    }

    @Override
    public boolean catchUp(Slice slice) {
        while (reread.through() < wantedThrough) {
            long slide = window.nextBlock(reread.through());
            if (slide > wantedThrough) {
                return true;
            }
            if (slice.isOver()) {
                return false;
            }
            reread = window.read(slide, reread, slice, readings -> {
                offer(oldest, slide, windowStarts.applyAsLong(slide), readings);
                slice.spend((long) WORK_PER_READING * readings.size());
            });
        }
        return true;
    }

    @Override
    public boolean isEmpty(int group) {
        return whole.isEmpty(group) && oldest.isEmpty(group);
    }

    @Override
    public int bytesPerGroup() {
        return 2 * CandidateQueues.BYTES_PER_GROUP;
    }

    @Override
    public long growingBytes() {
        return whole.bytes() + oldest.bytes();
    }

    public long extreme(int group) {
        if (byTime) {
            return (whole.headSlide(group) < oldest.headSlide(group) ? whole : oldest).headValue(group);
        }
        return Math.min(whole.headValue(group), oldest.headValue(group)) ^ flip;
    }

    private void wantPeriodFrom(long slide) {
        wantedThrough = periodEnds.applyAsLong(slide);
    }

    private void offer(CandidateQueues queues, long slide, long periodStart, GroupedValues readings) {
        int[] groups = readings.groups();
        long[] values = readings.values();
        for (int i = 0; i < readings.size(); i++) {
            if (byTime) {
                queues.offerAsFirst(groups[i], slide, periodStart, values[i]);
            } else {
                queues.offer(groups[i], slide, periodStart, values[i] ^ flip);
            }
        }
    }
}
