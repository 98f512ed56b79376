package io.surety.ingest;

import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Finds runs of nearly empty seconds. In a small or young partition chance can explain any one second, but not several in
 * a row. A run may cross a split's fence, so a parent and its children tell each other of their parts. Replicated.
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

    /** When the suspect's run was last seen to reach the present. */
    private long unbrokenAtMs = Long.MIN_VALUE;

    private Sequel sequel = Sequel.UNKNOWN;

    /** The sequel has all that the heirs had taken in by this time. */
    private long sequelAtMs = Long.MIN_VALUE;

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
                || (last <= silentThrough
                        && LongStream.rangeClosed(first, last)
                                .allMatch(each -> usual.isLow(rowsIn(each), outage.below())));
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
        boolean waited = slide == suspect;
        suspect = Long.MIN_VALUE;
        if (outage == null || cutoffs.oldRules() || slide <= Math.max(silentThrough, tenure.after())) {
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
                if (first < end && end <= Math.min(due, tenure.through()) && last - first >= usual.silenceSeconds()) {
                    silentThrough = last;
                }
                // A backlog that has reached this partition's own slides may have been to its heirs first.
                if (slide > silentThrough && end <= tenure.through() && awaitsHeirs(last)) {
                    suspect = slide;
                }
            }
        }
    }

    /** Looks for silences that the slides in (after, due] complete, while those wait behind older ones. */
    void cameDue(long after, long due, long clockMs) {
        Outage outage = cutoffs.timing().outage();
        if (outage == null || cutoffs.oldRules() || due <= tenure.after()) {
            return;
        }
        long last = lastInSight(due, clockMs);
        long known = Math.max(after, cutoffs.lateThrough()) - closed.usual().silenceSeconds();
        // A child's first slides are its parent's, and only look empty.
        for (long first = Math.max(known, Math.max(store.closedThrough(), tenure.after())) + 1; first <= due; ) {
            first = followRun(first, due, last, outage) + 1;
        }
    }

    /** Whether a run may go on past the fence. The heirs must then be asked before it is due, to tell their backlog from what came on time. */
    boolean mayCrossFence() {
        Outage outage = cutoffs.timing().outage();
        long fence = tenure.through();
        return outage != null
                && fence != Tenure.UNDECIDED
                && fence > store.closedThrough()
                && closed.usual().isPartial(rowsIn(fence), outage.below())
                && closed.usual().isLow(rowsIn(fence + 1), outage.below());
    }

    Sequel.Question questionForHeirs() {
        return new Sequel.Question(tenure.through(), silentThrough);
    }

    Sequel answer(Sequel.Question question, long clockMs) {
        silentThrough = Math.max(silentThrough, question.silentThrough());
        long last = Math.min(StreamSchema.slideOf(clockMs), question.fence() + Sequel.SLIDES);
        List<Integer> counts = LongStream.rangeClosed(question.fence() + 1, last)
                .mapToObj(store::rowsIn)
                .toList();
        return new Sequel(Math.min(cutoffs.dueThrough(clockMs), last), counts);
    }

    void foresee(Sequel reported, long askedAtMs, long clockMs) {
        sequel = sequel.merge(reported);
        if (reported.isWhole()) {
            sequelAtMs = Math.max(sequelAtMs, askedAtMs);
        }
        if (sequel.dueThrough() >= tenure.through()) {
            cameDue(tenure.through(), sequel.dueThrough(), clockMs);
        }
    }

    void write(ByteWriter out) {
        sequel.write(out.putLong(silentThrough)
                .putLong(suspect)
                .putLong(unbrokenAtMs)
                .putLong(sequelAtMs));
    }

    void restore(ByteReader in, int version) {
        silentThrough = version < Formats.SILENCES ? Long.MIN_VALUE : in.getLong();
        suspect = version < Formats.SILENCES ? Long.MIN_VALUE : in.getLong();
        unbrokenAtMs = version < Formats.SILENCES ? Long.MIN_VALUE : in.getLong();
        sequelAtMs = version < Formats.SILENCES ? Long.MIN_VALUE : in.getLong();
        sequel = version < Formats.SILENCES ? Sequel.UNKNOWN : Sequel.read(in);
    }

    /** Of an open slide, or as last reported of one past the fence. */
    int rowsIn(long slide) {
        return slide > tenure.through() ? sequel.count(slide - tenure.through() - 1) : store.rowsIn(slide);
    }

    private long lastInSight(long due, long clockMs) {
        return Math.min(StreamSchema.slideOf(clockMs), due + MOST_SLIDES_AHEAD);
    }

    private boolean awaitsHeirs(long last) {
        return last > tenure.through() && sequelAtMs <= unbrokenAtMs;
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
