package io.surety.operators.keyed.ordered;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A reusable list of values, each with a count or a change of its count. */
final class Entries {
    long[] values = new long[0];
    long[] counts = new long[0];
    int size;

    void add(long value, long count) {
        if (size == values.length) {
            values = LongArrays.grow(values, size + 1);
            counts = LongArrays.grow(counts, size + 1);
        }
        values[size] = value;
        counts[size++] = count;
    }

    /** Entries that it gains mean nothing until they are set. */
    void resize(int newSize) {
        values = LongArrays.grow(values, newSize);
        counts = LongArrays.grow(counts, newSize);
        size = newSize;
    }

    void addAll(Entries other, int from, int to) {
        int at = size;
        resize(at + to - from);
        System.arraycopy(other.values, from, values, at, to - from);
        System.arraycopy(other.counts, from, counts, at, to - from);
    }

    /** Appends what is left of some counts after some changes. Both ascend. */
    void addSum(Entries held, Entries changes) {
        int next = 0;
        for (int i = 0; i < changes.size; i++) {
            long value = changes.values[i];
            int from = next;
            while (next < held.size && held.values[next] < value) {
                next++;
            }
            addAll(held, from, next);
            long count = changes.counts[i] + (next < held.size && held.values[next] == value ? held.counts[next++] : 0);
            if (count < 0) {
                throw new IllegalStateException("the value " + value + " expired more often than it entered");
            }
            if (count > 0) {
                add(value, count);
            }
        }
        addAll(held, next, held.size);
    }

    /** Leaves each value once, in order, unless its changes cancel. */
    void sortAndNet() {
        sort();
        int kept = 0;
        for (int i = 0; i < size; ) {
            long value = values[i];
            long net = 0;
            while (i < size && values[i] == value) {
                net += counts[i++];
            }
            values[kept] = value;
            counts[kept] = net;
            kept += net == 0 ? 0 : 1;
        }
        size = kept;
    }

    /** Pairs that fit one number each are sorted as such, which takes far fewer branches. */
    private void sort() {
        long overflow = 0;
        for (int i = 0; i < size; i++) {
            overflow |= ((values[i] << Short.SIZE >> Short.SIZE) ^ values[i]) | ((short) counts[i] ^ counts[i]);
        }
        if (overflow != 0) {
            LongArrays.quickSort(values, counts, 0, size);
            return;
        }
        for (int i = 0; i < size; i++) {
            values[i] = values[i] << Short.SIZE | (char) counts[i];
        }
        Arrays.sort(values, 0, size);
        for (int i = 0; i < size; i++) {
            counts[i] = (short) values[i];
            values[i] >>= Short.SIZE;
        }
    }

    /** Drops all but [from, to), and returns the sum of the counts before those. */
    long keep(int from, int to) {
        long dropped = total(0, from);
        size = to - from;
        System.arraycopy(values, from, values, 0, size);
        System.arraycopy(counts, from, counts, 0, size);
        return dropped;
    }

    /** Adds to this sorted list the changes, in any order, whose values lie in [low, high]. */
    void applyBetween(Entries changes, long low, long high) {
        int before = size;
        for (int i = 0; i < changes.size; i++) {
            if (changes.values[i] >= low && changes.values[i] <= high) {
                add(changes.values[i], changes.counts[i]);
            }
        }
        if (size > before) {
            sortAndNet();
        }
    }

    /** The sum of the counts of the values below a bound, in any order. */
    long totalBelow(long bound) {
        long total = 0;
        for (int i = 0; i < size; i++) {
            total += values[i] < bound ? counts[i] : 0;
        }
        return total;
    }

    /** The sum of the counts in [from, to). */
    long total(int from, int to) {
        long total = 0;
        for (int i = from; i < to; i++) {
            total += counts[i];
        }
        return total;
    }

    /** The position of the value at a rank, from 1. */
    int indexOfRank(long rank) {
        int index = 0;
        for (long left = rank; left > counts[index]; index++) {
            left -= counts[index];
        }
        return index;
    }
}
