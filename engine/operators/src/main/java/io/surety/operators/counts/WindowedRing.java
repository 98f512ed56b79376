package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import java.util.ArrayList;
import java.util.List;

/** A range's ring as one window length sees it: which slides a window holds, and which enter and leave as it moves. */
record WindowedRing(SlideLog log, long origin, long windowSeconds) {
    private static final int MAX_CHANGES_AHEAD = 2048;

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
    CountsReader counts(long slide) {
        byte[] counts = log.get(slide);
        if (counts == null) {
            throw new IllegalStateException("the ring lists counts for slide " + slide + ", but has none");
        }
        return new CountsReader(counts);
    }

    /** The totals that follow {@code start}, from headers alone, until about {@code maxPairs} have entered or left. */
    RangeWindow.Totals totalsAfter(WindowTotal start, long limit, long maxPairs) {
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
        long pairs = 0;
        long slide = from + 1;
        while (true) {
            if (entering == slide) {
                CountsHeader header = header(entering);
                total = total.plus(header, 1);
                pairs += header.pairs();
                entering = log.nextItem(entering);
            }
            if (plusWindow(leaving) == slide) {
                CountsHeader header = header(leaving);
                total = total.plus(header, -1);
                pairs += header.pairs();
                leaving = log.nextItem(leaving);
            }
            changes.add(total.at(slide));
            slide = Math.min(entering, plusWindow(leaving));
            if (slide > end || slide == Long.MAX_VALUE) {
                return new RangeWindow.Totals(from, end, changes);
            }
            if (changes.size() == MAX_CHANGES_AHEAD || pairs >= maxPairs) {
                return new RangeWindow.Totals(from, slide - 1, changes);
            }
        }
    }

    /** Stays at Long.MAX_VALUE, which the log uses for "none". */
    private long plusWindow(long slide) {
        return slide > Long.MAX_VALUE - windowSeconds ? Long.MAX_VALUE : slide + windowSeconds;
    }
}
