package io.surety.operators.keyed.threshold;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Kernels;
import io.surety.kernels.Marks;
import io.surety.storage.block.Tiles;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * How many marked readings each key of a tile has after its first, as planes. A busy key's readings lie together, so it costs
 * one count of bits, and all keys are then added to a {@link Tally} at once.
 */
final class ExtraCounts {
    private static final int WORDS = Kernels.PLANE_WORDS;

    /** The low bits of each key's count. A vector instruction turns many of these into bits of a plane. */
    private final byte[] lows = new byte[Tiles.KEYS];

    private final long[] plane = new long[WORDS];
    private int[] steps = IntArrays.EMPTY_ARRAY;
    private long[] lastRows = LongArrays.EMPTY_ARRAY;
    private long[] planes = LongArrays.EMPTY_ARRAY;

    /** Counts the rows [from, to), whose keys ascend, and returns how many planes that takes. */
    int count(int[] keys, long[] marks, int from, int to) {
        markLastRows(keys, from, to);
        int mostWords = Kernels.widthOf(to - from) * WORDS;
        planes = LongArrays.grow(planes, mostWords, 0);
        Arrays.fill(planes, 0, mostWords, 0);
        Arrays.fill(lows, (byte) 0);
        int all = 0;
        for (int word = 0, start = from; start < to; word++) {
            for (long bits = lastRows[word]; bits != 0 && start < to; bits &= bits - 1) {
                int end = from + word * Long.SIZE + Long.numberOfTrailingZeros(bits) + 1;
                int key = keys[start] & (Tiles.KEYS - 1);
                int count = markedIn(marks, start, end);
                lows[key] = (byte) count;
                for (int high = count & -(1 << Byte.SIZE); high != 0; high &= high - 1) {
                    planes[Integer.numberOfTrailingZeros(high) * WORDS + (key >>> 6)] |= 1L << key;
                }
                all |= count;
                start = end;
            }
        }
        int depth = Kernels.widthOf(all);
        for (int bit = 0; bit < Math.min(depth, Byte.SIZE); bit++) {
            var _ = Kernels.best().markAny(lows, 0, Tiles.KEYS, (byte) (1 << bit), plane);
            System.arraycopy(plane, 0, planes, bit * WORDS, WORDS);
        }
        return depth;
    }

    /** Marks the last row of each key, counted from {@code from}. */
    private void markLastRows(int[] keys, int from, int to) {
        int count = to - from;
        steps = IntArrays.grow(steps, count + IntKernels.SPARE, 0);
        lastRows = LongArrays.grow(lastRows, Marks.wordsOf(count), 0);
        System.arraycopy(keys, from + 1, steps, 0, count - 1);
        for (int row = 0; row < count - 1; row++) {
            steps[row] -= keys[from + row];
        }
        steps[count - 1] = 1;
        var _ = IntKernels.best().markBetween(steps, count, 1, Integer.MAX_VALUE, lastRows);
    }

    long[] planes() {
        return planes;
    }

    private static int markedIn(long[] marks, int from, int to) {
        int last = (to - 1) >>> 6;
        int count = Long.bitCount(marks[last] & (-1L >>> -to)) - Long.bitCount(marks[from >>> 6] & ~(-1L << from));
        for (int word = from >>> 6; word < last; word++) {
            count += Long.bitCount(marks[word]);
        }
        return count;
    }
}
