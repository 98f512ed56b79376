package io.surety.operators.keyed.threshold;

import io.surety.operators.Slice;
import io.surety.operators.keyed.aggregate.Bookmark;
import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.operators.keyed.index.Aim;
import io.surety.operators.keyed.index.IndexReader;
import io.surety.operators.keyed.index.Ranking;

/**
 * Keeps the index and the rungs ready for a pivot's next moves. Most of that waits for idle time. A node may have none, so
 * a slide that follows none owes a little, and a move that had to read blocks owes as much again.
 */
final class Upkeep {
    /** The new slide again for a period's first layer, and one more so that a backlog shrinks. */
    private static final int OWED_SLIDES = 2;

    private static final int PLANS_PER_WINDOW = 16;
    private static final int LEAST_SLIDES_BETWEEN_PLANS = 16;

    private final WindowReadings window;
    private final IndexReader index;
    private final Rungs rungs;
    private final long windowSeconds;
    private Aim aim = Aim.NEARBY;
    private Ranking ranking = Ranking.EMPTY;
    private long leapsThrough;
    private long nextPlanAt = Long.MIN_VALUE;
    private long lastSlide = Long.MIN_VALUE;
    private long owedToIndex;
    private long owedToRungs;
    private boolean hadIdleTime;

    Upkeep(WindowReadings window, long windowSeconds, Motion motion, IndexReader index, Rungs rungs) {
        this.window = window;
        this.windowSeconds = windowSeconds;
        this.index = index;
        this.rungs = rungs;
        leapsThrough = motion == Motion.LEAPS ? Long.MAX_VALUE : Long.MIN_VALUE;
    }

    /** About what share of the window's readings a move crosses. */
    double shareBetween(long from, long to) {
        return Math.abs(ranking.atMost(to) - ranking.atMost(from)) / Math.max(1.0, ranking.size());
    }

    /** The same without the ties. */
    double untiedShareBetween(long from, long to) {
        double share = shareBetween(from, to);
        for (long tie : aim.ties()) {
            share -= Math.min(from, to) < tie && tie <= Math.max(from, to) ? shareBetween(tie - 1, tie) : 0;
        }
        return share;
    }

    /** A pivot that has leapt is expected to again, for a window's time. */
    void leapt() {
        leapsThrough = Math.max(leapsThrough, window.through() + windowSeconds);
        nextPlanAt = aim.everything() ? nextPlanAt : Long.MIN_VALUE;
    }

    boolean expectsLeaps() {
        return aim.everything();
    }

    /** Does what is owed, and says whether that is done. */
    boolean pay(long pivot, long stretchesMissed, Slice slice) {
        if (window.through() != lastSlide) {
            lastSlide = window.through();
            owedToIndex = stretchesMissed + (hadIdleTime ? 0L : OWED_SLIDES) * Bookmark.stretchesFor(window.idLimit());
            hadIdleTime = false;
            owedToRungs = owedToIndex;
        }
        while (owedToIndex > 0 || owedToRungs > 0 || rungs.isPartway()) {
            if (slice.isOver()) {
                return false;
            } else if (owedToIndex > 0) {
                owedToIndex = extendIndex(pivot, slice) ? owedToIndex - 1 : 0;
            } else {
                owedToRungs = rungs.fillNext(slice) ? owedToRungs - 1 : 0;
            }
        }
        return true;
    }

    /** Does the rest, and says whether more is waiting. */
    boolean prepare(long pivot, Slice slice) {
        while (extendIndex(pivot, slice) || rungs.fillNext(slice)) {
            if (slice.isOver()) {
                return true;
            }
        }
        hadIdleTime = true;
        return false;
    }

    private boolean extendIndex(long pivot, Slice slice) {
        if (window.through() >= nextPlanAt && !rungs.isFilling() && window.through() > window.after()) {
            // The first plan needs a sample, or the first layer would take in the ties.
            if (ranking.size() == 0 && index.sampleNext(slice)) {
                return true;
            }
            plan(pivot);
        }
        return index.extend(pivot, aim, slice);
    }

    private void plan(long pivot) {
        ranking = index.ranking();
        RungPlan plan = RungPlan.of(ranking, pivot, window.through() <= leapsThrough, rungs.values());
        rungs.keep(plan.rungs());
        // The same object is quicker to compare.
        aim = aim.equals(plan.aim()) ? aim : plan.aim();
        nextPlanAt = window.through()
                + Math.max(LEAST_SLIDES_BETWEEN_PLANS, (window.through() - window.after()) / PLANS_PER_WINDOW);
    }

    long leapsThrough() {
        return leapsThrough;
    }

    void restore(long savedLeapsThrough) {
        leapsThrough = Math.max(leapsThrough, savedLeapsThrough);
    }
}
