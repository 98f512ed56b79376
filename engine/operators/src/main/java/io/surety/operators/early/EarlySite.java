package io.surety.operators.early;

import io.surety.storage.block.EarlyBlocks;
import org.jspecify.annotations.Nullable;

/** What a task's operator needs of its replica to give rows in a hold. */
public interface EarlySite {
    EarlyBlocks blocks();

    /** What the root has last asked about, unless that is answered. The operator is called when it changes. */
    @Nullable
    Proposal question();

    void answer(Proposal.Outcome outcome);

    /** The item of a result that the task's feed has: empty if there is none, and null while it is being copied. */
    byte @Nullable [] itemAt(long windowEnd);
}
