package io.surety.ingest.machine;

import io.surety.protocol.ReadingBatch;
import java.util.List;

/** What the state machine found in a batch. It has no text: only the leader that replies puts it into words. */
public sealed interface Ruling {
    /** Why a row was not saved. */
    enum Finding {
        DUPLICATE,
        CONFLICT,
        /** A later record of its topic would make it void at once. */
        OUTRANKED,
        /** Its slide has closed; the block tells whether it is a duplicate, a conflict or late. */
        CLOSED,
        /** Its slide takes no more readings, and only waits for earlier ones to close. */
        LATE,
        /** No verdict here: its slide is the parent's or a child's, it was in the future when this attempt began, or it cannot be called late yet. */
        ELSEWHERE,
        FUTURE,
        /** No verdict: it was once refused as `future`, and this may be a copy that the network has held up since. */
        SENT_BACK,
        OVER_RATE,
        /** No verdict yet: the partition must borrow allowance first. */
        DEFERRED,
        /** No verdict: the open slides are full. */
        NO_ROOM,
        /** No verdict: its key is new, and the other side of a split may need the id. */
        NO_LEASE,
        BAD_VALUE,
        WRONG_PARTITION,
        TOO_MANY_KEYS
    }

    /** The floor had moved further than the leader allowed for, so its key ids were not trusted. Nothing changed. */
    record Outdated() implements Ruling {}

    /**
     * The rows that were not saved.
     *
     * @param rows their numbers in the batch, ascending
     * @param unsaved a copy of them
     * @param lastSlide the slide of the batch's last row that is not late, as a hint of where the traffic is
     */
    record Judged(int[] rows, List<Finding> findings, ReadingBatch unsaved, long clockMs, long lastSlide)
            implements Ruling {}
}
