package io.surety.operators.keyed.index;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Kernels;
import io.surety.kernels.Marks;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import io.surety.storage.block.NarrowColumn;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Values with their {@link Places}, on the heap and in no order, until they are enough for a run. */
final class Entries {
    private static final int MOST_DIGIT_BITS = 16;

    private int[] lows = {};

    /** The values' high halves, once some value does not fit an int. */
    private int @Nullable [] highs;

    private int[] places = {};
    private int size;

    int size() {
        return size;
    }

    long valueAt(int entry) {
        return highs == null ? lows[entry] : (long) highs[entry] << Integer.SIZE | Integer.toUnsignedLong(lows[entry]);
    }

    /** Adds the readings within a range, of a slide whose places start at {@code start}. */
    void add(GroupedValues readings, ValueSet.Range range, int start, Workspace workspace) {
        reserve(size + readings.size());
        int[] ids = readings.groups();
        NarrowColumn narrow = highs == null ? readings.narrow() : null;
        if (narrow != null) {
            size = narrow.pick(range.low(), range.high(), ids, start, lows, places, size);
            return;
        }
        long[] values = readings.values();
        long[] marks = workspace.marks(readings.size());
        Kernels.best().markBetween(values, readings.size(), range.low(), range.high(), marks);
        for (int word = 0; word < Marks.wordsOf(readings.size()); word++) {
            for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
                int row = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                add(values[row], start + ids[row]);
            }
        }
    }

    private void add(long value, int place) {
        if (highs == null && value != (int) value) {
            highs = Arrays.stream(lows).map(low -> low >> 31).toArray();
        }
        if (highs != null) {
            highs[size] = (int) (value >> Integer.SIZE);
        }
        lows[size] = (int) value;
        places[size++] = place;
    }

    void find(ValueSet.Range range, Places coding, Finds finds, Workspace workspace) {
        long[] marks = workspace.marks(size);
        // High halves mark a few too many.
        int shift = highs == null ? 0 : Integer.SIZE;
        var _ = IntKernels.best()
                .markBetween(highs == null ? lows : highs, size, range.low() >> shift, range.high() >> shift, marks);
        int[] found = workspace.page;
        int count = 0;
        for (int word = 0; word * Long.SIZE < size; word++) {
            for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
                int entry = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                if (shift == 0 || (valueAt(entry) >= range.low() && valueAt(entry) <= range.high())) {
                    found[count++] = places[entry];
                }
            }
            if (count + Long.SIZE > Run.PAGE) {
                finds.take(coding, found, 0, count);
                count = 0;
            }
        }
        finds.take(coding, found, 0, count);
    }

    /** Hands them all on. */
    void drain(Places coding, Finds finds) {
        for (int from = 0; from < size; from += Run.PAGE) {
            finds.take(coding, places, from, Math.min(size, from + Run.PAGE));
        }
        clear();
    }

    private void clear() {
        size = 0;
        highs = null;
    }

    /** Moves them all to the disk. */
    Run toRun(IndexFile file, Places coding, Workspace workspace) {
        sort(workspace);
        Run run = Run.write(file, coding, this, workspace);
        clear();
        return run;
    }

    int placeBits() {
        long[] extremes = new long[2];
        IntKernels.best().extremes(places, size, extremes);
        return Kernels.widthOf(extremes[1] | 1);
    }

    /** Writes up to a page: the places in so many bits each, and then the values as a {@link TileColumn}. */
    void write(ByteWriter out, int from, int count, int placeBits, Workspace workspace) {
        System.arraycopy(places, from, workspace.page, 0, count);
        IntKernels.best().append(out, workspace.page, count, 0, placeBits);
        if (highs == null) {
            System.arraycopy(lows, from, workspace.page, 0, count);
            workspace.codec.write(out, workspace.page, count);
        } else {
            long[] values = new long[count];
            Arrays.setAll(values, i -> valueAt(from + i));
            workspace.codec.write(out, values, count);
        }
    }

    long heapBytes() {
        return (highs == null ? 2 : 3) * HeapSize.of(lows);
    }

    private void reserve(int capacity) {
        lows = IntArrays.grow(lows, capacity + IntKernels.SPARE, size);
        places = IntArrays.grow(places, capacity + IntKernels.SPARE, size);
        if (highs != null) {
            highs = IntArrays.grow(highs, capacity + IntKernels.SPARE, size);
        }
    }

    /** By radix, over only the bits in which they differ. Near a median that is mostly one pass. */
    private void sort(Workspace workspace) {
        long[] extremes = new long[2];
        IntKernels.best().extremes(highs == null ? lows : highs, size, extremes);
        if (highs != null) {
            sortBy(false, 0, Integer.SIZE, workspace);
        }
        sortBy(highs != null, (int) extremes[0], Kernels.widthOf(extremes[1] - extremes[0]), workspace);
    }

    private void sortBy(boolean highHalves, int least, int bits, Workspace workspace) {
        int passes = Math.ceilDiv(bits, Math.min(MOST_DIGIT_BITS, Kernels.widthOf(size)));
        Entries spare = workspace.spare;
        spare.reserve(size);
        for (int pass = 0; pass < passes; pass++) {
            int digitBits = Math.ceilDiv(bits, passes);
            Digits digits = new Digits(
                    highHalves && highs != null ? highs : lows, size, least, pass * digitBits, (1 << digitBits) - 1);
            if (highs != null) {
                int[] dealt = new int[highs.length];
                digits.deal(highs, dealt, highs, dealt, workspace);
                highs = dealt;
            }
            digits.deal(lows, spare.lows, places, spare.places, workspace);
            swapArrays(spare);
        }
    }

    /** Both are empty. */
    void takeIfRoomier(Entries other) {
        if (other.lows.length > lows.length) {
            swapArrays(other);
        }
    }

    private void swapArrays(Entries other) {
        int[] ownLows = lows;
        int[] ownPlaces = places;
        lows = other.lows;
        places = other.places;
        other.lows = ownLows;
        other.places = ownPlaces;
    }

    /** Some bits of each entry's key. */
    private record Digits(int[] keys, int size, int least, int shift, int mask) {
        /** Copies two arrays in the order of the digits, and of equal ones as they are. */
        void deal(int[] one, int[] dealtOne, int[] other, int[] dealtOther, Workspace workspace) {
            int[] starts = workspace.counters(mask + 1);
            findStarts(starts);
            // This brings them to the cache, far sooner than dealing would.
            Arrays.fill(dealtOne, 0, size, 0);
            Arrays.fill(dealtOther, 0, size, 0);
            for (int i = 0; i < size; i++) {
                int to = starts[(keys[i] - least) >>> shift & mask]++;
                dealtOne[to] = one[i];
                dealtOther[to] = other[i];
            }
        }

        private void findStarts(int[] starts) {
            for (int i = 0; i < size; i++) {
                starts[(keys[i] - least) >>> shift & mask]++;
            }
            for (int digit = 0, start = 0; digit <= mask; digit++) {
                int count = starts[digit];
                starts[digit] = start;
                start += count;
            }
        }
    }
}
