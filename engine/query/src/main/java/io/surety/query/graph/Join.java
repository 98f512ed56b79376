package io.surety.query.graph;

import io.surety.protocol.StreamSchema;
import java.util.List;

/**
 * How two sides' rows are matched. The right has at most one row for a key. No column is null: where one may be, it holds 0
 * or no text then, and a flag beside it is 0.
 *
 * @param outer whether a left row with no match is kept, with 0 or no text in the right's columns
 * @param columns the output's, among the left's and then the right's
 */
public record Join(Side left, Side right, boolean outer, List<Integer> columns, StreamSchema output) {
    private static final int BYTES_PER_KEY_COLUMN = 64;
    private static final int BYTES_PER_TEXT = 48;

    /**
     * One side's rows.
     *
     * @param keys the columns that must equal the other side's
     * @param flags a row matches nothing if one of these is 0 or no text
     */
    public record Side(StreamSchema schema, List<Integer> keys, List<Integer> flags) {}

    /** About what a row of the right side takes on the heap, without its texts' characters. */
    public long bytesPerRightRow() {
        return (long) BYTES_PER_KEY_COLUMN * right.keys.size()
                + 2L * Long.BYTES * right.schema.columns().size()
                + (long) BYTES_PER_TEXT * right.schema.textColumns().length;
    }
}
