package io.surety.cluster.root;

import io.surety.cluster.dataflow.RangeCalls;

/**
 * The value range that holds a rank.
 *
 * @param before the readings in all lower ranges
 */
record RankPlace(int range, long before, long rankInRange) {
    static RankPlace of(long rank, long[] countsByRange) {
        int range = 0;
        long before = 0;
        while (rank - before > countsByRange[range]) {
            before += countsByRange[range++];
        }
        return new RankPlace(range, before, rank - before);
    }

    /** Puts an owner's answer, which counts its own range alone, in the whole window. */
    RankEvidence evidence(RangeCalls.Ranked ranked, long present, long maxMissing) {
        return new RankEvidence(ranked.value(), before + ranked.below(), before + ranked.atMost(), present, maxMissing);
    }
}
