package io.surety.cluster.ranks;

import io.surety.cluster.services.RangeCalls;
import io.surety.operators.counts.RankBounds;
import java.math.BigDecimal;

/**
 * What is proven about one value in a window: where it stands among the readings known to be there, and how many more
 * there may be.
 *
 * @param below at least as many as the present readings under the value
 * @param atMost at most as many as the present readings up to the value
 */
public record RankEvidence(long value, long below, long atMost, long present, long maxMissing) {
    static RankEvidence of(RangeCalls.Ranked found, long present, long maxMissing) {
        return new RankEvidence(found.value(), found.below(), found.atMost(), present, maxMissing);
    }

    /** The proven rank error of the value as a quantile; 0 where a tie absorbs whatever is missing. */
    public double error(BigDecimal quantile) {
        return present < 1
                ? Double.POSITIVE_INFINITY
                : new RankBounds(quantile, present, maxMissing).errorWithin(below, atMost);
    }

    /** The evidence for a later window, knowing only how many readings can have left and entered. */
    RankEvidence carriedOver(long maxLeft, long maxEntered) {
        return new RankEvidence(value, below, atMost - maxLeft, present - maxLeft, maxMissing + maxEntered);
    }
}
