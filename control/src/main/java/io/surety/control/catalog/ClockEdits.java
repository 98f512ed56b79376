package io.surety.control.catalog;

import io.surety.api.ClockMove;
import io.surety.mesh.ClusterClock;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;

/** Starts, advances and seals manual clocks. */
final class ClockEdits {
    private ClockEdits() {}

    static void move(Draft draft, StreamEntry stream, ClockMove move) {
        if (stream.definition().wallClock()) {
            throw new SuretyException(ErrorCode.CONFLICT, "stream " + stream.name() + " follows the wall clock");
        }
        ManualClock before = draft.manualClock(stream.id());
        if (move.nowMs() != null && move.nowMs() < before.nowMs()) {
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
