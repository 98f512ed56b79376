package io.surety.protocol.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. Reading past the end throws {@link MalformedBytesException}. */
public final class ByteReader {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] bytes;
    private final int end;
    private int position;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = Objects.checkFromIndexSize(offset, length, bytes.length);
        this.end = offset + length;
    }

    /** An unsigned byte. */
    public int getByte() {
        return bytes[skip(1)] & 0xFF;
    }

    public boolean getBoolean() {
        return getByte() != 0;
    }

    public int getInt() {
        return (int) INT.get(bytes, skip(4));
    }

    public long getLong() {
        return (long) LONG.get(bytes, skip(8));
    }

    public long getVarint() {
        long value = 0;
        for (int shift = 0; shift < 64; shift += 7) {
            int next = getByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedBytesException("a number is longer than 64 bits");
    }

    /** A varint that counts or indexes something, so it must lie in [0, max]. */
    public int getCount(int max) {
        long value = getVarint();
        if (value < 0 || value > max) {
            throw new MalformedBytesException("a count of " + value + " is outside 0.." + max);
        }
        return (int) value;
    }

    public long getSigned() {
        long value = getVarint();
        return (value >>> 1) ^ -(value & 1);
    }

    public byte[] getRaw(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(bytes, start, start + length);
    }

    public byte[] getBytes() {
        return getRaw(getCount(remaining()));
    }

    public String getString() {
        int length = getCount(remaining());
        return new String(bytes, skip(length), length, StandardCharsets.UTF_8);
    }

    /** Passes over {@code count} bytes and returns where they start in {@link #array}. */
    public int skip(int count) {
        if (count < 0 || count > end - position) {
            throw new MalformedBytesException("needed " + count + " bytes, but " + remaining() + " are left");
        }
        position += count;
        return position - count;
    }

    public byte[] array() {
        return bytes;
    }

    public int remaining() {
        return end - position;
    }
}
