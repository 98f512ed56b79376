package io.surety.consensus.replica;

import io.surety.consensus.MachineHeap;
import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Position;
import io.surety.consensus.raft.RaftCore;
import java.util.List;

/**
 * A replica's way through its stored snapshot and what was committed without it. Those were sized for other heaps, so it
 * applies a few entries at a time, and stops if its machine is full. A snapshot then takes it past them, once one fits.
 */
final class CatchUp {
    /** Readings can take so many times more on the heap than in the log. */
    private static final int GROWTH = 100;

    private static final int LEAST_STEP_BYTES = 4 << 10;

    /** Only a replica that its group is waiting for takes longer steps. */
    private static final int STEP_BYTES = 64 << 10;

    /** The leader answers each refusal with a new snapshot. */
    private static final int REFUSAL_GAP_MS = 5_000;

    private enum Refusal {
        NONE,
        WHILE_SPARE,
        WHILE_NEEDED
    }

    private final Seat seat;
    private final RaftCore core;
    private final Applier<?> applier;
    private final MachineHeap heap;
    private final Runnable afterStep;

    /** What the leader had committed when this replica joined or fell behind; -1 until it hears from one. */
    private long joinIndex = -1;
    /** The applier's mark for the join index; -1 until that is committed here. */
    private long joinMark = -1;
    /** The log is known to be committed up to here. */
    private long knownIndex;

    private long stepBytes;
    private boolean awaitsStep;
    private boolean needed;
    /** Lasts until it takes a snapshot. */
    private Refusal refusal = Refusal.NONE;

    private long nextOfferMs = Long.MIN_VALUE;

    CatchUp(Seat seat, Runnable afterStep) {
        this.seat = seat;
        this.core = seat.core();
        this.applier = seat.applier();
        this.heap = applier.heap();
        this.afterStep = afterStep;
    }

    boolean isDone() {
        // A new leader learns what was committed before it only by committing an entry of its own.
        boolean reached = core.isLeader() || (joinIndex >= 0 && core.commitIndex() >= Math.max(joinIndex, knownIndex));
        if (joinMark < 0 && reached && core.hasCommittedInTerm() && applier.isLoaded()) {
            joinMark = applier.mark();
            refusal = Refusal.NONE;
        }
        return joinMark >= 0 && applier.hasDone(joinMark);
    }

    void heardOf(long leadersCommitIndex) {
        joinIndex = joinIndex < 0 ? leadersCommitIndex : joinIndex;
    }

    void beginAgain() {
        joinIndex = -1;
        joinMark = -1;
    }

    /** Takes the size of its leader's heap, or 0 if the group can do without it. */
    void setNeededFor(long leadersHeapBytes) {
        needed = leadersHeapBytes > 0;
        if (needed) {
            heap.followsHeapOf(leadersHeapBytes);
        }
    }

    boolean waitsForHeap() {
        return isNeeded()
                ? isOutOfHeap() || (refusal == Refusal.WHILE_NEEDED && !core.isLeader())
                : joinMark < 0 && isFull();
    }

    /** Whether it would wait if its group could do without it. */
    boolean isFull() {
        return refusal != Refusal.NONE || !applier.isLoaded() || heap.spareBytes(false) < 0;
    }

    /** Whether it cannot get through its own log, and so cannot lead. */
    boolean isOutOfHeap() {
        return joinMark < 0 && (!applier.isLoaded() || heap.spareBytes(true) < 0);
    }

    /** Whether a leader's snapshot fits. If so, its heap is reserved. */
    boolean admits(byte[] stateStart) {
        if (applier.reserveFor(stateStart, needed)) {
            refusal = Refusal.NONE;
            nextOfferMs = Long.MIN_VALUE;
            return true;
        }
        refusal = needed ? Refusal.WHILE_NEEDED : Refusal.WHILE_SPARE;
        putOffOffers();
        return false;
    }

    void putOffOffers() {
        nextOfferMs = seat.nowMs() + REFUSAL_GAP_MS;
    }

    boolean hasJustRefused() {
        return seat.nowMs() < nextOfferMs && waitsForHeap();
    }

    /** Whether more entries would only pile up. A group's commits wait for a needed replica only if the pile is high. */
    boolean wantsNoMore() {
        if (!hasWork()) {
            return false;
        }
        if (!needed) {
            return true;
        }
        int mostBytes = Math.toIntExact(Compaction.FULL_AT_TIMES * seat.host().logBytes(0));
        List<Entry> allowed = core.log().after(core.commitIndex(), mostBytes);
        return allowed.getLast().index() < knownIndex;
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
        if (joinMark >= 0) {
            core.commitIfHeld(core.log().positionOrStart(knownIndex));
        } else {
            step();
        }
    }

    /** Other groups may have left it room, or their turn. */
    void tick() {
        if (joinMark < 0) {
            if (applier.loadIfItFits()) {
                refusal = Refusal.NONE;
            }
            long before = core.commitIndex();
            step();
            if (core.commitIndex() > before) {
                afterStep.run();
            }
        }
    }

    private void step() {
        LargeSteps turns = seat.host().largeSteps();
        while (!awaitsStep && hasWork()) {
            Entry next = core.log().entry(core.commitIndex() + 1);
            long share = shareBytes();
            boolean large = next.sizeBytes() > share;
            if (large && !turns.mayBegin()) {
                return;
            }
            core.commitIfHeld(next.position());
            if (large) {
                turns.begun(applier);
            }
            stepBytes += next.sizeBytes();
            if (stepBytes >= (isNeeded() ? share : Math.min(share, STEP_BYTES))) {
                awaitsStep = true;
                applier.whenDone(this::endStep);
            }
        }
    }

    /** So much of the log can be applied without a look at the heap, even if every group of the node does the same. */
    private long shareBytes() {
        int groups = Math.max(1, seat.host().groupCount().getAsInt());
        return Math.max(LEAST_STEP_BYTES, heap.spareBytes(isNeeded()) / GROWTH / groups);
    }

    private void endStep() {
        stepBytes = 0;
        awaitsStep = false;
        commitThrough(knownIndex);
        // Before the next append can move the goal.
        var _ = isDone();
        afterStep.run();
    }

    private boolean hasWork() {
        return core.commitIndex() < knownIndex && !waitsForHeap();
    }

    private boolean isNeeded() {
        return needed || core.isLeader();
    }
}
