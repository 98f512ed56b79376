package io.surety.operators.keyed.index;

import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Values with their {@link Places}, on the heap and in no order, until they are enough for a run. */
final class Entries {
    private static final int MOST_DIGIT_BITS = 11;

    private long[] values = {};
    private int[] places = {};
    private int size;

    int size() {
        return size;
    }

    /** Adds the marked readings, of a slide whose places start at {@code start}. */
    void add(GroupedValues readings, long[] marks, int start) {
        int words = Math.ceilDiv(readings.size(), Long.SIZE);
        int marked = 0;
        for (int word = 0; word < words; word++) {
            marked += Long.bitCount(marks[word]);
        }
        if (marked == 0) {
            return;
        }
        reserve(size + marked);
        long[] from = readings.values();
        int[] ids = readings.groups();
        int next = size;
        for (int word = 0; word < words; word++) {
            for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
                int row = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                values[next] = from[row];
                places[next++] = start + ids[row];
            }
        }
        size = next;
    }

    void find(ValueSet.Range range, Places coding, Finds finds, Workspace workspace) {
        long[] marks = workspace.mark(values, size, range);
        long[] found = workspace.page;
        int count = 0;
        for (int word = 0; word * Long.SIZE < size; word++) {
            for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
                found[count++] = places[word * Long.SIZE + Long.numberOfTrailingZeros(bits)];
            }
            if (count + Long.SIZE > found.length) {
                finds.take(coding, found, 0, count);
                count = 0;
            }
        }
        finds.take(coding, found, 0, count);
    }

    void clear() {
        size = 0;
    }

    /** Moves them all to the disk. */
    Run toRun(IndexFile file, Places coding, Workspace workspace) {
        sort(workspace.spare);
        Run run = Run.write(file, coding, values, places, size, workspace.writer);
        clear();
        return run;
    }

    long heapBytes() {
        return HeapSize.of(values) + HeapSize.of(places);
    }

    private void reserve(int capacity) {
        values = LongArrays.grow(values, capacity, size);
        places = IntArrays.grow(places, capacity, size);
    }

    /** By radix, over only the bits in which they differ. Near a median that is one or two passes. */
    private void sort(Entries spare) {
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int i = 0; i < size; i++) {
            least = Math.min(least, values[i]);
            greatest = Math.max(greatest, values[i]);
        }
        int bits = Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
        int passes = Math.ceilDiv(bits, Math.min(MOST_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(size)));
        spare.reserve(size);
        for (int pass = 0; pass < passes; pass++) {
            int digitBits = Math.ceilDiv(bits, passes);
            deal(least, pass * digitBits, new int[1 << digitBits], spare);
        }
    }

    private void deal(long least, int shift, int[] starts, Entries spare) {
        long[] fromValues = values;
        int[] fromPlaces = places;
        long[] toValues = spare.values;
        int[] toPlaces = spare.places;
        for (int i = 0; i < size; i++) {
            starts[(int) ((fromValues[i] - least) >>> shift) & (starts.length - 1)]++;
        }
        for (int digit = 0, start = 0; digit < starts.length; digit++) {
            int count = starts[digit];
            starts[digit] = start;
            start += count;
        }
        for (int i = 0; i < size; i++) {
            int to = starts[(int) ((fromValues[i] - least) >>> shift) & (starts.length - 1)]++;
            toValues[to] = fromValues[i];
            toPlaces[to] = fromPlaces[i];
        }
        values = toValues;
        places = toPlaces;
        spare.values = fromValues;
        spare.places = fromPlaces;
    }
}
