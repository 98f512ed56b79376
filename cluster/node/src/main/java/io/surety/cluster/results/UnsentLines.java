package io.surety.cluster.results;

import io.surety.platform.Clock;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The lines that a task's subscribers have yet to take, or to pass on to their clients. A line that several hold is
 * charged once. When the node is short of heap, those who have kept theirs longest are dropped. Used on one loop.
 */
final class UnsentLines {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int MAX_LINES = 32;
    private static final int MAX_BYTES = 8 << 20;

    private final Clock clock;
    private final HeapBudget.Claim claim;
    /** By identity. It is never iterated, since its order would differ between runs of a simulation. */
    private final Map<Object, Integer> holders = new HashMap<>();

    private final Set<Queue> queues = new LinkedHashSet<>();
    private long bytes;
    private long chargedBytes;

    UnsentLines(Platform platform, Loop loop) {
        this.clock = platform.clock();
        this.claim = platform.heap().claim(HeapBudget.Use.SUBSCRIBERS, () -> loop.execute(this::charge));
    }

    /** Brings the claim up to date. */
    void charge() {
        while (bytes > 0 && !claim.hold(bytes, Integer.MIN_VALUE)) {
            List<Queue> slowestFirst = queues.stream()
                    .sorted(Comparator.comparingLong(queue -> queue.heldSinceMs))
                    .toList();
            for (Queue queue : slowestFirst.subList(0, Math.ceilDiv(slowestFirst.size(), 2))) {
                queue.close();
                queue.onDropped.run();
            }
            claim.release();
        }
        if (bytes == 0) {
            claim.release();
        }
        chargedBytes = bytes;
    }

    /** Whether so much has been added that it must be charged before any more is. */
    boolean isChargeDue() {
        return bytes - chargedBytes >= MAX_BYTES;
    }

    private void hold(byte[] line) {
        bytes += holders.merge(line, 1, Integer::sum) == 1 ? line.length : 0;
    }

    private void release(byte[] line) {
        bytes -= holders.compute(line, (_, count) -> count == 1 ? null : count - 1) == null ? line.length : 0;
    }

    /** One subscriber's lines. */
    final class Queue {
        private final Runnable onDropped;
        private final Deque<byte[]> lines = new ArrayDeque<>();
        private byte @Nullable [] handedOver;
        private long queuedBytes;
        private long heldSinceMs;

        Queue(Runnable onDropped) {
            this.onDropped = onDropped;
        }

        boolean isEmpty() {
            return lines.isEmpty();
        }

        boolean hasBatch() {
            return queuedBytes >= BATCH_BYTES;
        }

        /** Whether its subscriber has fallen too far behind to go on with the others. */
        boolean isFull() {
            return lines.size() >= MAX_LINES
                    ? queuedBytes >= 2 * BATCH_BYTES
                    : lines.size() >= 2 && queuedBytes >= MAX_BYTES;
        }

        void add(byte[] line) {
            if (!holdsLines()) {
                heldSinceMs = clock.monotonicMs();
                queues.add(this);
            }
            lines.add(line);
            queuedBytes += line.length;
            hold(line);
        }

        /** The oldest line, or a batch of small ones. They stay charged until {@link #passedOn}. */
        byte[] take() {
            byte[] batch = remove();
            if (fitsAfter(batch.length)) {
                ByteWriter out = new ByteWriter().putRaw(batch, 0, batch.length);
                while (fitsAfter(out.size())) {
                    byte[] line = remove();
                    out.putRaw(line, 0, line.length);
                }
                batch = out.toBytes();
            }
            hold(batch);
            handedOver = batch;
            heldSinceMs = clock.monotonicMs();
            return batch;
        }

        void passedOn() {
            if (handedOver != null) {
                release(handedOver);
                handedOver = null;
            }
            if (lines.isEmpty()) {
                queues.remove(this);
            }
        }

        void close() {
            while (!lines.isEmpty()) {
                var _ = remove();
            }
            passedOn();
        }

        private boolean holdsLines() {
            return handedOver != null || !lines.isEmpty();
        }

        private boolean fitsAfter(int batchBytes) {
            return !lines.isEmpty() && batchBytes + lines.getFirst().length <= BATCH_BYTES;
        }

        private byte[] remove() {
            byte[] line = lines.remove();
            queuedBytes -= line.length;
            release(line);
            return line;
        }
    }
}
