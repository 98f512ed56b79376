package io.surety.kernels;

import io.surety.protocol.bytes.BitLoops;
import java.util.Arrays;

/**
 * Each kernel as a plain loop. {@link VectorKernels} gives the same answers sooner, so which of them ran never shows.
 *
 * <p>Marks are bitmaps, in which place i is bit i % 64 of word i / 64.
 */
public sealed class Kernels extends BitLoops permits VectorKernels {
    /** Where a kernel says so, an array needs this many places past its values, which may be read or overwritten. */
    public static final int SPARE_LONGS = 8;

    /** The words of a plane, which holds one bit of each of 1,024 numbers. Planes follow each other from the lowest bit up. */
    public static final int PLANE_WORDS = 16;

    static final Kernels SCALAR = new Kernels();

    private static final long LOW_SEVENS = 0x7F7F7F7F7F7F7F7FL;
    private static final long GATHER_TOP_BITS = 0x0002040810204081L;

    private static volatile Kernels best = SCALAR;

    Kernels() {}

    /** The plain loops until {@link WarmUp} is done. So ask for each piece of work, and do not keep the answer. */
    public static Kernels best() {
        return best;
    }

    static void use(Kernels kernels) {
        best = kernels;
        replaceWith(kernels);
    }

    IntKernels ints() {
        return IntKernels.SCALAR;
    }

    /** Puts the least and the greatest of values[from, to) in the first two places of {@code into}. */
    public void extremes(long[] values, int from, int to, long[] into) {
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int i = from; i < to; i++) {
            least = Math.min(least, values[i]);
            greatest = Math.max(greatest, values[i]);
        }
        into[0] = least;
        into[1] = greatest;
    }

    /** Marks those of the first {@code count} values that differ from one, clears the last word's rest, and counts them. */
    public int markOthers(long[] values, int count, long common, long[] marks) {
        return markOthersFrom(0, values, count, common, marks);
    }

    static int markOthersFrom(int from, long[] values, int count, long common, long[] marks) {
        int marked = 0;
        for (int first = from; first < count; first += Long.SIZE) {
            long word = 0;
            for (int i = Math.min(count, first + Long.SIZE) - 1; i >= first; i--) {
                long difference = values[i] ^ common;
                word = (word << 1) | ((difference | -difference) >>> 63);
            }
            marks[first >>> 6] = word;
            marked += Long.bitCount(word);
        }
        return marked;
    }

    /** As {@link #markOthers}, for the bytes from {@code at} on that have any of some bits. */
    public int markAny(byte[] bytes, int at, int count, byte bits, long[] marks) {
        return markAnyFrom(0, bytes, at, count, bits, marks);
    }

    static int markAnyFrom(int from, byte[] bytes, int at, int count, byte bits, long[] marks) {
        int marked = 0;
        for (int first = from; first < count; first += Long.SIZE) {
            int places = Math.min(Long.SIZE, count - first);
            long word = 0;
            for (int i = 0; i < places; i += Long.BYTES) {
                long eight = wordAt(bytes, at + first + i) & (Byte.toUnsignedLong(bits) * 0x0101010101010101L);
                long topBits = (((eight & LOW_SEVENS) + LOW_SEVENS) | eight) & ~LOW_SEVENS;
                word |= (topBits * GATHER_TOP_BITS) >>> 56 << i;
            }
            marks[first >>> 6] = word & maskOf(places);
            marked += Long.bitCount(word & maskOf(places));
        }
        return marked;
    }

    /**
     * Copies the marked values to the front of another array, with {@link #SPARE_LONGS}, or of the same. Returns how many.
     * Nothing from {@code count} on is marked.
     */
    public int compress(long[] values, int count, long[] marks, long[] into) {
        return compressFrom(0, 0, values, count, marks, into);
    }

    static int compressFrom(int from, int keptBefore, long[] values, int count, long[] marks, long[] into) {
        int kept = keptBefore;
        for (int first = from; first < count; first += Long.SIZE) {
            for (long word = marks[first >>> 6]; word != 0; word &= word - 1) {
                into[kept++] = values[first + Long.numberOfTrailingZeros(word)];
            }
        }
        return kept;
    }

    /** Undoes {@link #compress} into another array, with a common value at unmarked places. Values need {@link #SPARE_LONGS}. */
    public void expand(long[] values, long[] marks, long common, long[] into, int count) {
        expandFrom(0, 0, values, marks, common, into, count);
    }

    static void expandFrom(
            int from, int takenBefore, long[] values, long[] marks, long common, long[] into, int count) {
        Arrays.fill(into, from, count, common);
        int taken = takenBefore;
        for (int first = from; first < count; first += Long.SIZE) {
            for (long word = marks[first >>> 6]; word != 0; word &= word - 1) {
                into[first + Long.numberOfTrailingZeros(word)] = values[taken++];
            }
        }
    }

    /** Copies the low halves of values[from, to), less a base, and says whether all of those fit an int. */
    public boolean narrow(long[] values, int from, int to, long base, int[] into, int at) {
        long lost = 0;
        for (int i = from; i < to; i++) {
            long value = values[i] - base;
            into[at + i - from] = (int) value;
            lost |= value - Integer.MIN_VALUE;
        }
        return lost >>> Integer.SIZE == 0;
    }

    /** Marks those of the first {@code count} values that lie in [low, high], and clears the last word's rest. */
    public void markBetween(long[] values, int count, long low, long high, long[] marks) {
        markBetweenFrom(0, values, count, low, high, marks);
    }

    static void markBetweenFrom(int from, long[] values, int count, long low, long high, long[] marks) {
        long span = high - low;
        for (int first = from; first < count; first += Long.SIZE) {
            long word = 0;
            for (int i = Math.min(count, first + Long.SIZE) - 1; i >= first; i--) {
                // No borrow from an unsigned subtraction, since a comparison would become a branch.
                long offset = values[i] - low;
                word = (word << 1) | (((span | ~offset) & ((span ^ offset) | ~(span - offset))) >>> 63);
            }
            marks[first >>> 6] = word;
        }
    }

    /**
     * Adds numbers in planes to others that have at least as many, or subtracts them if {@code flip} is -1 and not 0. Gives
     * the carries or borrows out of the last plane, in an array of just one plane, and says whether there are any.
     */
    public boolean addPlanes(
            long[] terms, int from, int to, long flip, long[] sums, int start, int end, long[] carries) {
        long any = 0;
        for (int word = 0; word < PLANE_WORDS; word++) {
            long carry = 0;
            int at = start + word;
            for (int source = from + word; source < to; source += PLANE_WORDS, at += PLANE_WORDS) {
                long own = sums[at];
                long term = terms[source];
                sums[at] = own ^ term ^ carry;
                carry = (term & carry) | ((own ^ flip) & (term | carry));
            }
            for (; at < end; at += PLANE_WORDS) {
                long own = sums[at];
                sums[at] = own ^ carry;
                carry &= own ^ flip;
            }
            carries[word] = carry;
            any |= carry;
        }
        return any != 0;
    }

    /** Marks the numbers in planes[from, to) that are not 0, in an array of just one plane. */
    public void markAnyPlane(long[] planes, int from, int to, long[] marks) {
        for (int word = 0; word < PLANE_WORDS; word++) {
            long any = 0;
            for (int at = from + word; at < to; at += PLANE_WORDS) {
                any |= planes[at];
            }
            marks[word] = any;
        }
    }
}
