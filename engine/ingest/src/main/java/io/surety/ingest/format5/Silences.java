package io.surety.ingest.format5;

import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import java.util.stream.LongStream;

/**
 * Finds runs of nearly empty seconds. In a small or young partition chance can explain any one second, but not several in
 * a row. A run may cross a split's fence, so a parent and its children tell each other of their parts. Replicated.
 */
final class Silences {
    /** Bounds an entry's work under a long lateness. A run that is longer is found as it comes due. */
    private static final int MOST_SLIDES_AHEAD = 200;

    private final BlockStore store;
    private final Surroundings around;
    private final ClosedCounts closed;

    /** The slide in which the newest silence ended, as far as is known. It stays, since a backlog may fill a run in any order. */
    private long silentThrough = Long.MIN_VALUE;

    /** A slide that waits to see whether the run that it begins, and that reaches the present, grows into a silence. */
    private long suspect = Long.MIN_VALUE;

    /** When the suspect's run was last seen to reach the present. */
    private long unbrokenAtMs = Long.MIN_VALUE;

    private Sequel sequel = Sequel.UNKNOWN;

    /** The sequel has all that the heirs had taken in by this time. */
    private long sequelAtMs = Long.MIN_VALUE;

    Silences(BlockStore store, Surroundings around, ClosedCounts closed) {
        this.store = store;
        this.around = around;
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
                || (last <= silentThrough
                        && LongStream.rangeClosed(first, last)
                                .allMatch(each -> usual.isLow(rowsIn(each), outage.below())));
    }

    /** The slides up to this one must stop gaining before a slide closes, since its own readings may be the next to come. */
    long awaitedThrough(long slide) {
        Outage outage = around.outage();
        UsualCount usual = closed.usual();
        return outage != null && slide <= silentThrough && usual.isPartial(store.rowsIn(slide), outage.below())
                ? Math.min(silentThrough, slide + usual.silenceSeconds())
                : slide;
    }

    /** Call it before deciding on the oldest open slide. A silence mostly begins within a second, so the next one may show it. */
    void examine(long slide, long due, long clockMs) {
        Outage outage = around.outage();
        boolean waited = slide == suspect;
        suspect = Long.MIN_VALUE;
        if (outage == null || around.oldRules() || slide <= Math.max(silentThrough, around.ownsAfter())) {
            return;
        }
        UsualCount usual = closed.usual();
        int readings = store.rowsIn(slide);
        if (usual.isPartial(readings, outage.below())) {
            long first = usual.isLow(readings, outage.below()) ? slide : slide + 1;
            long last = lastInSight(due, clockMs);
            long end = followRun(first, due, last, outage);
            long ended = Math.min(end, StreamSchema.slideOf(clockMs)) - first;
            if (end > last && usual.maySignalSilence(ended)) {
                suspect = slide;
                unbrokenAtMs = clockMs;
            } else if (waited && end <= last) {
                noteSilenceBehindNewest(first, last, outage);
                // A slow sender keeps to the lateness, so what fills a due slide is a silence's backlog.
                if (first < end
                        && end <= Math.min(due, around.ownsThrough())
                        && last - first >= usual.silenceSeconds()) {
                    silentThrough = last;
                }
                // A backlog that has reached this partition's own slides may have been to its heirs first.
                if (slide > silentThrough && end <= around.ownsThrough() && awaitsHeirs(last)) {
                    suspect = slide;
                }
            }
        }
    }

    /** Looks for silences that the slides in (after, due] complete, while those wait behind older ones. */
    void cameDue(long after, long due, long clockMs) {
        Outage outage = around.outage();
        if (outage == null || around.oldRules() || due <= around.ownsAfter()) {
            return;
        }
        long last = lastInSight(due, clockMs);
        long known = Math.max(after, around.lateThrough()) - closed.usual().silenceSeconds();
        // A child's first slides are its parent's, and only look empty.
        for (long first = Math.max(known, Math.max(store.closedThrough(), around.ownsAfter())) + 1; first <= due; ) {
            first = followRun(first, due, last, outage) + 1;
        }
    }

    void hearOf(long parentsSilentThrough) {
        silentThrough = Math.max(silentThrough, parentsSilentThrough);
    }

    void foresee(Sequel reported, long askedAtMs, long clockMs) {
        sequel = sequel.merge(reported);
        if (reported.isWhole()) {
            sequelAtMs = Math.max(sequelAtMs, askedAtMs);
        }
        if (sequel.dueThrough() >= around.ownsThrough()) {
            cameDue(around.ownsThrough(), sequel.dueThrough(), clockMs);
        }
    }

    void write(ByteWriter out) {
        sequel.write(out.putLong(silentThrough)
                .putLong(suspect)
                .putLong(unbrokenAtMs)
                .putLong(sequelAtMs));
    }

    void restore(ByteReader in, boolean hasSilences) {
        silentThrough = hasSilences ? in.getLong() : Long.MIN_VALUE;
        suspect = hasSilences ? in.getLong() : Long.MIN_VALUE;
        unbrokenAtMs = hasSilences ? in.getLong() : Long.MIN_VALUE;
        sequelAtMs = hasSilences ? in.getLong() : Long.MIN_VALUE;
        sequel = hasSilences ? Sequel.read(in) : Sequel.UNKNOWN;
    }

    /** Of an open slide, or as last reported of one past the fence. */
    int rowsIn(long slide) {
        return slide > around.ownsThrough() ? sequel.count(slide - around.ownsThrough() - 1) : store.rowsIn(slide);
    }

    private long lastInSight(long due, long clockMs) {
        return Math.min(StreamSchema.slideOf(clockMs), due + MOST_SLIDES_AHEAD);
    }

    private boolean awaitsHeirs(long last) {
        return last > around.ownsThrough() && sequelAtMs <= unbrokenAtMs;
    }

    /** For a run that has just been broken. One batch or answer may fill many slides, in an unknown order, so the newest counts as the first. */
    private void noteSilenceBehindNewest(long first, long last, Outage outage) {
        UsualCount usual = closed.usual();
        LongStream.rangeClosed(first + usual.silenceSeconds(), last)
                .filter(slide -> !usual.isLow(rowsIn(slide), outage.below()))
                .max()
                .ifPresent(newest -> silentThrough = newest);
    }

    /** Returns the first slide that is not low, or else the one after the last. Notes the run if it is a silence. */
    private long followRun(long first, long due, long last, Outage outage) {
        UsualCount usual = closed.usual();
        long end = first;
        while (end <= last && usual.isLow(rowsIn(end), outage.below())) {
            end++;
        }
        // A slide that is not due may just be on its way, unless a later one has come.
        long sureEnd = end <= last ? end : Math.min(end, Math.max(due, sequel.dueThrough()) + 1);
        if (sureEnd - first >= usual.silenceSeconds()) {
            silentThrough = Math.max(silentThrough, sureEnd);
        }
        return end;
    }
}
