package io.surety.workload;

import java.util.function.Consumer;

/** A tenth of the homes send nothing for some seconds, and then drain their backlog oldest first at ten times their rate. */
public record Silence(long fromSecond, long seconds) {
    private static final int ONE_HOME_IN = 10;
    private static final int DRAIN_SPEEDUP = 10;

    public Silence {
        if (seconds < 1) {
            throw new IllegalArgumentException("a silence must last at least a second, not " + seconds);
        }
    }

    /** By this second, they have caught up. */
    public long drainedSecond() {
        return fromSecond + Math.ceilDiv(seconds * DRAIN_SPEEDUP, DRAIN_SPEEDUP - 1);
    }

    /** The silent homes have the plugs below this one. */
    static int endPlug(Trace trace) {
        return trace.firstPlug(trace.homeCount() / ONE_HOME_IN);
    }

    /** Passes a parcel on, with the part of it that the silent homes hold back as another. */
    void send(Parcel parcel, int endPlug, Consumer<Parcel> sent) {
        long sinceMs = parcel.dueMs() - fromSecond * 1000;
        long heldMs = seconds * 1000 + sinceMs / DRAIN_SPEEDUP - sinceMs;
        int cut = sinceMs < 0 || heldMs <= 0
                ? parcel.fromPlug()
                : Math.clamp(endPlug, parcel.fromPlug(), parcel.toPlug());
        if (cut > parcel.fromPlug()) {
            sent.accept(new Parcel(parcel.second(), parcel.fromPlug(), cut, parcel.dueMs() + heldMs, parcel.resend()));
        }
        if (cut < parcel.toPlug()) {
            sent.accept(new Parcel(parcel.second(), cut, parcel.toPlug(), parcel.dueMs(), parcel.resend()));
        }
    }
}
