package io.surety.ingest;

import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import java.util.stream.LongStream;

/**
 * Finds runs of nearly empty seconds. In a small or young partition chance can explain any one second, but not several in
 * a row. Replicated.
 */
final class Silences {
    /** Bounds an entry's work under a long lateness. A run that is longer is found as it comes due. */
    private static final int MOST_SLIDES_AHEAD = 200;

    private final BlockStore store;
    private final Cutoffs cutoffs;
    private final Tenure tenure;
    private final ClosedCounts closed;

    /** The slide in which the newest silence ended, as far as is known. It stays, since a backlog may fill a run in any order. */
    private long silentThrough = Long.MIN_VALUE;

    /** A slide that waits to see whether the run that it begins, and that reaches the present, grows into a silence. */
    private long suspect = Long.MIN_VALUE;

    Silences(BlockStore store, Cutoffs cutoffs, Tenure tenure, ClosedCounts closed) {
        this.store = store;
        this.cutoffs = cutoffs;
        this.tenure = tenure;
        this.closed = closed;
    }

    boolean covers(long slide) {
        return slide <= silentThrough || slide == suspect;
    }

    /** Whether a slide lacks its backlog, or the slides that follow show that it may. */
    boolean keepsOpen(long slide, Outage outage) {
        if (slide > silentThrough) {
            return slide == suspect;
        }
        UsualCount usual = closed.usual();
        int readings = store.rowsIn(slide);
        if (!usual.isPartial(readings, outage.below())) {
            return false;
        }
        long first = usual.isLow(readings, outage.below()) ? slide : slide + 1;
        long last = first + usual.silenceSeconds() - 1;
        return readings < usual.leastAfterSilence(outage.below())
                || (last <= Math.min(silentThrough, tenure.through())
                        && LongStream.rangeClosed(first, last)
                                .allMatch(each -> usual.isLow(store.rowsIn(each), outage.below())));
    }

    /** The slides up to this one must stop gaining before a slide closes, since its own readings may be the next to come. */
    long awaitedThrough(long slide) {
        Outage outage = cutoffs.timing().outage();
        UsualCount usual = closed.usual();
        return outage != null && slide <= silentThrough && usual.isPartial(store.rowsIn(slide), outage.below())
                ? Math.min(silentThrough, slide + usual.silenceSeconds())
                : slide;
    }

    /** Call it before deciding on the oldest open slide. A silence mostly begins within a second, so the next one may show it. */
    void examine(long slide, long due, long clockMs) {
        Outage outage = cutoffs.timing().outage();
        suspect = Long.MIN_VALUE;
        if (outage == null || !applies() || slide <= silentThrough) {
            return;
        }
        UsualCount usual = closed.usual();
        int readings = store.rowsIn(slide);
        if (usual.isPartial(readings, outage.below())) {
            long first = usual.isLow(readings, outage.below()) ? slide : slide + 1;
            long last = lastInSight(due, clockMs);
            long end = followRun(first, due, last, outage);
            long ended = Math.min(end, StreamSchema.slideOf(clockMs)) - first;
            // Past a fence, nothing more would ever be seen.
            if (end > last && last < tenure.through() && usual.maySignalSilence(ended)) {
                suspect = slide;
            }
        }
    }

    /** Looks for silences that the slides in (after, due] complete, while those wait behind older ones. */
    void cameDue(long after, long due, long clockMs) {
        Outage outage = cutoffs.timing().outage();
        if (outage == null || !applies()) {
            return;
        }
        long last = lastInSight(due, clockMs);
        long known = Math.max(after, cutoffs.lateThrough()) - closed.usual().silenceSeconds();
        for (long first = Math.max(known, store.closedThrough()) + 1; first <= due; ) {
            first = followRun(first, due, last, outage) + 1;
        }
    }

    void write(ByteWriter out) {
        out.putLong(silentThrough).putLong(suspect);
    }

    void restore(ByteReader in, int version) {
        silentThrough = version < Formats.SILENCES ? Long.MIN_VALUE : in.getLong();
        suspect = version < Formats.SILENCES ? Long.MIN_VALUE : in.getLong();
    }

    /** A child's first slides are its parent's, and only look empty. */
    private boolean applies() {
        return !cutoffs.oldRules() && store.closedThrough() >= tenure.after();
    }

    private long lastInSight(long due, long clockMs) {
        return Math.min(Math.min(StreamSchema.slideOf(clockMs), due + MOST_SLIDES_AHEAD), tenure.through());
    }

    /** Returns the first slide that is not low, or else the one after the last. Notes the run if it is a silence. */
    private long followRun(long first, long due, long last, Outage outage) {
        UsualCount usual = closed.usual();
        long end = first;
        while (end <= last && usual.isLow(store.rowsIn(end), outage.below())) {
            end++;
        }
        // A slide that is not due may just be on its way, unless a later one has come.
        long sureEnd = end <= last ? end : Math.min(end, due + 1);
        if (sureEnd - first >= usual.silenceSeconds()) {
            silentThrough = Math.max(silentThrough, sureEnd);
        }
        return end;
    }
}
