package io.surety.dataflow.feed;

import io.surety.dataflow.load.BackgroundPace;
import io.surety.platform.Clock;
import io.surety.platform.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the history that a node has asked for and not yet forced, over all its feeds. A commit queues behind those bytes, on
 * the network and at the disk, so the bound follows what both can do in a short time. Any loop may call.
 */
final class CopyWindow {
    /** From a request to its force. The window grows while pieces take less, and shrinks while they take more. */
    private static final long TARGET_MS = 40;

    private static final long LEAST_BYTES = 2 << 20;
    private static final long MOST_BYTES = 32 << 20;

    /** A piece that has not been written by now gives its room back, so that one slow sender holds up no other feed. */
    private static final long LEASE_MS = 200;

    private final Loop loop;
    private final Clock clock;
    private final BackgroundPace pace;
    private final long mostBytes;

    // Owned by the loop.
    private final Queue<Turn> waiting = new ArrayDeque<>();
    private long windowBytes = LEAST_BYTES;
    private long heldBytes;
    private boolean resting;

    /** Room for one piece. */
    final class Turn {
        private final CompletableFuture<Turn> granted = new CompletableFuture<>();
        private final long expectedBytes;
        private final boolean spare;
        private long grantedAtMs;
        private boolean leased;

        private Turn(long expectedBytes, boolean spare) {
            this.spare = spare;
            this.expectedBytes = expectedBytes;
        }

        boolean isOverdue() {
            return clock.monotonicMs() - grantedAtMs >= LEASE_MS;
        }

        /** For a piece that did not come, or is too small to wait for. */
        void giveBack() {
            loop.execute(this::endLease);
        }

        void holdUntil(CompletableFuture<?> forced, long bytes) {
            loop.execute(() -> {
                heldBytes += bytes;
                endLease();
                loop.when(forced, _ -> {
                    boolean quick = clock.monotonicMs() - grantedAtMs <= TARGET_MS;
                    windowBytes = Math.clamp(windowBytes + (quick ? bytes : -bytes) / 4, LEAST_BYTES, mostBytes);
                    release(bytes);
                });
            });
        }

        private void endLease() {
            if (leased) {
                leased = false;
                release(expectedBytes);
            }
        }
    }

    CopyWindow(Loop loop, Clock clock, BackgroundPace pace, long heapBytes) {
        this.loop = loop;
        this.clock = clock;
        this.pace = pace;
        this.mostBytes = Math.clamp(heapBytes / 64, LEAST_BYTES, MOST_BYTES);
    }

    /**
     * Turns are given in order. A feed waits for one at a time, which bounds the queue.
     *
     * @param spare whether it is for a copy that nothing relies on yet
     */
    CompletableFuture<Turn> take(long expectedBytes, boolean spare) {
        Turn turn = new Turn(expectedBytes, spare);
        loop.execute(() -> {
            waiting.add(turn);
            grant();
        });
        return turn.granted;
    }

    private void release(long bytes) {
        heldBytes -= bytes;
        grant();
    }

    private void grant() {
        while (!resting && heldBytes < windowBytes && !waiting.isEmpty()) {
            long restMs = waiting.element().spare ? pace.outsideQuietForCopies(0) : pace.outsideShortestQuiet();
            if (restMs > 0) {
                resting = true;
                loop.schedule(restMs, () -> {
                    resting = false;
                    grant();
                });
                return;
            }
            Turn turn = waiting.remove();
            heldBytes += turn.expectedBytes;
            turn.leased = true;
            turn.grantedAtMs = clock.monotonicMs();
            loop.schedule(LEASE_MS, turn::endLease);
            turn.granted.complete(turn);
        }
    }
}
