package io.surety.cluster.dataflow;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The third of a node's heap that is for operator state which grows with the readings, and so is not limited at ingest.
 * When it is spent, the lowest priority gives way, and within that the claims above the mean. Any loop may call.
 */
public final class StateBudget {
    /** Weaker claims give way only when they next run, and they may be starved. Past this, nobody waits for them. */
    private static final double OVERDRAFT = 1.25;

    /** A priority that holds less than this share of the budget has too little to give. */
    private static final double NEGLIGIBLE = 1 / 16.0;

    private final long limitBytes;
    private final Map<Integer, Held> byPriority = new ConcurrentHashMap<>();

    private record Held(long bytes, int holders) {
        static final Held NOTHING = new Held(0, 0);

        Held plus(Held other) {
            return new Held(bytes + other.bytes, holders + other.holders);
        }

        boolean meanExceeds(long claimBytes) {
            return claimBytes * holders < bytes;
        }
    }

    public StateBudget(long heapBytes) {
        limitBytes = heapBytes / 3;
    }

    /** One operator's part, used on its loop. */
    public final class Claim {
        private long heldBytes;
        private int heldPriority;

        /** Says whether it may keep so much. */
        public boolean hold(long bytes, int priority) {
            release();
            if (bytes == 0) {
                return true;
            }
            heldBytes = bytes;
            heldPriority = priority;
            add(priority, new Held(bytes, 1));
            Held all = from(Integer.MIN_VALUE);
            if (all.bytes > OVERDRAFT * limitBytes && !all.meanExceeds(bytes)) {
                return false;
            }
            Held equals = byPriority.getOrDefault(priority, Held.NOTHING);
            return from(priority).bytes <= limitBytes
                    || equals.bytes < NEGLIGIBLE * limitBytes
                    || equals.meanExceeds(bytes);
        }

        public void release() {
            if (heldBytes > 0) {
                add(heldPriority, new Held(-heldBytes, -1));
                heldBytes = 0;
            }
        }
    }

    private void add(int priority, Held change) {
        byPriority.merge(priority, change, (held, _) -> held.holders + change.holders == 0 ? null : held.plus(change));
    }

    /** What this priority and all higher ones hold. */
    private Held from(int priority) {
        return byPriority.entrySet().stream()
                .filter(level -> level.getKey() >= priority)
                .map(Map.Entry::getValue)
                .reduce(Held.NOTHING, Held::plus);
    }
}
