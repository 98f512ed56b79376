package io.surety.server.request;

import io.surety.platform.HeapBudget;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that one port's requests hold, and charges them to the node's budget. When it is short, requests that
 * have stalled on their way in make room for those that are moving. Thread-safe.
 */
public final class MemoryBudget {
    /** A request has stalled if it takes this long to bring so many more bytes. */
    private static final long STALL_NS = Duration.ofSeconds(1).toNanos();

    private static final int PROGRESS_BYTES = 8 << 10;

    /** Requests that are still arriving, in the order in which they last made progress. */
    private final SequencedSet<Lease> arriving = new LinkedHashSet<>();

    private final HeapBudget heap;
    private final long totalBytes;
    private long freeBytes;

    public MemoryBudget(HeapBudget heap, long bytes) {
        this.heap = heap;
        totalBytes = bytes;
        freeBytes = bytes;
    }

    public static SuretyException exhausted() {
        return new SuretyException(ErrorCode.OVERLOADED, "this node has too many requests in hand; send it again");
    }

    public Lease lease() {
        return new Lease();
    }

    private long roomBytes() {
        return Math.min(freeBytes, heap.room(HeapBudget.Use.REQUESTS));
    }

    private boolean makeRoom(long bytes, Lease asker) {
        if (bytes <= roomBytes()) {
            return true;
        }
        long nowNs = System.nanoTime();
        while (bytes > roomBytes() && !arriving.isEmpty()) {
            Lease stalled = arriving.getFirst();
            if (nowNs - stalled.progressNs < STALL_NS || stalled.equals(asker)) {
                return false;
            }
            Runnable drop = Objects.requireNonNull(stalled.drop);
            stalled.release();
            drop.run();
        }
        return bytes <= roomBytes();
    }

    /** One request's share. */
    public final class Lease {
        private long heldBytes;

        private @Nullable Runnable drop;
        private long progressNs;
        private long receivedAtProgress;

        private Lease() {}

        /**
         * Says that the request is not whole yet, until {@link #arrived} or {@link #release}.
         *
         * @param onDropped runs under the budget's lock, so it should only ask the request's loop to let go of it
         */
        public void arriving(long receivedBytes, Runnable onDropped) {
            synchronized (MemoryBudget.this) {
                if (drop == null || receivedBytes - receivedAtProgress >= PROGRESS_BYTES) {
                    drop = onDropped;
                    progressNs = System.nanoTime();
                    receivedAtProgress = receivedBytes;
                    arriving.addLast(this);
                }
            }
        }

        public void arrived() {
            synchronized (MemoryBudget.this) {
                if (drop != null) {
                    drop = null;
                    arriving.remove(this);
                }
            }
        }

        public boolean tryTake(long bytes) {
            synchronized (MemoryBudget.this) {
                if (!makeRoom(bytes, this)) {
                    return false;
                }
                overdraw(bytes);
                return true;
            }
        }

        /** Takes more, or throws as {@link #requireRoom} does. */
        public void take(long bytes) {
            synchronized (MemoryBudget.this) {
                requireRoom(bytes);
                overdraw(bytes);
            }
        }

        /** Throws {@link #exhausted}, unless sending the request again could never help. */
        public void requireRoom(long bytes) {
            synchronized (MemoryBudget.this) {
                if (heldBytes + bytes > totalBytes) {
                    throw new SuretyException(
                            ErrorCode.TOO_LARGE,
                            "this request needs more than the " + (totalBytes >> 20)
                                    + " MiB that this node has for all of them; send it in parts");
                }
                if (bytes > 0 && !makeRoom(bytes, this)) {
                    throw exhausted();
                }
            }
        }

        /** Counts what is already held and cannot be refused, whether or not there is room. */
        public void overdraw(long bytes) {
            synchronized (MemoryBudget.this) {
                freeBytes -= bytes;
                heldBytes += bytes;
                heap.charge(HeapBudget.Use.REQUESTS, bytes);
            }
        }

        public void release() {
            synchronized (MemoryBudget.this) {
                arrived();
                freeBytes += heldBytes;
                heap.charge(HeapBudget.Use.REQUESTS, -heldBytes);
                heldBytes = 0;
            }
        }
    }
}
