package io.surety.ingest.machine;

import io.surety.ingest.Formats;
import io.surety.ingest.RefusedRows;
import io.surety.ingest.Room;
import io.surety.ingest.Stamp;
import io.surety.ingest.machine.Ruling.Finding;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.storage.block.HashKeyTable;

/** Judges the rows of one batch that were in the future when this attempt at it began. */
final class FutureRows {
    /** Well past the time for which TCP and proxies keep trying. */
    private static final long LONGEST_HOLD_UP_MS = 3_600_000;

    private final Cutoffs cutoffs;
    private final FutureRefusals refusals;
    private final int version;
    private final Room room;
    private final long refusedAtMs;
    private final long futureAfterMs;
    private final long arrivedMs;

    /** The batch's latest time that may be saved, and the latest that no resend can have been refused for. */
    private final long lastTimeMs;

    private final long lastSureTimeMs;

    FutureRows(Cutoffs cutoffs, Stamp stamp, long clockMs, int version, Room room) {
        this.cutoffs = cutoffs;
        this.version = version;
        this.room = room;
        refusals = cutoffs.refusals();
        refusedAtMs = Math.min(clockMs, stamp.arrivedByMs());
        futureAfterMs = refusedAtMs + cutoffs.timing().aheadMs();
        arrivedMs = stamp.arrived().clockMs();
        lastTimeMs = cutoffs.lastTimeMs(stamp.sent(), clockMs);
        lastSureTimeMs = Math.min(lastTimeMs, cutoffs.lastTimeMs(stamp.arrived(), clockMs));
    }

    long refusedAtMs() {
        return refusedAtMs;
    }

    boolean includes(long timeMs, long slide) {
        return timeMs > lastSureTimeMs && (timeMs > lastTimeMs || refusals.mayInclude(slide, arrivedMs));
    }

    /** For such a row whose identity is new. */
    Finding refuse(ReadingBatch batch, int row, HashKeyTable keys, int knownId) {
        long timeMs = batch.longs(batch.schema().timeColumn())[row];
        long slide = StreamSchema.slideOf(timeMs);
        if (timeMs <= futureAfterMs) {
            // Its time has come while this attempt was on its way, and a resend may have been refused meanwhile.
            return Finding.ELSEWHERE;
        }
        refusals.add(slide);
        // A manual clock may get there at any moment.
        boolean near = cutoffs.isBackfilling() || timeMs <= futureAfterMs + LONGEST_HOLD_UP_MS;
        if (version >= Formats.REFUSED_ROWS && near && slide <= RefusedRows.LAST_SLIDE) {
            refusals.remember(RefusedRows.digestOf(batch, row, keys, knownId), room);
        }
        return Finding.FUTURE;
    }
}
