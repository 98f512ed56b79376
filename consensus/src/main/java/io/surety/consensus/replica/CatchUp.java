package io.surety.consensus.replica;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Position;
import io.surety.consensus.model.Snapshot;
import io.surety.consensus.raft.RaftCore;

/**
 * A follower's way through what was committed without it. Those entries were sized for the heaps of other nodes, so it
 * applies them a few at a time, and stops if its machine is full. A snapshot then takes it past them, once one fits.
 */
final class CatchUp {
    /** Readings can take a hundred times more on the heap than in the log. */
    private static final int STEP_BYTES = 64 << 10;

    /** The leader answers each refusal with a new snapshot. */
    private static final int REFUSAL_GAP_MS = 5_000;

    private final Seat seat;
    private final RaftCore core;
    private final Runnable afterStep;

    /** What the leader had committed when this replica joined or fell behind; -1 until it hears from one. */
    private long joinIndex = -1;
    /** The applier's mark for the join index; -1 until that is committed here. */
    private long joinMark = -1;
    /** The log is known to be committed up to here. */
    private long knownIndex;

    private long stepBytes;
    private boolean needed;
    /** Set from the refusal of a snapshot until the replica gets on. */
    private long nextOfferMs = Long.MIN_VALUE;

    CatchUp(Seat seat, Runnable afterStep) {
        this.seat = seat;
        this.core = seat.core();
        this.afterStep = afterStep;
    }

    boolean isDone() {
        // A new leader learns what was committed before it only by committing an entry of its own.
        boolean reached = core.isLeader() || (joinIndex >= 0 && core.commitIndex() >= Math.max(joinIndex, knownIndex));
        if (joinMark < 0 && reached && core.hasCommittedInTerm()) {
            joinMark = seat.applier().mark();
        }
        return joinMark >= 0 && seat.applier().hasDone(joinMark);
    }

    void heardOf(long leadersCommitIndex) {
        joinIndex = joinIndex < 0 ? leadersCommitIndex : joinIndex;
    }

    void beginAgain() {
        joinIndex = -1;
        joinMark = -1;
    }

    /** A replica that its group cannot do without takes its chance, since a budget is well below its heap. */
    void setNeeded(boolean needed) {
        this.needed = needed;
    }

    boolean waitsForHeap() {
        return isPaced() && isFull();
    }

    boolean isFull() {
        return (nextOfferMs != Long.MIN_VALUE && joinMark < 0) || seat.applier().isFull();
    }

    boolean admits(Snapshot snapshot) {
        boolean refused = isPaced() && seat.applier().wouldBeFull(snapshot.state());
        nextOfferMs = refused ? seat.nowMs() + REFUSAL_GAP_MS : Long.MIN_VALUE;
        return !refused;
    }

    boolean hasJustRefused() {
        return isPaced() && seat.nowMs() < nextOfferMs;
    }

    /** Whether it is working through entries, so that more of them would only pile up. */
    boolean isBusy() {
        return core.commitIndex() < knownIndex && !waitsForHeap();
    }

    /** Returns false if the log lacks that entry. */
    boolean commitIfHeld(Position committed) {
        boolean held = core.log().holds(committed);
        if (held) {
            commitThrough(committed.index());
        }
        return held;
    }

    /** Takes an index up to which the log is committed. */
    void commitThrough(long index) {
        knownIndex = Math.max(knownIndex, index);
        if (!isPaced()) {
            core.commitIfHeld(core.log().positionOrStart(knownIndex));
        }
        while (stepBytes < STEP_BYTES && isBusy()) {
            Entry next = core.log().entry(core.commitIndex() + 1);
            core.commitIfHeld(next.position());
            stepBytes += next.sizeBytes();
            if (stepBytes >= STEP_BYTES) {
                seat.applier().whenDone(this::endStep);
            }
        }
    }

    private void endStep() {
        stepBytes = 0;
        commitThrough(knownIndex);
        // Before the next append can move the goal.
        var _ = isDone();
        afterStep.run();
    }

    private boolean isPaced() {
        return joinMark < 0 && !needed && !core.isLeader();
    }
}
