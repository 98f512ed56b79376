package io.surety.storage.column;

import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Numbers of a known range, each as only so many of its low bytes as tell them apart. One is read or written with a single
 * access of eight bytes, so the array must go on for {@link #PADDING} bytes past them.
 */
public record PackedNumbers(byte[] bytes, int start, int width, long least) {
    public static final int PADDING = Long.BYTES;
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    public static PackedNumbers of(long[] values, int size, long least, long greatest) {
        int width = widthOf(least, greatest);
        ByteWriter out = new ByteWriter(Math.multiplyExact(size, width) + PADDING);
        append(values, size, width, out);
        return new PackedNumbers(out.reserve(0), 0, width, least);
    }

    static int widthOf(long least, long greatest) {
        return Long.BYTES - Long.numberOfLeadingZeros(greatest - least) / Byte.SIZE;
    }

    static void append(long[] values, int size, int width, ByteWriter out) {
        byte[] bytes = out.reserve(Math.multiplyExact(size, width) + PADDING);
        int start = out.size();
        for (int i = 0, count = width == 0 ? 0 : size; i < count; i++) {
            LONG.set(bytes, start + i * width, values[i]);
        }
        out.resize(start + size * width);
    }

    public long get(int index) {
        return least + (((long) LONG.get(bytes, start + index * width) - least) & mask());
    }

    long[] copy(int size, long[] into) {
        long mask = mask();
        for (int i = 0, at = start; i < size; i++, at += width) {
            into[i] = least + (((long) LONG.get(bytes, at) - least) & mask);
        }
        return into;
    }

    void scatter(int size, int[] places, long[] into) {
        long mask = mask();
        for (int i = 0, at = start; i < size; i++, at += width) {
            into[places[i]] = least + (((long) LONG.get(bytes, at) - least) & mask);
        }
    }

    /** Copies the numbers in [low, high], which is within their range, and closes up their rows. Returns how many. */
    int select(int size, long low, long high, int[] rows, long[] into) {
        long mask = mask();
        long span = high - low;
        int kept = 0;
        for (int i = 0, at = start; i < size; i++, at += width) {
            // Numbers below the low wrap round to above the high, so one unsigned comparison serves, with no branch.
            long offset = ((long) LONG.get(bytes, at) - low) & mask;
            long borrow = (~span & offset) | ((~span | offset) & (span - offset));
            into[kept] = low + offset;
            rows[kept] = rows[i];
            kept += (int) (~borrow >>> 63);
        }
        return kept;
    }

    private long mask() {
        return width == Long.BYTES ? -1 : (1L << (Byte.SIZE * width)) - 1;
    }

    public long heapBytes() {
        return 32 + HeapSize.of(bytes);
    }
}
