package io.surety.control.catalog.requests;

import io.surety.api.ClockMove;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.ManualClock;
import io.surety.control.catalog.Seconds;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.edits.Starts;
import io.surety.mesh.ClusterClock;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;

/** Starts, advances and seals manual clocks. */
final class ClockEdits {
    private ClockEdits() {}

    /** Whether the stream has gone live since the call began, with its manual clock where a copy of the call would leave it. */
    static boolean wasDoneBeforeGoingLive(Draft draft, StreamEntry stream, ClockMove move) {
        ManualClock last = draft.manualClock(stream.id());
        return stream.definition().wallClock()
                && move.seenMs() != null
                && move.seenMs() <= last.nowMs()
                && !goesBack(last, move)
                && last.movedBy(move).equals(last);
    }

    /** A time that was not yet past when its ticket was taken has only been overtaken, perhaps after a first copy had set it. */
    private static boolean goesBack(ManualClock clock, ClockMove move) {
        return move.nowMs() != null
                && move.nowMs() < clock.nowMs()
                && (move.seenMs() == null || move.nowMs() < move.seenMs());
    }

    static void move(Draft draft, StreamEntry stream, ClockMove move) {
        if (stream.definition().wallClock()) {
            throw new SuretyException(ErrorCode.CONFLICT, "stream " + stream.name() + " follows the wall clock");
        }
        ManualClock before = draft.manualClock(stream.id());
        if (goesBack(before, move)) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "the clock of " + stream.name() + " shows " + Seconds.of(before.nowMs()) + ", and never goes back");
        }
        ManualClock moved = before.movedBy(move);
        if (moved.nowMs() == ClusterClock.UNKNOWN) {
            return;
        }
        draft.setClock(stream.id(), moved);
        if (move.load() != null && move.load().position() > 0) {
            draft.setClock(stream.id(), moved.noting(move.load(), draft.dueThrough(stream), !moved.equals(before)));
        }
        if (stream.start() == null) {
            Starts.startStream(draft, stream);
        }
    }
}
