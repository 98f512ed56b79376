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
    private record Lateness(long after, long ms) {}

    private final List<Lateness> latenesses = new ArrayList<>();
    private final Timing timing;

    /** {@code first} stands in for terms that have no timing, or for none. */
    public Timetable(Timing first, List<Terms> terms, boolean wallClock) {
        Timing newest = first;
        latenesses.add(new Lateness(Long.MIN_VALUE, first.latenessMs()));
        for (Terms each : terms) {
            newest = Objects.requireNonNullElse(each.timing(), first);
            if (newest.latenessMs() != latenesses.getLast().ms) {
                latenesses.add(new Lateness(Math.max(each.fromSlide(), Long.MIN_VALUE + 1) - 1, newest.latenessMs()));
            }
        }
        timing = newest.under(wallClock);
    }

    public Timing timing() {
        return timing;
    }

    public long latenessMs(long slide) {
        int index = latenesses.size() - 1;
        while (index > 0 && latenesses.get(index).after >= slide) {
            index--;
        }
        return latenesses.get(index).ms;
    }

    /** When a slide closes, unless it or an earlier one is kept open. */
    public long dueAtMs(long slide) {
        return slide * 1000 + latenessMs(slide);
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

    /** The newest slide that takes no more readings at a time, held or not. */
    public long lateThrough(long clockMs) {
        Outage outage = timing.outage();
        long due = dueThrough(clockMs);
        return outage == null ? due : Math.min(due, Math.floorDiv(clockMs - outage.latenessMs(), 1000));
    }

    /** The newest slide that has been closed for {@code remember} at a time, however long it was held. */
    public long forgottenThrough(long clockMs) {
        return lateThrough(clockMs - timing.rememberMs());
    }
}
