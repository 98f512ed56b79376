package io.surety.dataflow.feed;

import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import io.surety.storage.Span;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fills one long hole of a feed. It asks the other hosts in turn for several pieces at once, and writes them in order, since
 * each gap would begin another file. Used on the feed's upkeep loop.
 */
final class Refill {
    /** Under what a sender reads at once, so that a piece seldom needs a second request. */
    private static final int PIECE_BYTES = Copying.SPAN_BYTES * 3 / 4;

    private static final int MOST_PIECES = 8;

    /** Less than this is left to the next survey's force. */
    private static final int WORTH_A_FORCE_BYTES = 128 << 10;

    /** The slides (after, through], with the answer once there is one. That may end before them. */
    private static final class Piece {
        final long after;
        final long through;
        final CopyWindow.Turn turn;

        @Nullable
        Span span;

        @Nullable
        SuretyException refusal;

        Piece(long after, long through, CopyWindow.Turn turn) {
            this.after = after;
            this.through = through;
            this.turn = turn;
        }
    }

    private final Feed feed;
    private final FeedStore store;
    private final Loop loop;
    private final long through;
    private final Deque<Piece> pieces = new ArrayDeque<>();
    private final CompletableFuture<Boolean> filled = new CompletableFuture<>();
    private long written;
    private long asked;
    private int requests;
    private int depth = 1;
    private double slidesAPiece = Double.MAX_VALUE;
    private long expectedBytes = WORTH_A_FORCE_BYTES;
    private long unforcedBytes;
    private long restMs;
    private boolean awaitsTurn;
    private boolean begun;

    Refill(Feed feed, FeedStore store, long after, long through) {
        this.feed = feed;
        this.store = store;
        this.loop = feed.upkeep();
        this.written = after;
        this.asked = after;
        this.through = through;
    }

    /** Completes once it has written all that it can, and fails if that is nothing. */
    CompletableFuture<Boolean> start() {
        askMore();
        return filled;
    }

    /** Whether history is coming in. */
    boolean hasBegun() {
        return begun;
    }

    private void askMore() {
        boolean gap = isGapAtTheFront();
        if (awaitsTurn || filled.isDone() || !(gap || (asked < through && pieces.size() < depth))) {
            return;
        }
        awaitsTurn = true;
        long delayMs = restMs;
        restMs = 0;
        loop.when(
                Async.then(
                        loop,
                        Async.delay(loop, delayMs),
                        _ -> store.window().take(expectedBytes, store.isSpare(feed.id()))),
                this::ask);
    }

    /** Whether the last answer was short. */
    private boolean isGapAtTheFront() {
        return !pieces.isEmpty() && pieces.getFirst().after > written;
    }

    private void ask(CopyWindow.Turn turn) {
        awaitsTurn = false;
        boolean gap = isGapAtTheFront();
        if (filled.isDone() || (!gap && asked == through)) {
            turn.giveBack();
            return;
        }
        Piece piece;
        if (gap) {
            piece = new Piece(written, pieces.getFirst().after, turn);
            pieces.addFirst(piece);
        } else {
            long end = slidesAPiece < (double) (through - asked) ? asked + (long) slidesAPiece : through;
            piece = new Piece(asked, end, turn);
            pieces.addLast(piece);
            asked = end;
        }
        Async.when(
                loop,
                store.reader().copyAtPace(feed.id(), piece.after, piece.through, requests++),
                span -> {
                    piece.span = span;
                    // On a narrow link, more at once would only have them all time out.
                    depth = turn.isOverdue() ? 1 : Math.min(depth + 1, MOST_PIECES);
                    advance();
                },
                refusal -> {
                    piece.refusal = refusal;
                    turn.giveBack();
                    advance();
                });
        askMore();
    }

    private void advance() {
        Piece next = pieces.peekFirst();
        if (filled.isDone() || next == null) {
            return;
        }
        if (feed.isDeleted() || feed.lacksRoomToCopy()) {
            end(null);
        } else if (next.after == written && next.refusal != null) {
            end(begun ? null : next.refusal);
        } else if (next.after == written && next.span != null) {
            write(pieces.removeFirst(), next.span);
            if (written >= through) {
                end(null);
            }
            // Live work may go between two pieces.
            loop.execute(this::advance);
        }
        askMore();
    }

    private void write(Piece piece, Span span) {
        long bytes = Copying.bytesIn(span);
        restMs = store.restAfterWriting(feed.id(), bytes, () -> feed.fill(span));
        begun = true;
        written = span.through();
        if (pieces.isEmpty()) {
            asked = written;
        }
        double slides = (double) (span.through() - span.after());
        slidesAPiece =
                Math.clamp(slides * PIECE_BYTES / (double) Math.max(1, bytes), 1, MOST_PIECES * Math.max(1, slides));
        expectedBytes = Math.max(bytes, WORTH_A_FORCE_BYTES);
        unforcedBytes += bytes;
        if (unforcedBytes < WORTH_A_FORCE_BYTES) {
            piece.turn.giveBack();
        } else {
            piece.turn.holdUntil(feed.log().force(), unforcedBytes);
            unforcedBytes = 0;
        }
    }

    private void end(@Nullable SuretyException refusal) {
        pieces.forEach(piece -> piece.turn.giveBack());
        pieces.clear();
        if (refusal == null) {
            filled.complete(true);
        } else {
            filled.completeExceptionally(refusal);
        }
    }
}
