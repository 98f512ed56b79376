package io.surety.operators.keyed.ordered;

import io.surety.kernels.Kernels;
import io.surety.kernels.Marks;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Finds the values at a few neighbouring ranks, by a quickselect whose passes are vector kernels. */
final class Selector {
    private static final int SORTED_AT_ONCE = 32;
    private static final int SAMPLES = 7;

    /** Past this it sorts, which bounds what unlucky pivots can cost. */
    private static final int MOST_DEPTH = 12;

    private final long[][] levels = new long[MOST_DEPTH + 1][0];
    private final long[] sample = new long[SAMPLES];
    private long[] marks = {};

    /** Where to put so many values before {@link #select}. */
    long[] input(int count) {
        marks = LongArrays.grow(marks, Marks.wordsOf(count), 0);
        return level(0, count);
    }

    /**
     * Gives at least the values at the places [from, to) in order, each with all its copies, and returns how many are below
     * them all.
     */
    int select(int count, int from, int to, long guess, Entries out) {
        out.size = 0;
        return split(0, count, from, to, guess, out);
    }

    long heapBytes() {
        return HeapSize.of(levels);
    }

    private int split(int depth, int count, int from, int to, long pivot, Entries out) {
        int less = pivot == Long.MIN_VALUE ? 0 : mark(depth, count, Long.MIN_VALUE, pivot - 1);
        int below = from < less ? descend(depth, count, less, from, Math.min(to, less), out) : less;
        if (to <= less) {
            return below;
        }
        int greater = pivot == Long.MAX_VALUE ? 0 : mark(depth, count, pivot + 1, Long.MAX_VALUE);
        int atMost = count - greater;
        if (from >= atMost) {
            return atMost + descend(depth, count, greater, from - atMost, to - atMost, out);
        }
        if (atMost > less) {
            out.add(pivot, atMost - less);
        }
        if (to > atMost) {
            var _ = descend(depth, count, greater, 0, to - atMost, out);
        }
        return below;
    }

    /** Goes on among the marked values. */
    private int descend(int depth, int count, int marked, int from, int to, Entries out) {
        long[] values = level(depth + 1, marked);
        var _ = Kernels.best().compress(levels[depth], count, marks, values);
        if (marked > SORTED_AT_ONCE && depth + 1 < MOST_DEPTH) {
            return split(depth + 1, marked, from, to, pivotOf(values, marked, from, to), out);
        }
        Arrays.sort(values, 0, marked);
        for (int i = 0; i < marked; i++) {
            if (i > 0 && values[i] == values[i - 1]) {
                out.counts[out.size - 1]++;
            } else {
                out.add(values[i], 1);
            }
        }
        return 0;
    }

    /** One that is likely to cut off most of the larger unwanted side. */
    private long pivotOf(long[] values, int count, int from, int to) {
        for (int i = 0; i < SAMPLES; i++) {
            sample[i] = values[(2 * i + 1) * count / (2 * SAMPLES)];
        }
        Arrays.sort(sample);
        if (2 * (to - from) > count) {
            return sample[SAMPLES / 2];
        }
        int place = from > count - to ? (SAMPLES + 1) * from / count - 1 : (SAMPLES + 1) * to / count;
        return sample[Math.clamp(place, 0, SAMPLES - 1)];
    }

    private int mark(int depth, int count, long low, long high) {
        Kernels.best().markBetween(levels[depth], count, low, high, marks);
        int marked = 0;
        for (int word = 0; word * Long.SIZE < count; word++) {
            marked += Long.bitCount(marks[word]);
        }
        return marked;
    }

    private long[] level(int depth, int count) {
        levels[depth] = LongArrays.grow(levels[depth], count + Kernels.SPARE_LONGS, 0);
        return levels[depth];
    }
}
