package io.surety.client;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * How far each of a program's threads has got. One that waits, for a verdict or for room, may gather a backlog that the writer has not
 * seen, and may hand it to another. So once any has waited, all are followed, and the program has got no further than the slowest.
 */
final class Offerers {
    /** Just under the time from which a send counts as held up. */
    static final long SILENT_NS = Duration.ofMillis(400).toNanos();

    private static final long REVIEW_NS = Duration.ofMillis(50).toNanos();

    private static final class Offerer {
        long newestMs = Long.MIN_VALUE;
        long offeredNs;
        long answeredNs;
        long sends;
    }

    @SuppressWarnings("ThreadLocalUsage") // It goes with its writer or its thread, and there may be millions of those.
    private final ThreadLocal<Offerer> own = ThreadLocal.withInitial(Offerer::new);

    /** Those that may lack verdicts, by their last offer. */
    private final SequencedSet<Offerer> waiting = new LinkedHashSet<>();

    /** While they are followed, those that have all their verdicts, and may have yet to offer their backlog. */
    private final Set<Offerer> answered = new HashSet<>();

    private final OldSends<Offerer> oldSends = new OldSends<>();

    /** No reading before this time can be saved any more. Long.MAX_VALUE while they are not followed. */
    private long floorMs = Long.MAX_VALUE;

    private long slowestMs = Long.MAX_VALUE;
    private long nextReviewNs;

    /** On the thread that offers. */
    void offered(long nowNs, long reachedMs) {
        Offerer offerer = own.get();
        offerer.newestMs = Math.max(offerer.newestMs, reachedMs);
        offerer.offeredNs = nowNs;
        offerer.sends++;
        waiting.addLast(offerer);
        oldSends.offered(offerer, reachedMs);
        if (counts(offerer)) {
            answered.remove(offerer);
            slowestMs = Math.min(slowestMs, offerer.newestMs);
        }
    }

    /** All that was offered before some time has verdicts. */
    void answeredBefore(long timeNs, long nowNs) {
        while (!waiting.isEmpty() && waiting.getFirst().offeredNs < timeNs) {
            Offerer offerer = waiting.removeFirst();
            offerer.answeredNs = nowNs;
            oldSends.answered(offerer, nowNs, floorMs != Long.MAX_VALUE);
            if (counts(offerer)) {
                answered.add(offerer);
            }
        }
    }

    boolean anyMayBeWaiting(long nowNs) {
        return !waiting.isEmpty() && nowNs - waiting.getFirst().offeredNs >= SILENT_NS;
    }

    /** Follows them, unless it does already, but for any whose readings are all older than some time. */
    void follow(long fromMs) {
        if (floorMs == Long.MAX_VALUE) {
            floorMs = fromMs;
            nextReviewNs = 0;
        }
    }

    void stopFollowing() {
        floorMs = Long.MAX_VALUE;
        slowestMs = Long.MAX_VALUE;
        answered.clear();
        oldSends.forgetAnswered();
    }

    /**
     * A thread that has its verdicts is not being kept waiting, so it falls no further behind.
     *
     * @param graceNs one that has offered nothing for so long since then had no backlog
     */
    void review(long nowNs, long graceNs) {
        if (floorMs == Long.MAX_VALUE || nowNs < nextReviewNs) {
            return;
        }
        nextReviewNs = nowNs + REVIEW_NS;
        answered.removeIf(offerer -> nowNs - offerer.answeredNs >= graceNs);
        slowestMs = Long.MAX_VALUE;
        for (Offerer offerer : waiting) {
            slowestMs = counts(offerer) ? Math.min(slowestMs, offerer.newestMs) : slowestMs;
        }
        for (Offerer offerer : answered) {
            slowestMs = Math.min(slowestMs, offerer.newestMs + (nowNs - offerer.answeredNs) / 1_000_000);
        }
    }

    /** In the readings' time, as of the last review or earlier. Long.MAX_VALUE if none is followed. */
    long slowestMs() {
        return slowestMs;
    }

    /** The oldest slide past one that any of the {@link OldSends} keeps open, or Long.MAX_VALUE. */
    long oldestSlideAfter(long passed, long nowNs, long graceNs) {
        return floorMs == Long.MAX_VALUE ? Long.MAX_VALUE : oldSends.oldestSlideAfter(passed, nowNs, graceNs);
    }

    /** A single send shows nothing about its thread, as it may be a straggler. */
    private boolean counts(Offerer offerer) {
        return offerer.sends > 1 && offerer.newestMs >= floorMs;
    }
}
