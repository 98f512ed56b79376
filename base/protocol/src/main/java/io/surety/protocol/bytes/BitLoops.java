package io.surety.protocol.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The inner loops for numbers of one width, less a base, laid end to end from the lowest bit up. A node replaces them with
 * some that give the same answers by vector instructions, which clients do not need.
 */
public class BitLoops {
    /** Packing may overwrite so many bytes past its own. */
    public static final int SPARE_BYTES = Long.BYTES;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The widest number that one 8-byte access covers from any bit. Wider ones take all 64 bits. */
    private static final int MAX_UNALIGNED_WIDTH = 56;

    private static volatile BitLoops inUse = new BitLoops();

    protected BitLoops() {}

    static BitLoops inUse() {
        return inUse;
    }

    protected static void replaceWith(BitLoops loops) {
        inUse = loops;
    }

    /** The width for numbers up to {@code range}, which is unsigned. */
    public static int widthOf(long range) {
        int width = Long.SIZE - Long.numberOfLeadingZeros(range);
        return width > MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
    }

    public static boolean isWidth(int width) {
        return (width >= 0 && width <= MAX_UNALIGNED_WIDTH) || width == Long.SIZE;
    }

    public static int packedBytes(int count, int width) {
        return Math.toIntExact(((long) count * width + 7) >>> 3);
    }

    /** One of the numbers that were packed from {@code at} on, less its base. */
    public static long packedAt(byte[] bytes, int at, int width, int index) {
        long bit = (long) index * width;
        return (wordAt(bytes, at + (int) (bit >>> 3)) >>> (bit & 7)) & maskOf(width);
    }

    public static long maskOf(int width) {
        return width == Long.SIZE ? -1 : (1L << width) - 1;
    }

    /** Packs values[from, to). The bytes need {@link #SPARE_BYTES}. */
    public static void pack(long[] values, int from, int to, long base, int width, byte[] bytes, int start) {
        int at = start;
        int i = from;
        for (; width == Long.SIZE && i < to; i++, at += Long.BYTES) {
            LONG.set(bytes, at, values[i] - base);
        }
        long pending = 0;
        int bits = 0;
        for (; width <= MAX_UNALIGNED_WIDTH / 2 && i < to - 1; i += 2) {
            pending |= ((values[i] - base) | ((values[i + 1] - base) << width)) << bits;
            LONG.set(bytes, at, pending);
            bits += 2 * width;
            at += bits >>> 3;
            pending >>>= bits & ~7;
            bits &= 7;
        }
        for (; i < to; i++) {
            pending |= (values[i] - base) << bits;
            LONG.set(bytes, at, pending);
            bits += width;
            at += bits >>> 3;
            pending >>>= bits & ~7;
            bits &= 7;
        }
    }

    /** Undoes {@link #pack}, into [from, to). The bytes need no spare places. */
    public void unpack(byte[] bytes, int at, long base, int width, long[] into, int from, int to) {
        long mask = maskOf(width);
        int i = from;
        for (long bit = 0; width <= MAX_UNALIGNED_WIDTH / 3 && i < to - 2; i += 3, bit += 3L * width) {
            long three = wordAt(bytes, at + (int) (bit >>> 3)) >>> (bit & 7);
            into[i] = base + (three & mask);
            into[i + 1] = base + (three >>> width & mask);
            into[i + 2] = base + ((three >>> (2 * width)) & mask);
        }
        for (; i < to; i++) {
            into[i] = base + packedAt(bytes, at, width, i - from);
        }
    }

    /**
     * Moves the values from {@code source} on to the places that a bitmap marks among the 64 from {@code target} on, which
     * is no earlier. The unmarked ones get a common value.
     */
    public void spread(long[] values, int source, long bitmap, int target, long common) {
        spreadSome(values, source, bitmap, target, Long.SIZE, common);
    }

    /** The same for fewer places. */
    static void spreadSome(long[] values, int source, long bitmap, int target, int places, long common) {
        int end = source + Long.bitCount(bitmap);
        Arrays.fill(values, Math.max(target, end), target + places, common);
        long reversed = Long.reverse(bitmap);
        // Going backwards overwrites only values that have been moved already.
        for (int i = end - 1; i >= source; i--, reversed &= reversed - 1) {
            long value = values[i];
            values[i] = common;
            values[target + Long.SIZE - 1 - Long.numberOfTrailingZeros(reversed)] = value;
        }
    }

    /** Eight bytes, with zeros for any past the array's end. */
    protected static long wordAt(byte[] bytes, int at) {
        return at <= bytes.length - Long.BYTES ? (long) LONG.get(bytes, at) : lastWordAt(bytes, at);
    }

    private static long lastWordAt(byte[] bytes, int at) {
        long word = 0;
        for (int i = bytes.length - 1; i >= at; i--) {
            word = (word << Byte.SIZE) | (bytes[i] & 0xFF);
        }
        return word;
    }
}
