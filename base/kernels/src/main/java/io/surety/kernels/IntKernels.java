package io.surety.kernels;

import io.surety.protocol.bytes.BitLoops;
import io.surety.protocol.bytes.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * {@link Kernels} for numbers that fit an int, of which a vector holds twice as many. Every array of ints needs {@link #SPARE}
 * places past those named, which may be read, and overwritten if it is an answer. So no vector kernel has a slow last step.
 */
public sealed class IntKernels permits VectorIntKernels {
    public static final int SPARE = Long.SIZE;

    static final IntKernels SCALAR = new IntKernels();

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    IntKernels() {}

    /** See {@link Kernels#best}. */
    public static IntKernels best() {
        return Kernels.best().ints();
    }

    /** Puts the least and the greatest of the first {@code count} values in the first two places of {@code into}. */
    public void extremes(int[] values, int count, long[] into) {
        int least = Integer.MAX_VALUE;
        int greatest = Integer.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, values[i]);
            greatest = Math.max(greatest, values[i]);
        }
        into[0] = least;
        into[1] = greatest;
    }

    /** Marks those of the first {@code count} values that lie in [low, high], clears the last word's rest, and counts them. */
    public final int markBetween(int[] values, int count, long low, long high, long[] marks) {
        int words = Marks.wordsOf(count);
        long from = Math.max(low, Integer.MIN_VALUE);
        long to = Math.min(high, Integer.MAX_VALUE);
        if (from > to || count == 0) {
            Arrays.fill(marks, 0, words, 0);
            return 0;
        }
        markWords(values, words, (int) from, (int) (to - from), marks);
        marks[words - 1] &= -1L >>> -count;
        return Marks.count(marks, words);
    }

    /** Marks the values that pass {@code low} by at most an unsigned span. */
    protected void markWords(int[] values, int words, int low, int span, long[] marks) {
        long most = Integer.toUnsignedLong(span);
        for (int word = 0; word < words; word++) {
            long outside = 0;
            for (int start = word * Long.SIZE, i = start + Long.SIZE - 1; i >= start; i--) {
                outside = (outside << 1) | ((most - Integer.toUnsignedLong(values[i] - low)) >>> 63);
            }
            marks[word] = ~outside;
        }
    }

    /**
     * Copies the marked values, plus a number, to {@code into[at...]}, and returns where they end. Nothing from {@code count}
     * on is marked.
     */
    public int compress(int[] values, int count, long[] marks, int plus, int[] into, int at) {
        int next = at;
        for (int first = 0; first < count; first += Long.SIZE) {
            for (long word = marks[first >>> 6]; word != 0; word &= word - 1) {
                into[next++] = values[first + Long.numberOfTrailingZeros(word)] + plus;
            }
        }
        return next;
    }

    /** As {@link BitLoops#pack}, for widths from 1 to 32. The bytes need {@link #SPARE} more too. */
    public void pack(int[] values, int count, int base, int width, byte[] bytes, int start) {
        long pending = 0;
        for (int i = 0, at = start, bits = 0; i < count; i++) {
            pending |= Integer.toUnsignedLong(values[i] - base) << bits;
            LONG.set(bytes, at, pending);
            bits += width;
            at += bits >>> 3;
            pending >>>= bits & ~7;
            bits &= 7;
        }
    }

    /** The same at the end of a buffer, for a width of 0 too. */
    public final void append(ByteWriter out, int[] values, int count, int base, int width) {
        int length = BitLoops.packedBytes(count, width);
        if (length > 0) {
            pack(values, count, base, width, out.reserve(length + SPARE), out.size());
            out.resize(out.size() + length);
        }
    }

    /** Undoes {@link #pack}. The bytes need no spare places. */
    public void unpack(byte[] bytes, int at, int base, int width, int[] into, int count) {
        unpackFrom(0, bytes, at, base, width, into, count);
    }

    static void unpackFrom(int from, byte[] bytes, int at, int base, int width, int[] into, int count) {
        for (int i = from; i < count; i++) {
            into[i] = base + (int) BitLoops.packedAt(bytes, at, width, i);
        }
    }
}
