package io.surety.operators.keyed.ordered;

import io.surety.operators.Slice;
import io.surety.operators.counts.KeyTrees;
import io.surety.operators.counts.RankBounds;
import io.surety.operators.counts.Ranks;
import java.util.Arrays;

/**
 * One quantile of every group, within some ranks. Of all values that are so near, the answer is the one with the most
 * trailing zero bits. That depends on the window alone, so replicas agree, and it seldom changes. Four counts show that it
 * has not: it is still near enough, and the nearest rounder value on each side still is not.
 */
final class RoundQuantiles {
    // A group's cells: the answer, how far its rounder neighbours are from it, and the counts.
    private static final int VALUE = 0;
    private static final int STEP = 1;
    private static final int UP_TO_LOWER = 2;
    private static final int BELOW = 3;
    private static final int UP_TO = 4;
    private static final int BELOW_UPPER = 5;
    private static final int STRIDE = 6;
    /** In place of the count up to the answer, so that it is never near enough. */
    private static final long LOST = Long.MIN_VALUE / 2;

    static final int BYTES_PER_GROUP = STRIDE * Long.BYTES;

    private final KeyTrees trees;
    private long[] cells = {};

    RoundQuantiles(KeyTrees trees) {
        this.trees = trees;
    }

    void forget(int group) {
        cells[group * STRIDE + UP_TO] = LOST;
    }

    void grow(int groupLimit) {

        cells = Arrays.copyOf(cells, Math.multiplyExact(groupLimit, STRIDE));
    }

    void add(int group, long value, long delta) {
        int at = group * STRIDE;
        long answer = cells[at + VALUE];
        long step = cells[at + STEP];
        cells[at + UP_TO_LOWER] += value <= answer - step ? delta : 0;
        cells[at + BELOW] += value < answer ? delta : 0;
        cells[at + UP_TO] += value <= answer ? delta : 0;
        cells[at + BELOW_UPPER] += value < answer + step ? delta : 0;
    }

    /** The roundest value from the one at a rank to the one at another. */
    long between(int group, long lowRank, long highRank, Slice slice) {
        int at = group * STRIDE;
        boolean near = cells[at + BELOW] < highRank && cells[at + UP_TO] >= lowRank;
        boolean roundest =
                cells[at + VALUE] == 0 || (cells[at + UP_TO_LOWER] < lowRank && cells[at + BELOW_UPPER] >= highRank);
        if (!near || !roundest) {
            find(at, trees.ranksOf(group, slice), lowRank, highRank);
        }
        return cells[at + VALUE];
    }

    private void find(int at, Ranks ranks, long lowRank, long highRank) {
        long value = RankBounds.roundest(ranks.valueAtRank(lowRank), ranks.valueAtRank(highRank));
        long step = Long.lowestOneBit(value);
        cells[at + VALUE] = value;
        cells[at + STEP] = step;
        cells[at + UP_TO_LOWER] = ranks.countAtMost(value - step);
        cells[at + BELOW] = ranks.countBelow(value);
        // At the very ends of the range a neighbour wraps round. Such an answer is found afresh each time.
        cells[at + UP_TO] = value - step > value || value + step < value ? LOST : ranks.countAtMost(value);
        cells[at + BELOW_UPPER] = ranks.countBelow(value + step);
    }
}
