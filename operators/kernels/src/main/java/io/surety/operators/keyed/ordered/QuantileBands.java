package io.surety.operators.keyed.ordered;

import io.surety.operators.Slice;
import io.surety.operators.counts.KeyTrees;
import io.surety.operators.counts.Pairs;
import io.surety.query.plan.Quantile;
import java.util.Arrays;

/**
 * One quantile of every group. A reading moves its rank by at most one, so a few neighbouring values, with the counts
 * below and above them, answer for many slides. The bands lie side by side in one array, to be walked in order.
 */
final class QuantileBands {
    private static final int CAPACITY = 16;
    /** A quantile that left its band is likely to keep going, so few values are kept behind it. */
    private static final int BEHIND = 4;

    // A band's cells: these, and then ascending pairs of a value and its count.
    private static final int BELOW = 0;
    private static final int ABOVE = 1;
    private static final int SIZE = 2;
    private static final int LAST_INDEX = 3;
    private static final int PAIRS = 4;
    private static final int STRIDE = PAIRS + 2 * CAPACITY;
    private static final long LOST = -1;

    /** With fewer ranks to spare, a round answer changes so often that the exact one is cheaper. */
    private static final int LEAST_SLACK = 8;

    static final int BYTES_PER_GROUP = (STRIDE + 1) * Long.BYTES + 1 + RoundQuantiles.BYTES_PER_GROUP;

    private final Quantile quantile;
    private final KeyTrees trees;
    private final RoundQuantiles rounded;
    private final Pairs around = new Pairs();
    private long[] cells = new long[0];
    private long[] answers = new long[0];
    /** By group: whether its answer is rounded, and its band given up. */
    private boolean[] isRounded = new boolean[0];

    QuantileBands(Quantile quantile, KeyTrees trees) {
        this.quantile = quantile;
        this.trees = trees;
        this.rounded = new RoundQuantiles(trees);
    }

    void grow(int groupLimit) {
        cells = Arrays.copyOf(cells, Math.multiplyExact(groupLimit, STRIDE));
        answers = Arrays.copyOf(answers, groupLimit);
        isRounded = Arrays.copyOf(isRounded, groupLimit);
        rounded.grow(groupLimit);
    }

    /** As of the last {@link #update}. */
    long answer(int group) {
        return answers[group];
    }

    void add(int group, long value, long delta) {
        if (isRounded[group]) {
            rounded.add(group, value, delta);
            return;
        }
        int band = group * STRIDE;
        int size = (int) cells[band + SIZE];
        if (size == LOST) {
            return;
        }
        int first = band + PAIRS;
        int end = first + 2 * size;
        if (cells[band + BELOW] > 0 && value < cells[first]) {
            cells[band + BELOW] += delta;
        } else if (cells[band + ABOVE] > 0 && value > cells[end - 2]) {
            cells[band + ABOVE] += delta;
        } else {
            int at = first;
            while (at < end && cells[at] < value) {
                at += 2;
            }
            if (at == end || cells[at] != value) {
                insert(band, at, end, value, delta);
            } else if (cells[at + 1] + delta != 0) {
                cells[at + 1] += delta;
            } else {
                System.arraycopy(cells, at + 2, cells, at, end - at - 2);
                cells[band + SIZE] = size == 1 && cells[band + BELOW] + cells[band + ABOVE] > 0 ? LOST : size - 1;
            }
        }
    }

    /** Finds the quantile of a group that has readings, and says whether it differs from the last answer. */
    boolean update(int group, Quantile allowedError, Slice slice) {
        long total = trees.total(group);
        long rank = quantile.rank(total);
        long slack = quantile.isExtreme() || allowedError.billionths() == 0 ? 0 : allowedError.floorOf(total);
        if (isRounded[group] != slack >= LEAST_SLACK) {
            isRounded[group] = slack >= LEAST_SLACK;
            cells[group * STRIDE + SIZE] = LOST;
            rounded.forget(group);
        }
        long before = answers[group];
        answers[group] = isRounded[group]
                ? rounded.between(group, Math.max(1, rank - slack), Math.min(total, rank + slack), slice)
                : exact(group, rank, total, slice);
        return answers[group] != before;
    }

    private long exact(int group, long rank, long total, Slice slice) {
        int band = group * STRIDE;
        if (cells[band + SIZE] == LOST || rank <= cells[band + BELOW] || rank > total - cells[band + ABOVE]) {
            load(group, rank, slice);
        }
        int at = band + PAIRS;
        for (long left = rank - cells[band + BELOW]; left > cells[at + 1]; at += 2) {
            left -= cells[at + 1];
        }
        cells[band + LAST_INDEX] = (at - band - PAIRS) / 2L;
        return cells[at];
    }

    /** A full band gives up the end that is farther from the quantile. */
    private void insert(int band, int at, int end, long value, long count) {
        int first = band + PAIRS;
        int to = at;
        if (cells[band + SIZE] < CAPACITY) {
            System.arraycopy(cells, at, cells, at + 2, end - at);
            cells[band + SIZE]++;
        } else if (cells[band + LAST_INDEX] < CAPACITY / 2) {
            if (at == end) {
                cells[band + ABOVE] += count;
                return;
            }
            cells[band + ABOVE] += cells[end - 1];
            System.arraycopy(cells, at, cells, at + 2, end - at - 2);
        } else {
            if (at == first) {
                cells[band + BELOW] += count;
                return;
            }
            cells[band + BELOW] += cells[first + 1];
            to -= 2;
            System.arraycopy(cells, first + 2, cells, first, to - first);
        }
        cells[to] = value;
        cells[to + 1] = count;
    }

    private void load(int group, long rank, Slice slice) {
        int band = group * STRIDE;
        int lower = rank <= cells[band + BELOW] ? CAPACITY - 1 - BEHIND : BEHIND;
        long below = trees.readAround(group, rank, CAPACITY - BEHIND, around, slice);
        int size = Math.min(CAPACITY, around.size());
        int from = Math.clamp(around.indexOfRank(rank - below) - lower, 0, around.size() - size);
        for (int i = 0; i < size; i++) {
            cells[band + PAIRS + 2 * i] = around.value(from + i);
            cells[band + PAIRS + 2 * i + 1] = around.count(from + i);
        }
        cells[band + SIZE] = size;
        cells[band + BELOW] = below + around.total(0, from);
        cells[band + ABOVE] = trees.total(group) - below - around.total(0, from + size);
    }
}
