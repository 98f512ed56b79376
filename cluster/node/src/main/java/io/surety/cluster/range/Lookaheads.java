package io.surety.cluster.range;

import io.surety.mesh.Async;
import io.surety.operators.counts.Lookahead;
import io.surety.operators.counts.RangeWindow;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.SuretyException;
import io.surety.storage.MissingSlidesException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a window's {@link Lookahead}s just behind the slides that are being estimated, while many slides are open. They
 * are the first thing to give way when the heap is short.
 */
final class Lookaheads {
    /** An estimate reads so many open slides in one step, and as many that expire. Its worker has other parts to serve. */
    static final int MOST_READ_AFRESH = 200;

    /** Half of what an estimate can read afresh, so that one has been built by the time that it is needed. */
    private static final int FROM_OPEN_SLIDES = MOST_READ_AFRESH / 2;

    /** Tasks whose ceilings are this close share one, and never move it under each other's estimates. */
    private static final int SLIDES_BEHIND = 16;

    private static final int MOST_KEPT = 4;
    private static final long REST_AFTER_EVICTION_MS = 30_000;

    private final Platform platform;
    private final Loop loop;
    private final RangeWindow window;
    private final long seconds;
    private final Runnable onChange;
    private final HeapBudget.Claim claim;
    private final List<Kept> kept = new ArrayList<>();
    private long restUntilMs = Long.MIN_VALUE;

    /** It supplies the slide past which it needs the open counts. */
    private final class Kept implements LongSupplier {
        final Lookahead ahead;
        final OpenCounts open;
        long layouts;
        long refreshedThrough = Long.MIN_VALUE;
        boolean built;

        Kept(Lookahead ahead, OpenCounts open) {
            this.ahead = ahead;
            this.open = open;
            this.layouts = open.layouts();
        }

        @Override
        public long getAsLong() {
            return ahead.slide() - seconds;
        }

        /** Counts that were sliced by other boundaries must go before it is used again. */
        boolean isReady() {
            if (layouts != open.layouts()) {
                layouts = open.layouts();
                ahead.review(getAsLong(), ahead.slide());
            }
            built |= ahead.isReady();
            return ahead.isReady();
        }
    }

    /** @param onChange told when overlays on top of them are no longer valid */
    Lookaheads(Platform platform, Loop loop, RangeWindow window, long seconds, Runnable onChange) {
        this.platform = platform;
        this.loop = loop;
        this.window = window;
        this.seconds = seconds;
        this.onChange = onChange;
        claim = platform.heap().claim(HeapBudget.Use.TASKS, () -> loop.execute(this::settleHeap));
    }

    /** Finds out what has changed in the newest open slides of a window, and in the older ones by turns. */
    CompletableFuture<?> refresh(OpenCounts open, long after, long slide) {
        long newestAfter = Math.max(after, slide - OpenCounts.MAX_SLIDES);
        Kept chosen = slide - after > FROM_OPEN_SLIDES ? bringNear(slide, open) : null;
        if (chosen == null && slide - after > MOST_READ_AFRESH) {
            throw SuretyException.unavailable("this owner has no heap for the counts of so many open slides");
        }
        CompletableFuture<?> newest = refresh(open, newestAfter, slide, chosen);
        if (chosen == null || newestAfter == after) {
            return newest;
        }
        long from = chosen.refreshedThrough < newestAfter ? Math.max(after, chosen.refreshedThrough) : after;
        chosen.refreshedThrough = Math.min(newestAfter, from + OpenCounts.MAX_SLIDES);
        CompletableFuture<?> older = refresh(open, from, chosen.refreshedThrough, chosen);
        return Async.then(loop, newest, _ -> older);
    }

    /** The one that is ready for a slide, if any. The window must be at rest. */
    @Nullable
    Lookahead readyFor(long slide) {
        Kept nearest = nearest(slide);
        return nearest != null && nearest.isReady() ? nearest.ahead : null;
    }

    /** Whether one that has been used before is only catching up. */
    boolean soonReadyFor(long slide) {
        Kept nearest = nearest(slide);
        return nearest != null && nearest.built;
    }

    /** Does a slice of work, and says whether there is more. The window must be at rest. */
    boolean advance() {
        List.copyOf(kept).stream()
                .filter(each -> each.ahead.slide() - window.total().slide() < FROM_OPEN_SLIDES / 2)
                .forEach(this::drop);
        Kept next = kept.stream()
                .filter(each -> !each.isReady())
                .max(Comparator.comparing(each -> each.built))
                .orElse(null);
        if (next == null) {
            return false;
        }
        long changes = next.ahead.changes();
        try {
            next.ahead.advance(next.open::countsOf);
        } catch (MissingSlidesException hole) {
            drop(next);
        }
        if (next.ahead.changes() != changes) {
            onChange.run();
        }
        settleHeap();
        return true;
    }

    boolean any() {
        return !kept.isEmpty();
    }

    void dropAll() {
        List.copyOf(kept).forEach(this::drop);
    }

    private CompletableFuture<?> refresh(OpenCounts open, long after, long through, @Nullable Kept chosen) {
        return Async.map(loop, open.refresh(after, through), answers -> {
            if (chosen != null) {
                chosen.ahead.review(after, through);
            }
            return answers;
        });
    }

    private @Nullable Kept bringNear(long slide, OpenCounts open) {
        if (platform.clock().monotonicMs() < restUntilMs) {
            return null;
        }
        Kept chosen = newestUpTo(slide);
        if (chosen == null && kept.size() < MOST_KEPT) {
            chosen = new Kept(window.lookahead(slide - SLIDES_BEHIND), open);
            kept.add(chosen);
            open.keepFor(chosen);
        } else if (chosen == null || slide - chosen.ahead.slide() > 2 * SLIDES_BEHIND) {
            chosen = chosen == null ? kept.getLast() : chosen;
            chosen.ahead.moveTo(slide - SLIDES_BEHIND);
            onChange.run();
        }
        return chosen;
    }

    private @Nullable Kept nearest(long slide) {
        Kept newest = newestUpTo(slide);
        return newest != null && slide - newest.ahead.slide() <= 2 * SLIDES_BEHIND ? newest : null;
    }

    private @Nullable Kept newestUpTo(long slide) {
        return kept.stream()
                .filter(each -> each.ahead.slide() <= slide)
                .max(Comparator.comparingLong(each -> each.ahead.slide()))
                .orElse(null);
    }

    private void settleHeap() {
        long bytes = kept.stream().mapToLong(each -> each.ahead.heapBytes()).sum();
        if (!kept.isEmpty() && !claim.hold(bytes, Integer.MIN_VALUE)) {
            restUntilMs = platform.clock().monotonicMs() + REST_AFTER_EVICTION_MS;
            dropAll();
        }
    }

    private void drop(Kept unwanted) {
        kept.remove(unwanted);
        unwanted.open.release(unwanted);
        if (kept.isEmpty()) {
            claim.release();
        }
        onChange.run();
    }
}
