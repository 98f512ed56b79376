package io.surety.cluster.dataflow;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The third of a node's heap that is for operator state which grows with the readings, and so is not limited at ingest.
 * Any loop may call.
 */
public final class StateBudget {
    private final long limitBytes;
    private final AtomicLong totalBytes = new AtomicLong();
    private final AtomicInteger holders = new AtomicInteger();

    public StateBudget(long heapBytes) {
        limitBytes = heapBytes / 3;
    }

    /** One operator's part, used on its loop. */
    public final class Claim {
        private long heldBytes;

        /** Says whether it may keep so much. When the budget is spent, those above the mean give way. */
        public boolean hold(long bytes) {
            long total = totalBytes.addAndGet(bytes - heldBytes);
            int count = holders.addAndGet(Long.signum(bytes) - Long.signum(heldBytes));
            heldBytes = bytes;
            return total <= limitBytes || bytes * count < total;
        }

        public void release() {
            hold(0);
        }
    }
}
