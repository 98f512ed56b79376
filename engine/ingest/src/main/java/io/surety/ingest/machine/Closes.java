package io.surety.ingest.machine;

import io.surety.storage.MissingSlidesException;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.Spills;
import java.util.function.LongSupplier;

/** Closes a partition's slides, and bounds how much of that one entry does. */
final class Closes {
    /** A long hold ends over several entries, each of which keeps the loop for some milliseconds. */
    private static final int MOST_UNPACKED_AN_ENTRY = 1 << 19;

    /** The same for a hold of many small seconds. */
    private static final int MOST_CLOSES_AN_ENTRY = 1 << 10;

    private final BlockStore store;
    private final Spills spills;
    private final Holds holds;
    private final Cutoffs cutoffs;
    private final Allowances allowances;
    private final Judge judge;
    private long unpackedInEntry;
    private int closesInEntry;

    Closes(BlockStore store, Spills spills, Holds holds, Cutoffs cutoffs, Allowances allowances, Judge judge) {
        this.store = store;
        this.spills = spills;
        this.holds = holds;
        this.cutoffs = cutoffs;
        this.allowances = allowances;
        this.judge = judge;
    }

    void beginEntry() {
        unpackedInEntry = 0;
        closesInEntry = 0;
    }

    /** Of the slides up to one that is due, closes those that are not held, as far as this entry may. */
    void closeReleased(long due, long clockMs) {
        closeInSteps(due, clockMs, () -> {
            long released = mayCloseMore() ? holds.releasedThrough(due, clockMs) : store.closedThrough();
            if (released == store.closedThrough()) {
                return released;
            }
            long slide = store.oldestPacked(released);
            unpackedInEntry += store.packedRowsIn(slide);
            closesInEntry++;
            return slide;
        });
    }

    /**
     * Release 0.3.0 could leave a replica with other spills than its leader's, which no entry will call back. Throws
     * {@link MissingSlidesException} if those are gone.
     */
    void catchUp(long through, long clockMs) {
        closeInSteps(through, clockMs, () -> {
            long slide = store.oldestPacked(through);
            spills.takeBackOwn(slide);
            return slide;
        });
    }

    /** The caller has the judge recount, once for many closes, since that visits every open slide. */
    void close(long through, long clockMs) {
        if (through > store.closedThrough()) {
            holds.closing(through, clockMs);
            store.closeThrough(through);
        }
    }

    /** @param nextStep readies a step and gives its last slide, or a closed one to stop */
    private void closeInSteps(long through, long clockMs, LongSupplier nextStep) {
        long closedBefore = store.closedThrough();
        while (store.closedThrough() < through) {
            long slide = nextStep.getAsLong();
            if (slide == store.closedThrough()) {
                break;
            }
            close(slide, clockMs);
            allowances.forgetClosed();
        }
        if (store.closedThrough() > closedBefore) {
            judge.recount();
        }
    }

    private boolean mayCloseMore() {
        return unpackedInEntry < MOST_UNPACKED_AN_ENTRY && (closesInEntry < MOST_CLOSES_AN_ENTRY || cutoffs.oldRules());
    }
}
