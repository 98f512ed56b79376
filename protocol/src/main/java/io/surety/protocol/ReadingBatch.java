package io.surety.protocol;

/** Readings of one stream, column by column. Not thread-safe. */
public final class ReadingBatch {
    /** The most readings in one encoded batch. */
    public static final int MAX_ROWS = 1 << 17;

    /** The longest VARCHAR key, in UTF-8 bytes. */
    public static final int MAX_TEXT_BYTES = 256;

    public ReadingBatch(StreamSchema schema, int expectedRows) {
        throw new UnsupportedOperationException();
    }

    public StreamSchema schema() {
        throw new UnsupportedOperationException();
    }

    public int size() {
        throw new UnsupportedOperationException();
    }

    /** Adds a row, whose every column the caller then sets, and returns its index. */
    public int addRow() {
        throw new UnsupportedOperationException();
    }

    /** Adds a copy of another batch's row. */
    public void addRow(ReadingBatch from, int row) {
        throw new UnsupportedOperationException();
    }

    /** Drops the rows from {@code size} on. */
    public void truncate(int size) {
        throw new UnsupportedOperationException();
    }

    /** The live array behind a column that is not VARCHAR. It may be longer than the batch; adding a row may replace it. */
    public long[] longs(int column) {
        throw new UnsupportedOperationException();
    }

    /** The live array behind a VARCHAR column. */
    public String[] strings(int column) {
        throw new UnsupportedOperationException();
    }

    /** The partition that a row belongs to. */
    public int partitionOf(int row, int partitionCount) {
        throw new UnsupportedOperationException();
    }

    /** The form in which readings travel to their partition, and are logged there. */
    public byte[] encode() {
        throw new UnsupportedOperationException();
    }

    public static ReadingBatch decode(StreamSchema schema, byte[] encoded) {
        throw new UnsupportedOperationException();
    }
}
