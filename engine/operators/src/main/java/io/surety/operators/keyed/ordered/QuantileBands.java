package io.surety.operators.keyed.ordered;

import io.surety.operators.Slice;
import io.surety.query.plan.Quantile;
import java.util.Arrays;

/**
 * One quantile of every group. A reading moves its rank by at most one, so a few neighbouring values, with the counts
 * below and above them, answer for many slides. The bands lie side by side in one array, to be walked in order.
 */
public final class QuantileBands {
    /** A quantile that left its band is likely to keep going, so few values are kept behind it. */
    private static final int BEHIND = 4;

    // A band's head, which is all that most changes touch.
    private static final int BELOW = 0;
    private static final int ABOVE = 1;
    private static final int SIZE = 2;
    private static final int LEAST = 3;
    private static final int GREATEST = 4;
    private static final int ANSWER = 5;
    private static final int UNDER_ANSWER = 6;
    private static final int LAST_INDEX = 7;
    private static final int HEAD = 8;
    private static final long LOST = -1;

    private final Quantile quantile;
    private final GroupValues values;
    private final int capacity;
    private final Entries around = new Entries();

    /** Keeps the compiler from dropping the loads of {@link #fetch}. */
    private final long[] fetched = new long[1];

    private long[] heads = new long[0];
    /** Each band's ascending pairs of a value and its count. */
    private long[] cells = new long[0];

    public QuantileBands(Quantile quantile, GroupValues values, int capacity) {
        this.quantile = quantile;
        this.values = values;
        this.capacity = capacity;
    }

    public static int bytesPerGroup(int capacity) {
        return (HEAD + 2 * capacity) * Long.BYTES;
    }

    public void copyFrom(QuantileBands other) {
        System.arraycopy(other.heads, 0, heads, 0, heads.length);
        System.arraycopy(other.cells, 0, cells, 0, cells.length);
    }

    public void grow(int groupLimit) {
        int before = heads.length;
        cells = Arrays.copyOf(cells, Math.multiplyExact(groupLimit, 2 * capacity));
        heads = Arrays.copyOf(heads, groupLimit * HEAD);
        for (int head = before; head < heads.length; head += HEAD) {
            heads[head + SIZE] = LOST;
        }
    }

    /** As of the last {@link #update}. */
    public long answer(int group) {
        return heads[group * HEAD + ANSWER];
    }

    public void add(int group, long value, long delta) {
        int head = group * HEAD;
        if (heads[head + SIZE] == LOST) {
            return;
        }
        heads[head + UNDER_ANSWER] += value < heads[head + ANSWER] ? delta : 0;
        if (heads[head + BELOW] > 0 && value < heads[head + LEAST]) {
            heads[head + BELOW] += delta;
        } else if (heads[head + ABOVE] > 0 && value > heads[head + GREATEST]) {
            heads[head + ABOVE] += delta;
        } else {
            addInside(group, value, delta);
        }
    }

    private void addInside(int group, long value, long delta) {
        int head = group * HEAD;
        int first = 2 * capacity * group;
        int size = (int) heads[head + SIZE];
        int end = first + 2 * size;
        int at = placeOf(group, value);
        if (at == end || cells[at] != value) {
            insert(head, first, at, value, delta);
        } else if (cells[at + 1] + delta != 0) {
            cells[at + 1] += delta;
            return;
        } else {
            System.arraycopy(cells, at + 2, cells, at, end - at - 2);
            heads[head + SIZE] = size == 1 && heads[head + BELOW] + heads[head + ABOVE] > 0 ? LOST : size - 1;
        }
        noteEnds(head, first);
    }

    /** Brings the cells at some groups' last answers to the cache. Here the misses overlap, and in {@link #update} they do not. */
    public void fetch(int fromGroup, int count) {
        long sum = 0;
        for (int group = fromGroup; group < Math.min(fromGroup + count, heads.length / HEAD); group++) {
            sum += cells[2 * (capacity * group + (int) heads[group * HEAD + LAST_INDEX])];
        }
        fetched[0] = sum;
    }

    /** Finds the quantile of a group that has readings, and says whether it differs from the last answer. */
    public boolean update(int group, Slice slice) {
        int head = group * HEAD;
        int first = 2 * capacity * group;
        long total = values.total(group);
        long rank = quantile.rank(total);
        long last = heads[head + ANSWER];
        int at = first;
        boolean left = heads[head + SIZE] == LOST || rank <= heads[head + BELOW] || rank > total - heads[head + ABOVE];
        if (left) {
            load(group, rank, slice);
        }
        long under = heads[head + BELOW];
        if (!left && last >= heads[head + LEAST] && last <= heads[head + GREATEST]) {
            at = placeOf(group, last);
            under = heads[head + UNDER_ANSWER];
        }
        for (; rank <= under; at -= 2) {
            under -= cells[at - 1];
        }
        for (; rank > under + cells[at + 1]; at += 2) {
            under += cells[at + 1];
        }
        heads[head + LAST_INDEX] = (at - first) / 2L;
        heads[head + UNDER_ANSWER] = under;
        heads[head + ANSWER] = cells[at];
        return cells[at] != last;
    }

    /** The first cell with at least this value. Most are near the last answer. */
    private int placeOf(int group, long value) {
        int first = 2 * capacity * group;
        int end = first + 2 * (int) heads[group * HEAD + SIZE];
        int at = Math.min(end, first + 2 * (int) heads[group * HEAD + LAST_INDEX]);
        while (at > first && cells[at - 2] >= value) {
            at -= 2;
        }
        while (at < end && cells[at] < value) {
            at += 2;
        }
        return at;
    }

    /** A full band gives up the end that is farther from the quantile. */
    private void insert(int head, int first, int at, long value, long count) {
        int end = first + 2 * (int) heads[head + SIZE];
        int to = at;
        if (heads[head + SIZE] < capacity) {
            System.arraycopy(cells, at, cells, at + 2, end - at);
            heads[head + SIZE]++;
        } else if (heads[head + LAST_INDEX] < capacity / 2) {
            if (at == end) {
                heads[head + ABOVE] += count;
                return;
            }
            heads[head + ABOVE] += cells[end - 1];
            System.arraycopy(cells, at, cells, at + 2, end - at - 2);
        } else {
            if (at == first) {
                heads[head + BELOW] += count;
                return;
            }
            heads[head + BELOW] += cells[first + 1];
            to -= 2;
            System.arraycopy(cells, first + 2, cells, first, to - first);
        }
        cells[to] = value;
        cells[to + 1] = count;
    }

    private void load(int group, long rank, Slice slice) {
        int head = group * HEAD;
        int first = 2 * capacity * group;
        int lower = rank <= heads[head + BELOW] ? capacity - 1 - BEHIND : BEHIND;
        if (heads[head + SIZE] == LOST) {
            // Bands that are loaded together must not all run out together.
            lower = group % capacity;
        }
        long below = values.readAround(group, rank, answer(group), lower, capacity - 1 - lower, around, slice);
        int size = Math.min(capacity, around.size);
        int from = Math.clamp(around.indexOfRank(rank - below) - lower, 0, around.size - size);
        for (int i = 0; i < size; i++) {
            cells[first + 2 * i] = around.values[from + i];
            cells[first + 2 * i + 1] = around.counts[from + i];
        }
        heads[head + SIZE] = size;
        heads[head + BELOW] = below + around.total(0, from);
        heads[head + ABOVE] = values.total(group) - below - around.total(0, from + size);
        noteEnds(head, first);
    }

    private void noteEnds(int head, int first) {
        heads[head + LEAST] = cells[first];
        heads[head + GREATEST] = cells[first + 2 * Math.max(0, (int) heads[head + SIZE] - 1)];
    }
}
