package io.surety.server.request;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;

/** Bounds the bytes that requests hold, over all connections. Thread-safe. */
public final class MemoryBudget {
    private long freeBytes;

    public MemoryBudget(long bytes) {
        freeBytes = bytes;
    }

    public static SuretyException exhausted() {
        return new SuretyException(ErrorCode.OVERLOADED, "this node has too many requests in hand; send it again");
    }

    public synchronized boolean hasRoom(long bytes) {
        return bytes <= freeBytes;
    }

    public Lease lease() {
        return new Lease();
    }

    /** One request's share. */
    public final class Lease {
        private long heldBytes;

        private Lease() {}

        public boolean tryTake(long bytes) {
            synchronized (MemoryBudget.this) {
                if (bytes > freeBytes) {
                    return false;
                }
                freeBytes -= bytes;
                heldBytes += bytes;
                return true;
            }
        }

        /** Takes more, or throws {@link #exhausted}. */
        public void take(long bytes) {
            if (!tryTake(bytes)) {
                throw exhausted();
            }
        }

        public void release() {
            synchronized (MemoryBudget.this) {
                freeBytes += heldBytes;
                heldBytes = 0;
            }
        }
    }
}
