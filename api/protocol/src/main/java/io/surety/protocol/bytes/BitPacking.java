package io.surety.protocol.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Numbers of one width, less a base, laid end to end from the lowest bit up. */
final class BitPacking {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The widest number that one 8-byte access covers from any bit. Wider ones take all 64 bits. */
    private static final int MAX_UNALIGNED_WIDTH = 56;

    /** Three such numbers come from one access. */
    private static final int MAX_NARROW_WIDTH = MAX_UNALIGNED_WIDTH / 3;

    private BitPacking() {}

    /** The width for numbers up to {@code range}, which is unsigned. */
    static int widthOf(long range) {
        int width = Long.SIZE - Long.numberOfLeadingZeros(range);
        return width > MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
    }

    static void pack(ByteWriter out, long[] values, int from, int count, long base, int width) {
        pack(out, values, from, count, base, width, false);
    }

    /** Packs each value less the one before it. */
    static void packDeltas(ByteWriter out, long[] values, int from, int count, long base, int width) {
        pack(out, values, from, count, base, width, true);
    }

    private static void pack(ByteWriter out, long[] values, int from, int count, long base, int width, boolean deltas) {
        if (width == 0) {
            return;
        }
        int length = byteLength(count, width);
        byte[] bytes = out.reserve(length + Long.BYTES);
        int position = out.size();
        long word = 0;
        int filled = 0;
        for (int i = from; i < from + count; i++) {
            long packed = values[i] - base - (deltas ? values[i - 1] : 0);
            word |= packed << filled;
            filled += width;
            if (filled >= Long.SIZE) {
                LONG.set(bytes, position, word);
                position += Long.BYTES;
                filled -= Long.SIZE;
                word = packed >>> 1 >>> (width - filled - 1);
            }
        }
        LONG.set(bytes, position, word);
        out.resize(out.size() + length);
    }

    static void unpack(ByteReader in, long[] values, int from, int count, long base, int width) {
        if (width == 0) {
            Arrays.fill(values, from, from + count, base);
            return;
        }
        ByteReader packed = take(in, count, width);
        byte[] bytes = packed.array();
        int start = packed.skip(0);
        long mask = -1L >>> -width;
        int at = from;
        int bit = 0;
        if (width <= MAX_NARROW_WIDTH) {
            for (int end = from + count - 2; at < end; at += 3, bit += 3 * width) {
                long word = wordAt(bytes, start, bit);
                values[at] = base + (word & mask);
                values[at + 1] = base + (word >>> width & mask);
                values[at + 2] = base + ((word >>> (2 * width)) & mask);
            }
        }
        for (int end = from + count; at < end; at++, bit += width) {
            values[at] = base + (wordAt(bytes, start, bit) & mask);
        }
    }

    /** Unpacks a number to each place of values[from...] that two words of a bitmap mark. */
    static void unpackMarked(ByteReader in, long[] values, int from, long low, long high, long base, int width) {
        ByteReader packed = take(in, Long.bitCount(low) + Long.bitCount(high), width);
        byte[] bytes = packed.array();
        int start = packed.skip(0);
        long mask = width == 0 ? 0 : -1L >>> -width;
        int bit = 0;
        for (long left = low; left != 0; left &= left - 1, bit += width) {
            values[from + Long.numberOfTrailingZeros(left)] = base + (wordAt(bytes, start, bit) & mask);
        }
        for (long left = high; left != 0; left &= left - 1, bit += width) {
            values[from + Long.SIZE + Long.numberOfTrailingZeros(left)] = base + (wordAt(bytes, start, bit) & mask);
        }
    }

    /** Passes over some numbers, and returns a reader at them whose array no access will overrun. */
    private static ByteReader take(ByteReader in, int count, int width) {
        if (width > MAX_UNALIGNED_WIDTH && width != Long.SIZE) {
            throw new MalformedBytesException("numbers cannot be packed " + width + " bits wide");
        }
        int length = byteLength(count, width);
        int start = in.skip(length);
        byte[] bytes = in.array();
        if (bytes.length - start - length < Long.BYTES) {
            bytes = Arrays.copyOfRange(bytes, start, start + length + Long.BYTES);
            start = 0;
        }
        return new ByteReader(bytes, start, length);
    }

    private static long wordAt(byte[] bytes, int start, int bit) {
        return (long) LONG.get(bytes, start + (bit >>> 3)) >>> (bit & 7);
    }

    private static int byteLength(int count, int width) {
        return Math.ceilDiv(count * width, Byte.SIZE);
    }
}
