package io.surety.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** Counts the heap that a writer's batches hold, and says which send may add to it next. Its {@link Outbox} guards it. */
final class SendRoom {
    private static final long YIELD_NS = Duration.ofSeconds(1).toNanos();
    private static final long LOOK_MS = 50;

    /** Each second. With a small bound, a sender that a callback waits for would otherwise crawl. */
    private static final long LEAST_WRITE_OFF_BYTES = 32 << 20;

    /** A send's place in the queue. */
    final class Turn {
        private final long bytes;
        private final boolean fromCallback = callbacks.isCalling();
        private final long sinceNs = System.nanoTime();
        private long overtakenByBytes;
        private boolean yielding = true;

        private Turn(long bytes) {
            this.bytes = bytes;
        }

        /**
         * The oldest send may be overtaken by as many bytes as it needs itself. In strict order, a thread of single rows
         * would get one row in for each round of the large sends.
         */
        boolean tryEnter() {
            yielding = System.nanoTime() - sinceNs < YIELD_NS;
            Turn oldest = queue.element();
            // Holding others back frees no room for a send that must wait for a silent partition anyway.
            boolean mayGo = equals(oldest)
                    || oldest.leastRoom() > maxBytes - stalledBytes
                    || oldest.overtakenByBytes + bytes < oldest.leastRoom();
            if (mayGo && fits()) {
                oldest.overtakenByBytes += bytes;
                return true;
            }
            return false;
        }

        /** Until its next try, or 0 for no limit. Nothing wakes it when it stops yielding, or a callback gets stuck. */
        long patienceMs() {
            return yielding || answeredBytes > calledBackBytes ? LOOK_MS : 0;
        }

        /** Says whether it was the oldest, which others may have been waiting behind. */
        boolean leave() {
            boolean oldest = equals(queue.element());
            queue.remove(this);
            return oldest;
        }

        /** A send that does not fit leaves the room to smaller ones for a while. Then half of it will do. */
        private boolean fits() {
            long takenBytes = unansweredBytes + bytesAwaitingCallbacks();
            long neededBytes = yielding ? bytes : leastRoom();
            return takenBytes == 0 || neededBytes <= maxBytes - takenBytes;
        }

        private long leastRoom() {
            return Math.min(bytes, Math.ceilDiv(maxBytes, 2));
        }
    }

    private final long maxBytes;
    private final Callbacks callbacks;
    private final Queue<Turn> queue = new ArrayDeque<>();
    private long unansweredBytes;
    private long stalledBytes;

    // Totals since the writer was opened. Callbacks run in the order of the answers.
    private long answeredBytes;
    private long calledBackBytes;
    private long writtenOffBytes;

    SendRoom(long maxBytes, Callbacks callbacks) {
        this.maxBytes = maxBytes;
        this.callbacks = callbacks;
    }

    Turn join(long bytes) {
        Turn turn = new Turn(bytes);
        queue.add(turn);
        return turn;
    }

    void take(long bytes) {
        unansweredBytes += bytes;
    }

    void answered(long bytes) {
        unansweredBytes -= bytes;
        answeredBytes += bytes;
    }

    /** @param bytes those of the unanswered ones whose partitions have stopped giving verdicts */
    void setStalled(long bytes) {
        stalledBytes = bytes;
    }

    void calledBack(long bytes) {
        calledBackBytes += bytes;
    }

    boolean allAnswered() {
        return unansweredBytes == 0;
    }

    /**
     * A stuck callback may be waiting for a sender, so with each second of it, more of what is queued behind it stops counting
     * for good. If that counted again once they moved, a program whose callbacks need a lock that its sender holds would make
     * one send a second.
     */
    private long bytesAwaitingCallbacks() {
        if (answeredBytes == calledBackBytes || queue.stream().anyMatch(turn -> turn.fromCallback)) {
            return 0;
        }
        long allowedBytes = callbacks.stuckSeconds() * Math.clamp(maxBytes, LEAST_WRITE_OFF_BYTES, Integer.MAX_VALUE);
        writtenOffBytes = Math.clamp(calledBackBytes + allowedBytes, writtenOffBytes, answeredBytes);
        return answeredBytes - Math.max(calledBackBytes, writtenOffBytes);
    }
}
