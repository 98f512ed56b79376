package io.surety.client;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.util.Arrays;

/**
 * How far the program that feeds a writer has got, as its sends show. Being kept waiting puts it behind, and the readings that it
 * took meanwhile were on time, however late it offers them. Its {@link Outbox} guards it.
 */
final class Program {
    /** The median of so many sends is moved neither by stragglers nor by a device whose clock is ahead. */
    private static final int SENDS_SAMPLED = 15;

    private final Host host;
    private final int timeColumn;
    private final SenderLag roomLag;
    private final RecentWaits waits = new RecentWaits();
    private final Offerers offerers = new Offerers();
    private final long[] sampledMs = new long[SENDS_SAMPLED];
    private int nextSample;
    private long newestMs = Long.MIN_VALUE;
    private long latenessMs;

    /** The most that has been claimed in this spell, or what had been reached as it began. Long.MIN_VALUE between spells. */
    private long passedMs = Long.MIN_VALUE;

    private boolean waitedForLateness;

    Program(StreamSchema schema, Host host) {
        this.host = host;
        timeColumn = schema.timeColumn();
        latenessMs = schema.latenessMs();
        roomLag = new SenderLag(host.nowNs());
        Arrays.fill(sampledMs, Long.MIN_VALUE);
    }

    SenderLag roomLag() {
        return roomLag;
    }

    /** On the thread that offers. It goes by three rows, and never by a second that is yet to come. */
    void offered(ReadingBatch batch, long nowNs) {
        long reachedMs = Long.MIN_VALUE;
        if (batch.size() > 0) {
            long[] timesMs = batch.longs(timeColumn);
            long timeMs = Math.min(Math.min(timesMs[0], timesMs[batch.size() / 2]), timesMs[batch.size() - 1]);
            if (StreamSchema.slideOf(timeMs) <= StreamSchema.slideOf(host.wallMs())) {
                reachedMs = timeMs;
                sampledMs[nextSample] = timeMs;
                nextSample = (nextSample + 1) % SENDS_SAMPLED;
            }
        }
        newestMs = Math.max(newestMs, reachedMs);
        offerers.offered(nowNs, reachedMs);
    }

    /** A send has waited so long, for room or for its verdicts. */
    void waited(long nowNs, long lengthNs) {
        waits.note(nowNs, lengthNs);
        waitedForLateness |= passedMs != Long.MIN_VALUE
                && lengthNs >= Math.max(Notices.HELD_UP_NS, latenessMs * 1_000_000 - Notices.HELD_UP_NS);
    }

    /** All that it offered before some time has verdicts. */
    void answeredBefore(long timeNs, long nowNs) {
        offerers.answeredBefore(timeNs, nowNs);
    }

    /**
     * Call it often in a spell of being held up.
     *
     * @param oldest where it stood when it offered the oldest reading that has no verdict
     */
    void review(long nowNs, Position oldest, long newLatenessMs) {
        latenessMs = newLatenessMs;
        passedMs = passedMs == Long.MIN_VALUE ? Math.max(0, oldest.newestMs()) : passedMs;
        if (offerers.anyMayBeWaiting(nowNs) || roomLag.ns(nowNs) > 0) {
            // A thread that was far too late before the spell sends history, which is no reason to wait.
            offerers.follow(Math.max(0, oldest.newestMs()) - latenessMs - graceNs() / 1_000_000);
        }
        offerers.review(nowNs, graceNs());
    }

    /**
     * As much of a claim of progress as its old sends allow, or Long.MIN_VALUE for none. After a wait of about the lateness, one thread
     * may have a second source that is behind for as long as it likes, and whose readings look like stragglers.
     */
    long claim(long wantedMs, long nowNs) {
        if (waitedForLateness) {
            return Long.MIN_VALUE;
        }
        long kept = offerers.oldestSlideAfter(Math.floorDiv(passedMs - latenessMs, 1000), nowNs, graceNs());
        long claimedMs = kept == Long.MAX_VALUE ? wantedMs : Math.min(wantedMs, kept * 1000 + latenessMs - 1);
        passedMs = Math.max(passedMs, claimedMs);
        return claimedMs;
    }

    void spellEnded() {
        passedMs = Long.MIN_VALUE;
        waitedForLateness = false;
        offerers.stopFollowing();
        waits.clear();
    }

    Position position(long nowNs) {
        long lagNs = Math.max(waits.lagNs(nowNs, graceNs()), shownRoomLagNs(nowNs));
        return new Position(nowNs - lagNs, Math.min(newestMs, offerers.slowestMs()));
    }

    /** A writer whose room is full always has a send waiting, even if it keeps up. The age of the readings tells. */
    private long shownRoomLagNs(long nowNs) {
        long lagNs = roomLag.ns(nowNs);
        if (lagNs == 0) {
            return 0;
        }
        long[] sorted = sampledMs.clone();
        Arrays.sort(sorted);
        long wallMs = host.wallMs();
        return (wallMs - Math.clamp(sorted[SENDS_SAMPLED / 2], wallMs - lagNs / 1_000_000, wallMs)) * 1_000_000;
    }

    /** As long as a node keeps a notice about a second that is due. */
    private long graceNs() {
        return Math.clamp(latenessMs, 2_000, 12_000) * 1_000_000L;
    }
}
