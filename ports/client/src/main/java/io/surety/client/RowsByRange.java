package io.surety.client;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import org.jspecify.annotations.Nullable;

/** A batch's row numbers, sorted by the range of keys that each falls in, and otherwise in order. */
final class RowsByRange {
    private final int[] rangeOfRow;
    private final int[] rows;
    private final int[] ends;

    /** @param handles one for each row, or null if the rows have their keys */
    RowsByRange(ReadingBatch batch, KeyHandle @Nullable [] handles, Routing routing, int ranges) {
        rangeOfRow = new int[batch.size()];
        rows = new int[batch.size()];
        ends = new int[ranges];
        for (int row = 0; row < rows.length; row++) {
            rangeOfRow[row] = (int) (handles == null ? batch.hashOf(row) : handles[row].routingHash());
        }
        for (int row = 0; row < rows.length; row++) {
            rangeOfRow[row] = routing.rangeOf(Integer.toUnsignedLong(rangeOfRow[row]));
            ends[rangeOfRow[row]]++;
        }
        for (int range = 0, start = 0; range < ends.length; range++) {
            start += ends[range];
            ends[range] = start - ends[range];
        }
        for (int row = 0; row < rows.length; row++) {
            rows[ends[rangeOfRow[row]]++] = row;
        }
    }

    int[] rows() {
        return rows;
    }

    int rangeAt(int index) {
        return rangeOfRow[rows[index]];
    }

    /** The index that follows a range's rows. */
    int endOf(int range) {
        return ends[range];
    }
}
