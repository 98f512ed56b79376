package io.surety.platform;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The one budget to which everything that grows in a node is charged. Any thread may call it.
 *
 * <p>What ingest holds cannot be dropped, so it asks for {@link #room} before it takes more, and then calls {@link
 * #charge}. What can be made again from the disk is held by a {@link Claim}. When the budget is passed, claims are
 * evicted: the lowest priority first, and within that the largest.
 */
public final class HeapBudget {
    /** Nothing new is let in past this share, so that what is running can grow a little without being evicted. */
    private static final double ADMITS = 0.9;

    /** Ingest leaves this share for claims, even if they do not hold it yet. */
    private static final double LEFT_FOR_CLAIMS = 0.25;

    /** Evicted claims take a moment to let go. Past this share nobody waits for them, and no claim may grow. */
    private static final double OVERDRAFT = 1.15;

    /** Claims that hold less than this share between them have too little to give. */
    private static final double NEGLIGIBLE = 1 / 32.0;

    /** What claims need only for a moment comes first out of the room for garbage, up to this share for them all. */
    private static final double PASSING = 0.1;

    private static final long UNCHARGED_BYTES = 64 << 20;

    /** An idle node's own objects, and the few regions without which the collector cannot work. */
    private static final long LEAST_UNCHARGED_BYTES = 40 << 20;

    /** What the heap is held for. */
    public enum Use {
        /** Partitions' keys, open seconds and cached blocks. */
        READINGS(0.35),
        /** The same of derived streams, which are there for tasks, but cannot be dropped as their state can. */
        DERIVED(0.1),
        /** Replication logs. */
        LOGS(0.1),
        /** Clients' requests and their replies. */
        REQUESTS(0.1),
        /** Operators' state. */
        TASKS(0),
        /** Subscribers' views. */
        SUBSCRIBERS(0);

        /** The share that it may take however much the claims hold. It costs them nothing until it is used. */
        private final double guaranteed;

        Use(double guaranteed) {
            this.guaranteed = guaranteed;
        }
    }

    private final long limitBytes;
    private final long bearableBytes;
    private final AtomicLongArray used = new AtomicLongArray(Use.values().length);
    private final Set<Claim> claims = new LinkedHashSet<>();
    private volatile long evictedBytes;
    private long passingBytes;
    private volatile long keptForReadings;

    /** The rest of the heap is for garbage, for the unused ends of the collector's regions, and for what does not grow. */
    public HeapBudget(long heapBytes) {
        limitBytes = Math.max(heapBytes / 2, heapBytes / 10 * 7 - UNCHARGED_BYTES);
        bearableBytes = Math.max(share(1 + PASSING), (heapBytes - LEAST_UNCHARGED_BYTES) / 100 * 95);
    }

    public long limitBytes() {
        return limitBytes;
    }

    /** What the heap can hold once every claim has made way, with next to no room for garbage. */
    public long bearableBytes() {
        return bearableBytes;
    }

    public long usedBytes(Use use) {
        return used.get(use.ordinal());
    }

    public long usedBytes() {
        long bytes = 0;
        for (int use = 0; use < used.length(); use++) {
            bytes += used.get(use);
        }
        return bytes;
    }

    /** How much more a part of ingest may take now. */
    public long room(Use use) {
        long claimed = usedBytes(Use.TASKS) + usedBytes(Use.SUBSCRIBERS);
        long free = share(ADMITS) - usedBytes() - Math.max(0, share(LEFT_FOR_CLAIMS) - claimed);
        long guaranteed = Math.max(share(use.guaranteed), use == Use.READINGS ? keptForReadings : 0);
        return Math.max(0, Math.max(free, guaranteed - usedBytes(use)));
    }

    /**
     * How much more the derived streams of some priority may take. They leave readings their share, and higher priorities
     * what those hold. Other claims make way, as they would for the task's own state.
     */
    public synchronized long roomForDerived(int priority) {
        long stronger = claims.stream()
                .filter(claim -> claim.use == Use.TASKS && claim.priority > priority)
                .mapToLong(claim -> claim.bytes)
                .sum();
        long ingest = Math.max(usedBytes(Use.READINGS), share(Use.READINGS.guaranteed))
                + usedBytes(Use.LOGS)
                + usedBytes(Use.REQUESTS);
        long most = Math.max(share(Use.DERIVED.guaranteed), share(ADMITS) - ingest - stronger);
        return Math.max(0, most - usedBytes(Use.DERIVED));
    }

    /**
     * Keeps up to so many bytes for readings, out of those that they could have now. Their seconds close all the time, and
     * a growing claim would otherwise take what each one gives back.
     */
    public void keepForReadings(long bytes) {
        keptForReadings = Math.min(Math.min(bytes, mostForIngest()), usedBytes(Use.READINGS) + room(Use.READINGS));
    }

    /** The most that a part of ingest could hold if nothing else were charged. */
    public long mostForIngest() {
        return share(ADMITS - LEFT_FOR_CLAIMS);
    }

    /** Counts bytes that cannot be dropped, or with a negative number gives them back. Claims make way if need be. */
    public void charge(Use use, long bytes) {
        used.addAndGet(use.ordinal(), bytes);
        if (bytes > 0 && usedBytes() - evictedBytes > limitBytes) {
            evictExcess().forEach(claim -> claim.onEvicted.run());
        }
    }

    /** Whether something new of this size can start, at the cost of lower priorities at most. */
    public boolean admits(long bytes, int priority) {
        return usedBeside(priority) + bytes <= share(ADMITS);
    }

    /** Like {@link #admits}, with nothing to spare. */
    public boolean justFits(long bytes, int priority) {
        return usedBeside(priority) + bytes <= limitBytes;
    }

    private synchronized long usedBeside(int priority) {
        long weaker = claims.stream()
                .filter(claim -> claim.priority < priority)
                .mapToLong(claim -> claim.bytes)
                .sum();
        return usedBytes() - weaker;
    }

    /**
     * Makes a claim that holds nothing yet.
     *
     * @param onEvicted runs on any thread when the claim must make way for another. It should only ask the holder's loop
     *     to drop its state and call {@link Claim#release}, if the claim {@link Claim#isEvicted} by then.
     */
    public Claim claim(Use use, Runnable onEvicted) {
        return new Claim(use, onEvicted);
    }

    /** Heap that its holder can give up. It may be used again after each {@link #release}. */
    public final class Claim {
        private final Use use;
        private final Runnable onEvicted;
        private long bytes;
        private long passing;
        private int priority;
        private volatile boolean evicted;

        private Claim(Use use, Runnable onEvicted) {
            this.use = use;
            this.onEvicted = onEvicted;
        }

        /** Sets its size, and says whether it may keep that. If not, the holder drops its state and calls {@link #release}. */
        public boolean hold(long newBytes, int newPriority) {
            return resize(newBytes, false, newPriority);
        }

        /** The same in the middle of some work, at whose end it calls {@link #hold} or {@link #release}. */
        public boolean holdBriefly(long newBytes, int newPriority) {
            return resize(newBytes, true, newPriority);
        }

        /** Whether {@link #holdBriefly} has a chance. Asking this costs no claim what it holds, this one included. */
        public boolean mightHoldBriefly(long newBytes, int newPriority) {
            synchronized (HeapBudget.this) {
                long others = usedBeside(newPriority) - (priority < newPriority ? 0 : bytes);
                return others + newBytes <= limitBytes + share(PASSING) - passingBytes + passing;
            }
        }

        private boolean resize(long wantedBytes, boolean briefly, int newPriority) {
            List<Claim> victims;
            synchronized (HeapBudget.this) {
                if (evicted) {
                    return false;
                }
                setPassing(briefly ? Math.clamp(wantedBytes - bytes, 0, share(PASSING) - passingBytes + passing) : 0);
                long newBytes = wantedBytes - passing;
                boolean grows = newBytes > bytes;
                used.addAndGet(use.ordinal(), newBytes - bytes);
                bytes = newBytes;
                priority = newPriority;
                claims.add(this);
                victims = evictExcess();
                if (!evicted && grows && bytes > share(NEGLIGIBLE) && usedBytes() > share(OVERDRAFT)) {
                    evict();
                }
            }
            victims.stream().filter(claim -> claim != this).forEach(claim -> claim.onEvicted.run());
            return !evicted;
        }

        public boolean isEvicted() {
            return evicted;
        }

        public void release() {
            synchronized (HeapBudget.this) {
                used.addAndGet(use.ordinal(), -bytes);
                evictedBytes -= evicted ? bytes : 0;
                evicted = false;
                bytes = 0;
                setPassing(0);
                claims.remove(this);
            }
        }

        private void setPassing(long newBytes) {
            passingBytes += newBytes - passing;
            passing = newBytes;
        }

        private void evict() {
            synchronized (HeapBudget.this) {
                evicted = true;
                evictedBytes += bytes;
            }
        }
    }

    private synchronized List<Claim> evictExcess() {
        if (usedBytes() - evictedBytes <= limitBytes) {
            return List.of();
        }
        List<Claim> weakestFirst = claims.stream()
                .filter(claim -> !claim.evicted && claim.bytes > 0)
                .sorted(Comparator.<Claim>comparingInt(claim -> claim.priority)
                        .thenComparingLong(claim -> -claim.bytes))
                .toList();
        List<Claim> victims = new ArrayList<>();
        int weakestToGive = weakestWorthEvicting(weakestFirst);
        for (Claim claim : weakestFirst) {
            if (claim.priority >= weakestToGive && usedBytes() - evictedBytes > limitBytes) {
                claim.evict();
                victims.add(claim);
            }
        }
        return victims;
    }

    /** Spares the lowest priorities while they are tiny, since they would be lost for nothing. */
    private int weakestWorthEvicting(List<Claim> weakestFirst) {
        long bytes = 0;
        for (Claim claim : weakestFirst) {
            bytes += claim.bytes;
            if (bytes > share(NEGLIGIBLE)) {
                return claim.priority;
            }
        }
        return Integer.MAX_VALUE;
    }

    private long share(double fraction) {
        return (long) (fraction * limitBytes);
    }
}
