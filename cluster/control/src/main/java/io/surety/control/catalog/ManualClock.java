package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.surety.api.ClockMove;
import io.surety.api.ClockState;
import io.surety.mesh.ClusterClock;
import java.util.ArrayList;
import java.util.List;

/**
 * A stream's manual clock, once it has started.
 *
 * @param sealed the slides up to this one are closed whatever the lateness; none of them ends after {@code nowMs}
 * @param loads the latest that have called it, oldest first
 */
public record ManualClock(long nowMs, long sealed, List<ClockState.Load> loads) {
    public static final ManualClock UNSTARTED = at(ClusterClock.UNKNOWN);

    /** Each load's notes name those that it found here, so older ones need no place. */
    private static final int KEPT_LOADS = 16;

    /** Before format 5, a clock was stored as its time alone. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static ManualClock at(long nowMs) {
        return new ManualClock(nowMs, Long.MIN_VALUE, List.of());
    }

    /** It is never put back. */
    public ManualClock movedBy(ClockMove move) {
        long toMs = Math.max(nowMs, move.nowMs() == null ? nowMs : move.nowMs());
        return move.seal() == null
                ? new ManualClock(toMs, sealed, loads)
                : new ManualClock(Math.max(toMs, move.seal() * 1000), Math.max(sealed, move.seal()), loads);
    }

    /** Records a load's call. One that has not moved the clock must not claim what others have done since its last. */
    public ManualClock noting(ClockMove.Progress progress, long closed, boolean moved) {
        ClockState.Load noted = new ClockState.Load(progress.id(), progress.position(), nowMs, closed, false);
        List<ClockState.Load> kept = new ArrayList<>();
        for (ClockState.Load load : loads) {
            if (load.id() == noted.id()) {
                ClockState.Load reached = moved ? noted : load;
                noted = new ClockState.Load(
                        load.id(),
                        Math.max(load.position(), noted.position()),
                        reached.nowMs(),
                        reached.closed(),
                        load.interrupted() && noted.position() <= load.position());
            } else {
                kept.add(load);
            }
        }
        kept.add(noted);
        return new ManualClock(
                nowMs, sealed, List.copyOf(kept.subList(Math.max(0, kept.size() - KEPT_LOADS), kept.size())));
    }

    /** For a state that may have gone back. */
    public ManualClock interrupted() {
        return new ManualClock(
                nowMs,
                sealed,
                loads.stream()
                        .map(load -> new ClockState.Load(load.id(), load.position(), load.nowMs(), load.closed(), true))
                        .toList());
    }
}
