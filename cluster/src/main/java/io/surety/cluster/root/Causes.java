package io.surety.cluster.root;

import io.surety.cluster.catalog.Overload;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.net.ClusterClock;
import java.util.function.Supplier;

/** Remembers what has held up one task's results, to word the causes on their labels. */
final class Causes {
    /** Rows that follow this hard on late globals are not what held a result up. */
    private static final long ROWS_FOLLOW_MS = 300;

    private final ClusterClock clock;
    private final Supplier<Overload> overload;
    private final long startedAtMs;
    private long exactGlobalsAtMs;

    /** Why the results up to a slide were held up, as seen when the last of them needed a remedy or came due. */
    private String obstacle = "";

    private long obstacleThrough = Long.MIN_VALUE;

    /** The last overload, and the slide up to which results may bear its marks. */
    private String overloadCause = "";

    private long overloadThrough = Long.MIN_VALUE;

    Causes(ClusterClock clock, Supplier<Overload> overload) {
        this.clock = clock;
        this.overload = overload;
        this.startedAtMs = clock.nowMs();
    }

    void noteExactGlobals() {
        exactGlobalsAtMs = clock.nowMs();
    }

    void noteOverload(long windowEnd) {
        if (overload.get().declared()) {
            overloadCause = overload.get().cause();
            overloadThrough = Math.max(overloadThrough, windowEnd);
        }
    }

    /** A result that waits holds up every later one that is due by then. */
    void noteWait(StreamEntry stream, long windowEnd, String waitingFor) {
        noteOverload(windowEnd);
        obstacle = waitingFor;
        obstacleThrough = Math.max(windowEnd, stream.schema().closedThrough(clock.nowMs()));
    }

    void noteWaitForRows(StreamEntry stream, long windowEnd, String waitingFor) {
        boolean globalsWereLate = windowEnd <= obstacleThrough && clock.nowMs() - exactGlobalsAtMs < ROWS_FOLLOW_MS;
        noteWait(stream, windowEnd, globalsWereLate ? obstacle : waitingFor);
    }

    /** A result that was already late for want of its input keeps that cause. */
    void noteWaitForGather(StreamEntry stream, long windowEnd, String waitingFor) {
        if (windowEnd > obstacleThrough) {
            noteWait(stream, windowEnd, waitingFor);
        }
    }

    /** Why a result that is decided now is delayed or degraded, if it is. */
    String of(StreamEntry stream, long windowEnd, long ceilingMs) {
        noteOverload(windowEnd);
        if (windowEnd <= overloadThrough) {
            return "overload: " + overloadCause;
        }
        if (windowEnd <= obstacleThrough) {
            return "waited for " + obstacle;
        }
        if (startedAtMs > windowEnd * 1000 + Math.min(ceilingMs, stream.schema().latenessMs())) {
            return "the controller changed over";
        }
        return clock.nowMs() > windowEnd * 1000 + ceilingMs ? "the task was catching up" : "";
    }
}
