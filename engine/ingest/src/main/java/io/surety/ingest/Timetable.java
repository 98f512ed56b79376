package io.surety.ingest;

import io.surety.protocol.Outage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * When a stream's slides close, given all its terms. A slide keeps the lateness that it began with, since its readings
 * may be on their way. The rest of the newest timing applies to every slide that is open, so a hold can be extended or ended.
 */
public final class Timetable {
    /** Of the slides (after, next one's after]. Under tentative terms it is not known yet, but lies in [leastMs, ms]. */
    private record Lateness(long after, long leastMs, long ms) {}

    /** Slides could be held for so long, up to some time. */
    private record Holding(long latenessMs, long untilMs) {}

    private final List<Lateness> latenesses = new ArrayList<>();
    private final List<Holding> holdings = new ArrayList<>();
    private final Timing timing;

    /** {@code first} stands in for terms that have no timing, or for none. */
    public Timetable(Timing first, List<Terms> terms, boolean wallClock) {
        Timing newest = first;
        latenesses.add(new Lateness(Long.MIN_VALUE, first.latenessMs(), first.latenessMs()));
        for (int index = 0; index < terms.size(); index++) {
            newest = Objects.requireNonNullElse(terms.get(index).timing(), first);
            addLateness(terms.get(index), newest.latenessMs());
            Outage outage = newest.under(wallClock).outage();
            if (outage != null) {
                // Every partition has heard of settled terms by the time of their first slide.
                boolean ended =
                        index + 1 < terms.size() && !terms.get(index + 1).tentative();
                holdings.add(new Holding(
                        outage.latenessMs(), ended ? terms.get(index + 1).fromSlide() * 1000 : Long.MAX_VALUE));
            }
        }
        timing = newest.under(wallClock);
    }

    private void addLateness(Terms terms, long ms) {
        Lateness last = latenesses.getLast();
        long after = Math.max(terms.fromSlide(), Long.MIN_VALUE + 1) - 1;
        Lateness next = terms.tentative()
                ? new Lateness(after, Math.min(last.leastMs, ms), Math.max(last.ms, ms))
                : new Lateness(after, ms, ms);
        if (next.leastMs != last.leastMs || next.ms != last.ms) {
            if (after == last.after) {
                latenesses.removeLast();
            }
            latenesses.add(next);
        }
    }

    public Timing timing() {
        return timing;
    }

    /** The longest that it may turn out to be. */
    public long latenessMs(long slide) {
        return latenesses.get(indexOf(slide)).ms;
    }

    /** When a slide closes, unless it or an earlier one is kept open. */
    public long dueAtMs(long slide) {
        return slide * 1000 + latenessMs(slide);
    }

    /** When a slide and all before it have come due. After a cut in the lateness, that is later than its own time. */
    public long closesAtMs(long slide) {
        long atMs = dueAtMs(slide);
        for (int index = indexOf(slide); index > 0; index--) {
            atMs = Math.max(atMs, dueAtMs(latenesses.get(index).after));
        }
        return atMs;
    }

    /** How long after its end that is. */
    public long closesAfterMs(long slide) {
        return closesAtMs(slide) - slide * 1000;
    }

    /** Whether a slide is due at a time by one lateness that it may turn out to have, and not by another. */
    public boolean isInDoubt(long slide, long clockMs) {
        return slide * 1000 + latenesses.get(indexOf(slide)).leastMs <= clockMs && clockMs < dueAtMs(slide);
    }

    /** The newest slide that is closed at a time, unless some are held. */
    public long dueThrough(long clockMs) {
        for (int index = 0; ; index++) {
            Lateness lateness = latenesses.get(index);
            long due = Math.max(lateness.after, Math.floorDiv(clockMs - lateness.ms, 1000));
            if (index == latenesses.size() - 1 || due < latenesses.get(index + 1).after) {
                return due;
            }
        }
    }

    /** The newest slide that is due at a time and can no longer be held, whether or not earlier ones are open. */
    public long newestLate(long clockMs) {
        int index = latenesses.size() - 1;
        long due = Math.floorDiv(clockMs - latenesses.get(index).ms, 1000);
        while (index > 0 && due <= latenesses.get(index).after) {
            long last = latenesses.get(index--).after;
            due = Math.min(last, Math.floorDiv(clockMs - latenesses.get(index).ms, 1000));
        }
        return unheld(due, clockMs);
    }

    /** The newest slide up to which none takes readings at a time, held or not. */
    public long lateThrough(long clockMs) {
        return unheld(dueThrough(clockMs), clockMs);
    }

    /** The newest slide that has been closed for {@code remember} at a time, however long any terms let it be held. */
    public long forgottenThrough(long clockMs) {
        long closedMs = clockMs - timing.rememberMs();
        long through = dueThrough(closedMs);
        for (Holding holding : holdings) {
            if (closedMs < holding.untilMs) {
                through = Math.min(through, Math.floorDiv(closedMs - holding.latenessMs, 1000));
            }
        }
        return through;
    }

    private long unheld(long due, long clockMs) {
        Outage outage = timing.outage();
        return outage == null ? due : Math.min(due, Math.floorDiv(clockMs - outage.latenessMs(), 1000));
    }

    private int indexOf(long slide) {
        int index = latenesses.size() - 1;
        while (index > 0 && latenesses.get(index).after >= slide) {
            index--;
        }
        return index;
    }
}
