package io.surety.protocol.bytes;

/** Bit-packs a column of numbers. The one column codec of batches, blocks, counts and rows. */
public final class PackedLongs {
    private PackedLongs() {}

    /** Writes values[from, from + count). The count is not stored. */
    public static void write(ByteWriter out, long[] values, int from, int count) {
        throw new UnsupportedOperationException();
    }

    /** Reads {@code count} values, written by one call of {@link #write}, into values[from...]. */
    public static void read(ByteReader in, long[] values, int from, int count) {
        throw new UnsupportedOperationException();
    }
}
