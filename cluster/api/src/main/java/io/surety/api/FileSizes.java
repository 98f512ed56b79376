package io.surety.api;

import io.surety.consensus.Consensus;
import io.surety.storage.SegmentLimits;

/**
 * How far a node's files grow before it starts new ones and lets old ones go. No answer depends on them.
 *
 * @param snapshotAfterBytes the least log of a group that is worth a snapshot
 */
public record FileSizes(long logSegmentBytes, long snapshotAfterBytes, SegmentLimits feeds) {
    public static final FileSizes DEFAULT =
            new FileSizes(Consensus.SEGMENT_BYTES, Consensus.SNAPSHOT_AFTER_BYTES, SegmentLimits.DEFAULT);
}
