package io.surety.operators.keyed.index;

import io.surety.operators.keyed.aggregate.WindowReadings;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One threshold's use of a period: its cursors, and whether the layers reach far enough around it. */
final class PeriodView {
    /** A layer is added when under one part in so many of the period's readings is indexed on a side. */
    private static final int MARGIN_PARTS = 32;

    private static final int LEAST_MARGIN_PLACES = 4;

    /** Values that one finished layer holds, as long as none is lost, and a cursor in each of its runs. */
    record Cover(Layer layer, long low, long high, int losses, List<RunCursor> cursors) {}

    final Period period;
    private final LongConsumer onGrowth;

    private final Long2ObjectMap<RunCursor> cursorsByStart = new Long2ObjectOpenHashMap<>(4);
    private long cursorBytes;
    // How many margins the next layer reaches. It doubles, so a period's blocks are read a few times at most.
    private int reach = 2;
    // The last review holds while these stay as they are.
    private @Nullable Ranking reviewed;
    private Aim reviewedAim = Aim.NEARBY;
    private int reviewedLosses;
    private long leastPivot;
    private long greatestPivot;

    // These two spare a slide most of the cache misses that each period would cost it.
    private boolean settled;
    private @Nullable Cover cover;

    PeriodView(Period period, LongConsumer onGrowth) {
        this.period = period;
        this.onGrowth = onGrowth;
    }

    RunCursor cursorOf(Run run) {
        RunCursor cursor = cursorsByStart.get(run.address().start());
        // A run may have been written where a lost one was.
        if (cursor == null || !cursor.isIn(run)) {
            long before = cursor == null ? 0 : cursor.heapBytes();
            cursor = new RunCursor(run);
            cursorsByStart.put(run.address().start(), cursor);
            cursorBytes += cursor.heapBytes() - before;
            onGrowth.accept(cursor.heapBytes() - before);
        }
        return cursor;
    }

    long heapBytes() {
        return cursorBytes;
    }

    @Nullable
    Cover coverOf(long low, long high, int losses) {
        return cover != null && cover.low <= low && high <= cover.high && cover.losses == losses ? cover : null;
    }

    void cover(Layer layer, ValueSet.Range range) {
        cover = new Cover(
                layer,
                range.low(),
                range.high(),
                period.losses(),
                layer.runs.stream().map(this::cursorOf).toList());
    }

    /** Whether there is surely nothing to read or review. */
    boolean isSettled(long pivot, Aim aim, int losses) {
        return settled && reviewHolds(pivot, aim, losses);
    }

    /** Notes that there has just been nothing to read, which lasts if the period is over. */
    void settle(WindowReadings window) {
        settled = reviewed != null && period.isOver() && period.through <= window.through();
    }

    private boolean reviewHolds(long pivot, Aim aim, int losses) {
        return pivot >= leastPivot && pivot <= greatestPivot && losses == reviewedLosses && aim.equals(reviewedAim);
    }

    /** Starts a layer if the pivot is near the edge of those there are, and says whether it did. */
    boolean review(long pivot, Aim aim, WindowReadings window) {
        Ranking ranking = period.sample().ranking();
        if (ranking.equals(reviewed) && reviewHolds(pivot, aim, period.losses())) {
            return false;
        }
        settled = false;
        reviewed = null;
        int margin = Math.max(LEAST_MARGIN_PLACES, ranking.size() / MARGIN_PARTS);
        ValueSet lacking = period.lacking(aim.around(pivot, ranking, margin, margin), window);
        if (!lacking.isEmpty()) {
            int below = lacking.ranges().getFirst().low() <= pivot ? reach : 1;
            int above = lacking.ranges().getLast().high() > pivot ? reach : 1;
            ValueSet wanted = aim.around(pivot, ranking, below * margin, above * margin);
            if (!period.addLayer(period.lacking(wanted, window), window)) {
                return false;
            }
            reach = Math.min(MARGIN_PARTS, 2 * reach);
        }
        int rank = ranking.atMost(pivot);
        int slack = margin / 4;
        leastPivot = rank <= slack ? Long.MIN_VALUE : ranking.get(rank - slack - 1);
        greatestPivot = rank + slack >= ranking.size() ? Long.MAX_VALUE : ranking.get(rank + slack) - 1;
        reviewed = ranking;
        reviewedAim = aim;
        reviewedLosses = period.losses();
        return !lacking.isEmpty();
    }
}
