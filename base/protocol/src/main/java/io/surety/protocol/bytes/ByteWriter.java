package io.surety.protocol.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Builds a byte array. Fixed-width numbers are little-endian. */
public final class ByteWriter {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Larger arrays grow by a quarter, since the old and the new are both on the heap for a moment. */
    private static final int MOST_BYTES_TO_DOUBLE = 1 << 20;

    private byte[] bytes;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int capacity) {
        bytes = new byte[capacity];
    }

    public ByteWriter putByte(int value) {
        reserve(1)[size++] = (byte) value;
        return this;
    }

    public ByteWriter putBoolean(boolean value) {
        return putByte(value ? 1 : 0);
    }

    public ByteWriter putInt(int value) {
        INT.set(reserve(4), size, value);
        size += 4;
        return this;
    }

    public ByteWriter putLong(long value) {
        LONG.set(reserve(8), size, value);
        size += 8;
        return this;
    }

    /** Seven bits a byte: short for small non-negative numbers. */
    public ByteWriter putVarint(long value) {
        byte[] out = reserve(10);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            out[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        out[size++] = (byte) rest;
        return this;
    }

    /** Short for numbers near zero, of either sign. */
    public ByteWriter putSigned(long value) {
        return putVarint((value << 1) ^ (value >> 63));
    }

    /** Writes the bytes alone, with no length. */
    public ByteWriter putRaw(byte[] from, int offset, int length) {
        System.arraycopy(from, offset, reserve(length), size, length);
        size += length;
        return this;
    }

    public ByteWriter putBytes(byte[] value) {
        return putVarint(value.length).putRaw(value, 0, value.length);
    }

    public ByteWriter putString(String value) {
        return putBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the backing array with room for {@code count} more bytes, for codecs that then call {@link #resize}. */
    public byte[] reserve(int count) {
        if (count > bytes.length - size) {
            int step = bytes.length <= MOST_BYTES_TO_DOUBLE ? bytes.length : bytes.length / 4;
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, count), bytes.length + step));
        }
        return bytes;
    }

    public void resize(int newSize) {
        size = Objects.checkIndex(newSize, bytes.length + 1);
    }

    public int size() {
        return size;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    /** Like {@link #toBytes}, for a writer that is not used again. Spares the copy if it had exactly enough room. */
    public byte[] finish() {
        return size == bytes.length ? bytes : toBytes();
    }
}
