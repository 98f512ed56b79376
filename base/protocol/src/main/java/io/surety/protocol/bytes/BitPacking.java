package io.surety.protocol.bytes;

import java.util.Arrays;

/** Runs {@link BitLoops} on a writer or a reader. */
public final class BitPacking {
    private BitPacking() {}

    public static void pack(ByteWriter out, long[] values, int from, int count, long base, int width) {
        int length = BitLoops.packedBytes(count, width);
        if (length > 0) {
            BitLoops.pack(
                    values, from, from + count, base, width, out.reserve(length + BitLoops.SPARE_BYTES), out.size());
            out.resize(out.size() + length);
        }
    }

    /** Packs each value less the one before it. */
    static void packDeltas(ByteWriter out, long[] values, int from, int count, long base, int width) {
        if (width > 0) {
            long[] deltas = new long[count];
            for (int i = 0; i < count; i++) {
                deltas[i] = values[from + i] - values[from + i - 1];
            }
            pack(out, deltas, 0, count, base, width);
        }
    }

    public static void unpack(ByteReader in, long[] values, int from, int count, long base, int width) {
        if (width == 0) {
            Arrays.fill(values, from, from + count, base);
        } else if (BitLoops.isWidth(width)) {
            int at = in.skip(BitLoops.packedBytes(count, width));
            BitLoops.inUse().unpack(in.array(), at, base, width, values, from, from + count);
        } else {
            throw new MalformedBytesException("numbers cannot be packed " + width + " bits wide");
        }
    }
}
