package io.surety.server.request;

import io.surety.platform.HeapBudget;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;

/** Bounds the bytes that one port's requests hold, and charges them to the node's budget. Thread-safe. */
public final class MemoryBudget {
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

    /** One request's share. */
    public final class Lease {
        private long heldBytes;

        private Lease() {}

        public boolean tryTake(long bytes) {
            synchronized (MemoryBudget.this) {
                if (bytes > roomBytes()) {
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
                if (bytes > Math.max(0, roomBytes())) {
                    throw exhausted();
                }
            }
        }

        /**
         * For a large body that is arriving. While other requests hold much, it must leave a quarter of the budget for small
         * ones, and for parsing those that have arrived.
         */
        public void requireRoomToSpare(long bytes) {
            synchronized (MemoryBudget.this) {
                long takenBytes = totalBytes - freeBytes;
                long roomBytes = roomBytes();
                // Of what there is, which is less than the total when readings have filled the heap.
                long quarter = (takenBytes + roomBytes) / 4;
                if (takenBytes - heldBytes > quarter && roomBytes - bytes < quarter) {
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
                freeBytes += heldBytes;
                heap.charge(HeapBudget.Use.REQUESTS, -heldBytes);
                heldBytes = 0;
            }
        }
    }
}
