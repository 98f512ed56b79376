package io.surety.storage.block;

/** A partition's keys, numbered densely. An id is reused only when no block past the partition's floor has it. */
public interface KeyTable {
    /** Every id in use is below this. It falls when the last ones are freed. */
    int idLimit();

    /** A BIGINT key column, by its position in the stream's key. */
    long longPart(int id, int keyPosition);

    /** A VARCHAR key column, by its position in the stream's key. */
    String stringPart(int id, int keyPosition);
}
