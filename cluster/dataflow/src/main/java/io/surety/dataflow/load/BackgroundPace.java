package io.surety.dataflow.load;

import io.surety.platform.Clock;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.DoubleAdder;

/**
 * A node's one allowance for work that no result waits for: copies of history, imports and the loading of new replicas.
 * Each such job reports its steps and rests as it is told, so together they use only what live work leaves. Safe on any
 * loop.
 */
public final class BackgroundPace {
    /** Live and background work together stay under this share of the cores, and so does the whole machine, with its kernel and neighbours. */
    private static final double MOST_BUSY = 0.6;

    /** The same until lost copies are back, since one more loss could stop results. */
    private static final double MOST_BUSY_RESTORING = 0.75;

    /** Even on a full node a lost copy must be rebuilt in the end. More would make that node fall behind. */
    private static final double LEAST_SHARE = 0.05;

    /** Results that stay slow for this long with no background work are slow for another reason. */
    private static final long LONGEST_STOP_MS = 30_000;

    /** What copying costs in all, over the reading or writing that is timed. The rest is the network's: see journal/decisions/rebuilding-fast.md. */
    private static final double COPY_COST_OVER_TIMED = 3;

    /** Copies too small to say what a byte costs. */
    private static final long LEAST_TIMED_BYTES = 256 << 10;

    /** No step begins from just before a close until its results are usually out. */
    private static final long QUIET_BEFORE_MS = 80;

    private static final long QUIET_MS = 380;

    /** A piece of history is done with sooner than other steps, so on an idle node copies stop only this long each side of a close. */
    private static final long LEAST_COPY_QUIET_MS = 50;

    /** A step that cannot be sliced begins within this long after that, so that it is over by the next close. */
    private static final long LULL_MS = 250;

    /** Getting ready for the next slide waits until this long after a close. */
    private static final long PREPARE_AFTER_MS = 150;

    private static final long SLIDE_MS = 1_000;
    private static final double MIB = 1 << 20;

    /** Brief reads of the past need no rest while they use less of one core than this, since somebody is waiting. */
    private static final double BRIEF_SHARE = 0.1;
    /** They may spend that much ahead, which is a second's work. */
    private static final long BRIEF_AHEAD_US = 10_000_000;

    private static final long MOST_BACKLOG_OF_READS_MS = 50;

    private final Clock clock;
    private final int cores;
    private final DoubleAdder computedMs = new DoubleAdder();
    private final AtomicLong paidUpAtUs;
    private final AtomicLong briefPaidUpAtUs = new AtomicLong(Long.MIN_VALUE);
    private volatile double liveShare = MOST_BUSY / 2;
    private volatile double mostBusy = MOST_BUSY;
    private volatile long stopEndsAtMs = Long.MIN_VALUE;
    private volatile long closeAtMs = Long.MIN_VALUE;
    private volatile double idleShare = 1;
    private volatile double ownShare;
    private final AtomicLong copyNanosPerMiB = new AtomicLong(4_000_000);
    private boolean ceilingNear;
    private double lastShare = MOST_BUSY - liveShare;

    public BackgroundPace(Clock clock, int cores) {
        this.clock = clock;
        this.cores = cores;
        this.paidUpAtUs = new AtomicLong(Long.MIN_VALUE / 2);
    }

    /** Takes in the CPU time that the whole process has used in a period, background work included, and how idle the machine was. Called on the main loop. */
    void measured(double processMs, double periodMs, double idleShare) {
        this.idleShare = idleShare;
        ownShare = processMs / periodMs / cores;
        double busyShare = Math.max(ownShare, 1 - idleShare);
        liveShare = Math.max(0, busyShare - computedMs.sumThenReset() / periodMs / cores);
        // What was done on a full node is rested for sooner once there is room.
        double cheaper = Math.min(1, lastShare / share());
        long nowUs = clock.monotonicMs() * 1000;
        paidUpAtUs.updateAndGet(atUs -> atUs <= nowUs ? atUs : nowUs + Math.round((double) (atUs - nowUs) * cheaper));
        lastShare = share();
    }

    /** The share of its cores that this process has lately used. */
    public double ownShare() {
        return ownShare;
    }

    /** The share of the machine that nobody has lately used. */
    public double idleShare() {
        return idleShare;
    }

    private double share() {
        return isStopped() ? LEAST_SHARE : Math.max(LEAST_SHARE, mostBusy - liveShare);
    }

    /** Takes in whether a part that this node hosts is making up for a lost replica. */
    public void setRestoring(boolean restoring) {
        mostBusy = restoring ? MOST_BUSY_RESTORING : MOST_BUSY;
    }

    /** Takes in that a slide closes in so long, and another each second from then. */
    public void expectClose(long inMs) {
        closeAtMs = clock.monotonicMs() + inMs;
    }

    /** Takes in whether some task's results are coming near their ceiling. Called on the main loop. */
    public void setCeilingNear(boolean near) {
        if (near != ceilingNear) {
            ceilingNear = near;
            stopEndsAtMs = near ? clock.monotonicMs() + LONGEST_STOP_MS : Long.MIN_VALUE;
        }
    }

    /** How long to rest after computing for so long. */
    public long restAfterComputing(double cpuMs) {
        computedMs.add(cpuMs);
        return restAfter(cpuMs);
    }

    /** How long a step of a client's read of the past is put off. However many there are, they must not crowd out a rebuild. */
    public long restBeforeReading(boolean brief) {
        long backlogMs = backlogMs();
        return isFree(brief) || backlogMs <= MOST_BACKLOG_OF_READS_MS ? 0 : outsideQuiet(backlogMs);
    }

    private boolean isFree(boolean brief) {
        return brief && !isStopped() && briefPaidUpAtUs.get() <= clock.monotonicMs() * 1000 + BRIEF_AHEAD_US;
    }

    /** How long to rest after such a step. */
    public long restAfterReading(double cpuMs, boolean brief) {
        if (!isFree(brief)) {
            return restAfterComputing(cpuMs);
        }
        long nowUs = clock.monotonicMs() * 1000;
        briefPaidUpAtUs.updateAndGet(atUs -> Math.max(atUs, nowUs) + Math.round(cpuMs * 1000 / BRIEF_SHARE));
        return 0;
    }

    /** How long to rest after sending or receiving a piece of history, which took so long to read or write. */
    public long restAfterCopying(long bytes, long timedNanos) {
        double costMs = COPY_COST_OVER_TIMED * (double) timedNanos / 1e6;
        if (bytes >= LEAST_TIMED_BYTES) {
            long price = Math.round(costMs * 1e6 * MIB / (double) bytes);
            copyNanosPerMiB.updateAndGet(old -> (7 * old + price) / 8);
        }
        computedMs.add(costMs);
        charge(costMs);
        return outsideQuietForCopies(backlogMs());
    }

    /** The same for bytes that were not timed, at the price of those that were. */
    public long restAfterCopying(long bytes) {
        return restAfter((double) copyNanosPerMiB.get() / 1e6 * (double) bytes / MIB);
    }

    /** How long to rest after a step of which only the duration is known. */
    public long restAfter(double workMs) {
        charge(workMs);
        return outsideQuiet(backlogMs());
    }

    private void charge(double workMs) {
        long nowMs = clock.monotonicMs();
        long beganAtUs = nowMs * 1000 - Math.round(workMs * 1000);
        long priceUs = Math.round(workMs * 1000 / (share() * cores));
        paidUpAtUs.updateAndGet(atUs -> Math.max(atUs, beganAtUs) + priceUs);
    }

    /** Whether a long step that began now would be least in the way of results. */
    public boolean isLull() {
        long closeMs = closeAtMs;
        return closeMs == Long.MIN_VALUE
                || Math.floorMod(clock.monotonicMs() - closeMs + QUIET_BEFORE_MS - QUIET_MS, SLIDE_MS) < LULL_MS;
    }

    /** How long to put off getting ready for a slide that closes in so long. */
    public static long restBeforePreparing(long untilCloseMs) {
        return untilCloseMs > SLIDE_MS ? 0 : Math.max(0, untilCloseMs - SLIDE_MS + PREPARE_AFTER_MS);
    }

    /** The same for the next close. */
    long restBeforePreparing() {
        long closeMs = closeAtMs;
        return closeMs == Long.MIN_VALUE
                ? 0
                : restBeforePreparing(Math.floorMod(closeMs - clock.monotonicMs(), SLIDE_MS));
    }

    /** Lengthens a rest that would end while results are being made. */
    public long outsideQuiet(long restMs) {
        return outside(QUIET_BEFORE_MS, QUIET_MS, restMs);
    }

    /** The same for a replica that is catching up. No result waits for its node, so its senders say how long the quiet is. */
    public long outsideShortestQuiet() {
        return outside(LEAST_COPY_QUIET_MS, 2 * LEAST_COPY_QUIET_MS, 0);
    }

    /** The same for a piece of history. The busier the node, the longer its results take, and so the quiet. */
    public long outsideQuietForCopies(long restMs) {
        long quietMs = 2 * LEAST_COPY_QUIET_MS + Math.round(liveShare * QUIET_MS);
        return quietMs >= QUIET_MS || isStopped()
                ? outsideQuiet(restMs)
                : outside(LEAST_COPY_QUIET_MS, quietMs, restMs);
    }

    private long outside(long beforeCloseMs, long quietMs, long restMs) {
        long closeMs = closeAtMs;
        if (closeMs == Long.MIN_VALUE) {
            return restMs;
        }
        long intoQuietMs = Math.floorMod(clock.monotonicMs() + restMs - closeMs + beforeCloseMs, SLIDE_MS);
        return restMs + Math.max(0, quietMs - intoQuietMs);
    }

    /** Whether a ceiling is near, so that even a job that must otherwise gain on live work should hold back. */
    public boolean isStopped() {
        return clock.monotonicMs() < stopEndsAtMs;
    }

    /** How long the work done so far has yet to be rested for. */
    public long backlogMs() {
        return Math.max(0, Math.floorDiv(paidUpAtUs.get(), 1000) - clock.monotonicMs());
    }
}
