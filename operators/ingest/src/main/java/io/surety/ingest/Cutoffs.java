package io.surety.ingest;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;

/** Which readings are too late or too early for a partition. No change of timing takes back a refusal. Replicated. */
final class Cutoffs {
    private final Timing first;
    private Timetable timetable;
    private int termCount;
    private boolean wallClock;
    private long lateThrough;
    private long forgottenThrough = Long.MIN_VALUE;

    /** Batches that reached the cluster before this time may have been sent again, and refused under a shorter ahead. */
    private long aheadRaisedAtMs = Long.MIN_VALUE;

    /** The least that has been raised, since an attempt may outlast several changes. */
    private long shorterAheadMs = Long.MAX_VALUE;

    Cutoffs(PartitionSpec spec) {
        first = Timing.of(spec.schema(), null);
        timetable = new Timetable(first, List.of(), false);
        lateThrough = spec.origin();
    }

    Timetable timetable() {
        return timetable;
    }

    Timing timing() {
        return timetable.timing();
    }

    void follow(List<Terms> terms, boolean wall, long clockMs, long closedThrough) {
        if (terms.size() == termCount && (wallClock || !wall)) {
            return;
        }
        Timetable before = timetable;
        adopt(terms, wallClock || wall);
        if (!timing().equals(before.timing())) {
            forgottenThrough = Math.max(forgottenThrough, Math.min(closedThrough, before.forgottenThrough(clockMs)));
        }
        if (timing().aheadMs() > before.timing().aheadMs()) {
            aheadRaisedAtMs = clockMs;
            shorterAheadMs = Math.min(shorterAheadMs, before.timing().aheadMs());
        }
    }

    void advance(long clockMs) {
        lateThrough = Math.max(lateThrough, timetable.lateThrough(clockMs));
    }

    /** The newest slide that takes no more readings, whether or not it has closed yet. */
    long lateThrough() {
        return lateThrough;
    }

    long dueThrough(long clockMs) {
        return Math.max(lateThrough, timetable.dueThrough(clockMs));
    }

    long forgottenThrough(long clockMs) {
        return Math.max(forgottenThrough, timetable.forgottenThrough(clockMs));
    }

    /** The latest reading that may be saved from a batch that reached the cluster at {@code enteredMs}. */
    long lastTimeMs(long enteredMs, long clockMs) {
        long aheadMs = timing().aheadMs();
        return Math.min(enteredMs, clockMs)
                + (enteredMs < aheadRaisedAtMs ? Math.min(aheadMs, shorterAheadMs) : aheadMs);
    }

    void write(ByteWriter out) {
        out.putBoolean(wallClock)
                .putSigned(lateThrough)
                .putSigned(forgottenThrough)
                .putSigned(aheadRaisedAtMs)
                .putVarint(shorterAheadMs);
    }

    void restore(ByteReader in, List<Terms> terms) {
        adopt(terms, in.getBoolean());
        lateThrough = in.getSigned();
        forgottenThrough = in.getSigned();
        aheadRaisedAtMs = in.getSigned();
        shorterAheadMs = in.getVarint();
    }

    private void adopt(List<Terms> terms, boolean wall) {
        termCount = terms.size();
        wallClock = wall;
        timetable = new Timetable(first, terms, wall);
    }
}
