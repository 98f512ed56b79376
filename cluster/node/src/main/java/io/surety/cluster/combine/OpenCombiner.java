package io.surety.cluster.combine;

import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionCalls.Piece;
import io.surety.mesh.Async;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Merges what a branch has saved so far of open slides, once for all the owners that ask at about the same time. A
 * merged piece's version is how many readings it counts, so an owner keeps the fullest, whichever combiner made it.
 */
final class OpenCombiner {
    /** Long enough for all owners to ask on behalf of one estimate, and shorter than the root's wait before the next. */
    private static final long FRESH_MS = 40;

    /** Owners that are this far behind the one that asks are still served from what is kept. */
    private static final int KEPT_SLIDES = 2;

    /** Owners ask about older slides by turns, so those that are further behind the newest are wanted again later. */
    private static final long KEPT_MS_A_SLIDE_BEHIND = 4;

    private static final int MERGED_BYTES_PER_REPLY = 4 << 20;

    private static final long WEIGH_PERIOD_MS = 1_000;
    private static final long IDLE_MS = 3_000;

    private final NodeServices services;
    private final Loop loop;
    private final OpenInputs inputs;
    private final NavigableMap<Long, Piece> merged = new TreeMap<>();
    private final List<Refresh> refreshes = new ArrayList<>();

    /** Until when the slides past each are wanted. */
    private final NavigableMap<Long, Long> wantedUntilMs = new TreeMap<>();

    private final HeapBudget.Claim claim;
    private long askedAtMs;
    private boolean weighing;
    private long newest = Long.MIN_VALUE;

    private record Refresh(long after, long through, long atMs, CompletableFuture<List<Boolean>> answered) {}

    OpenCombiner(NodeServices services, Loop loop, CountsScope scope) {
        this.services = services;
        this.loop = loop;
        this.inputs = new OpenInputs(services, loop, scope);
        // An eviction is noticed at the next weighing.
        this.claim = services.links().platform().heap().claim(HeapBudget.Use.TASKS, () -> {});
    }

    /** The slides past {@code after} of which more is known here than the asker has, oldest first. */
    CompletableFuture<List<Piece>> changedPieces(ValueRange range, long after, List<Long> knownVersions) {
        return Async.map(loop, refresh(after, after + knownVersions.size()), _ -> {
            List<Piece> pieces = new ArrayList<>();
            long mergedBytes = 0;
            for (int index = 0; index < knownVersions.size() && mergedBytes < MERGED_BYTES_PER_REPLY; index++) {
                long slide = after + 1 + index;
                List<byte[]> parts = inputs.countsOf(slide);
                long readings = parts.stream().mapToLong(SlideCounts::readings).sum();
                if (readings > knownVersions.get(index)) {
                    Piece whole = merged.compute(
                            slide,
                            (_, old) -> old != null && old.version() >= readings
                                    ? old
                                    : new Piece(slide, readings, SlideCounts.merge(parts)));
                    byte[] slice = SlideCounts.slice(whole.counts(), range);
                    pieces.add(new Piece(slide, whole.version(), slice == null ? new byte[0] : slice));
                    mergedBytes += parts.stream().mapToLong(part -> part.length).sum();
                }
            }
            return pieces;
        });
    }

    /** What it has merged can be made again, so it is charged below every task. */
    private void weigh() {
        boolean idle = services.links().platform().clock().monotonicMs() - askedAtMs > IDLE_MS;
        long bytes = merged.values().stream()
                .mapToLong(piece -> piece.counts().length)
                .sum();
        if (idle || !claim.hold(bytes, Integer.MIN_VALUE)) {
            forgetThrough(Long.MAX_VALUE);
            refreshes.clear();
            claim.release();
        }
        weighing = !idle;
        if (weighing) {
            loop.schedule(WEIGH_PERIOD_MS, this::weigh);
        }
    }

    private void forgetThrough(long slide) {
        inputs.forgetThrough(slide);
        merged.headMap(slide, true).clear();
    }

    private CompletableFuture<List<Boolean>> refresh(long after, long through) {
        long nowMs = services.links().platform().clock().monotonicMs();
        askedAtMs = nowMs;
        if (!weighing) {
            weighing = true;
            loop.schedule(WEIGH_PERIOD_MS, this::weigh);
        }
        refreshes.removeIf(refresh -> refresh.answered.isDone() && nowMs - refresh.atMs > FRESH_MS);
        for (Refresh refresh : refreshes) {
            if (refresh.after <= after && through <= refresh.through) {
                return refresh.answered;
            }
        }
        newest = Math.max(newest, through);
        wantedUntilMs.values().removeIf(untilMs -> untilMs < nowMs);
        wantedUntilMs.merge(after, nowMs + KEPT_MS_A_SLIDE_BEHIND * (newest - after), Math::max);
        long unneeded =
                refreshes.stream().mapToLong(Refresh::after).reduce(wantedUntilMs.firstKey(), Math::min) - KEPT_SLIDES;
        forgetThrough(unneeded);
        refreshes.add(
                new Refresh(after, through, nowMs, Async.all(loop, inputs.refresh(after, through, ValueRange.ALL))));
        return refreshes.getLast().answered;
    }
}
