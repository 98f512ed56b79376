package io.surety.stages.root;

import io.surety.control.catalog.Overload;
import io.surety.control.catalog.StreamEntry;
import java.time.Instant;

/** Remembers what has held up one task's results, to word the causes on their labels. */
final class Causes {
    /**
     * What held up the results up to a slide.
     *
     * @param detail starts with a semicolon, past which the record lets the causes of one incident differ
     */
    private record Wait(String waitingFor, String silentNodes, String detail, long sinceMs, long through) {
        static final Wait NONE = new Wait("", "", "", 0, Long.MIN_VALUE);

        String cause() {
            return "waited for " + waitingFor
                    + (silentNodes.isEmpty() ? "" : " while " + silentNodes + " did not answer") + detail;
        }
    }

    /** Results that are late for a reason that has passed, and those that wait behind them. */
    private static final class Backlog {
        long through = Long.MIN_VALUE;
        long mostSlides;

        void begin(long windowEnd, long due) {
            mostSlides = Math.max(windowEnd <= through ? mostSlides : 0, due - windowEnd);
            through = Math.max(windowEnd, due);
        }

        /** Working it off takes all the CPU there is. So an overload is the cause only once the task loses ground. */
        boolean holds(long windowEnd, long due, boolean overloaded) {
            boolean behind = windowEnd <= through;
            if (behind && (!overloaded || due - windowEnd < mostSlides)) {
                through = Math.max(windowEnd, due);
            }
            mostSlides = Math.max(mostSlides, due - windowEnd);
            return behind;
        }
    }

    private final Circumstances seen;
    private final Backlog afterOutage = new Backlog();
    /** Of the results that were overdue when this controller began, as after a stop of the whole cluster. */
    private final Backlog inherited = new Backlog();

    private boolean began;

    private Wait latest = Wait.NONE;

    /** Of the waits of one hold-up, since the last is often only the brief work that follows its end. */
    private Wait longest = Wait.NONE;

    private long longestMs;

    /** The last overload, and the slide up to which results may bear its marks. */
    private String overloadCause = "";

    private long overloadThrough = Long.MIN_VALUE;
    private long fallbackThrough = Long.MIN_VALUE;

    Causes(Circumstances seen) {
        this.seen = seen;
    }

    /** For a result that an overload has moved to its fallback. */
    void noteFallback(long windowEnd) {
        noteOverload(windowEnd);
        fallbackThrough = Math.max(fallbackThrough, windowEnd);
    }

    private void noteOverload(long windowEnd) {
        Overload overload = seen.overload();
        if (overload.declared()) {
            overloadCause = overload.cause();
            overloadThrough = Math.max(overloadThrough, windowEnd);
        }
    }

    void noteWait(StreamEntry stream, long windowEnd, String waitingFor) {
        noteWait(stream, windowEnd, waitingFor, "");
    }

    /** A result that waits holds up every later one that is due by then. */
    void noteWait(StreamEntry stream, long windowEnd, String waitingFor, String detail) {
        var _ = followsOutage(stream, windowEnd);
        long nowMs = seen.nowMs();
        long through = Math.max(windowEnd, stream.timetable().dueThrough(nowMs));
        String silent = seen.silentNodes();
        boolean sameHoldUp = windowEnd <= latest.through;
        boolean sameWait = sameHoldUp && waitingFor.equals(latest.waitingFor) && silent.equals(latest.silentNodes);
        if (sameHoldUp && !sameWait && (windowEnd > longest.through || nowMs - latest.sinceMs > longestMs)) {
            longest = new Wait(latest.waitingFor, latest.silentNodes, latest.detail, latest.sinceMs, through);
            longestMs = nowMs - latest.sinceMs;
        }
        latest = new Wait(waitingFor, silent, detail, sameWait ? latest.sinceMs : nowMs, through);
    }

    /** Notes an overload too, unless the result is late for an earlier reason. */
    private boolean followsOutage(StreamEntry stream, long windowEnd) {
        long due = stream.timetable().dueThrough(seen.nowMs());
        boolean overloaded = seen.overload().declared();
        if (!began && !overloaded && windowEnd < stream.timetable().dueThrough(tookOverAtMs())) {
            inherited.begin(windowEnd, due);
        }
        began = true;
        if (seen.heldLately(stream)) {
            afterOutage.begin(windowEnd, due);
        }
        boolean outage = afterOutage.holds(windowEnd, due, overloaded);
        if (!inherited.holds(windowEnd, due, overloaded) && !outage) {
            noteOverload(windowEnd);
        }
        return outage;
    }

    private long tookOverAtMs() {
        return seen.nowMs() - seen.ledForMs();
    }

    /** Why a result that is decided now is delayed or degraded, if it is. */
    String of(StreamEntry stream, long windowEnd, long ceilingMs) {
        boolean late = seen.nowMs() > windowEnd * 1000 + ceilingMs;
        if (followsOutage(stream, windowEnd) && (late || windowEnd > fallbackThrough)) {
            return "outage: seconds of stream " + stream.name()
                    + " were short of readings, and were held for their backlog";
        }
        if (windowEnd <= overloadThrough) {
            return "overload: " + overloadCause;
        }
        long tookOverAtMs = tookOverAtMs();
        long sinceEndMs = tookOverAtMs - windowEnd * 1000;
        if (windowEnd <= latest.through && sinceEndMs <= ceilingMs) {
            return (windowEnd <= longest.through && longestMs > seen.nowMs() - latest.sinceMs ? longest : latest)
                    .cause();
        }
        if (sinceEndMs > Math.min(ceilingMs, stream.schema().latenessMs())) {
            return "it was still undecided when " + seen.controller() + " took over as controller; that was at "
                    + Instant.ofEpochSecond(tookOverAtMs / 1000);
        }
        return late ? "the task was catching up" : "";
    }
}
