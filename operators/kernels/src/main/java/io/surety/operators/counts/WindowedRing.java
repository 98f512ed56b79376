package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range's ring as one window length sees it: which slides a window holds, and which enter and leave as it moves. */
record WindowedRing(SlideLog log, long origin, long windowSeconds) {
    private static final int MAX_CHANGES_AHEAD = 2048;
    /** Each group costs a search. */
    private static final long WORK_PER_TABLE_BYTE = 50;

    WindowedRing {
        if (windowSeconds < 1) {
            throw new IllegalArgumentException("windowSeconds must be positive, not " + windowSeconds);
        }
    }

    /** The window that ends at {@code slide} holds the ring's slides (after(slide), through(slide)]. */
    long after(long slide) {
        return slide <= plusWindow(origin) ? origin : slide - windowSeconds;
    }

    long through(long slide) {
        return Math.max(origin, slide);
    }

    boolean holds(long after, long through) {
        return after >= through || (after >= origin && log.heldThrough(after) >= through);
    }

    void require(long after, long through) {
        if (!holds(after, through)) {
            throw missing(log.heldThrough(after) + 1);
        }
    }

    static MissingSlidesException missing(long slide) {
        return new MissingSlidesException("the ring lacks slide " + slide);
    }

    /** Of a slide that has counts. */
    CountsHeader header(long slide) {
        return CountsHeader.read(new ByteReader(log.getPart(slide, 0, CountsHeader.MAX_BYTES)));
    }

    /** Of a slide that has counts. */
    byte[] counts(long slide) {
        byte[] counts = log.get(slide);
        if (counts == null) {
            throw new IllegalStateException("the ring lists counts for slide " + slide + ", but has none");
        }
        return counts;
    }

    /**
     * The totals that follow {@code start}, with no pair decoded, until moving a tree over them would be about so much work.
     *
     * @param startGroups each group's readings at the start; null if they are not wanted
     */
    RangeWindow.Totals totalsAfter(WindowTotal start, @Nullable GroupTable startGroups, long limit, long maxWork) {
        long from = start.slide();
        long enteringHeld = log.heldThrough(through(from));
        long leavingHeld = log.heldThrough(after(from));
        long end = Math.min(limit, Math.min(enteringHeld, plusWindow(leavingHeld)));
        if (end <= from) {
            throw missing(Math.min(enteringHeld, leavingHeld) + 1);
        }
        List<WindowTotal> changes = new ArrayList<>();
        WindowTotal total = start;
        long entering = log.nextItem(through(from));
        long leaving = log.nextItem(after(from));
        GroupTable groups = startGroups;
        long work = 0;
        long slide = from + 1;
        while (true) {
            for (int sign = 1; sign >= -1; sign -= 2) {
                long item = sign > 0 ? entering : leaving;
                if ((sign > 0 ? item : plusWindow(item)) == slide) {
                    CountsHeader header = header(item);
                    total = total.plus(header, sign);
                    work += header.pairs() * (header.grouped() ? GroupTrees.WORK_PER_PAIR : 1);
                    if (groups != null && header.grouped()) {
                        groups = groups.plus(GroupedCounts.readingsByGroup(counts(item)), sign);
                        work += groups.bytes().length * WORK_PER_TABLE_BYTE;
                    }
                }
            }
            entering = entering == slide ? log.nextItem(entering) : entering;
            leaving = plusWindow(leaving) == slide ? log.nextItem(leaving) : leaving;
            changes.add(groups == null ? total.at(slide) : total.at(slide).with(groups));
            slide = Math.min(entering, plusWindow(leaving));
            if (slide > end || slide == Long.MAX_VALUE) {
                return new RangeWindow.Totals(from, end, changes);
            }
            if (changes.size() == MAX_CHANGES_AHEAD || work >= maxWork) {
                return new RangeWindow.Totals(from, slide - 1, changes);
            }
        }
    }

    /** Stays at Long.MAX_VALUE, which the log uses for "none". */
    private long plusWindow(long slide) {
        return slide > Long.MAX_VALUE - windowSeconds ? Long.MAX_VALUE : slide + windowSeconds;
    }
}
