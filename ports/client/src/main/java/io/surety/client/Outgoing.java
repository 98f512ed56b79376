package io.surety.client;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.merge.MergedBatch;
import io.surety.protocol.merge.Sender;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A merged batch, some of whose rows may have handles in place of their keys. */
final class Outgoing extends MergedBatch {
    /** The earliest of its sends'. Its {@link Outbox} guards it. */
    Position position;

    final long openedNs;

    private final int expectedRows;
    private @Nullable KeyHandle[] handles = {};

    Outgoing(StreamSchema schema, int expectedRows, boolean continuation, Position position, long openedNs) {
        super(schema, expectedRows, continuation);
        this.position = position;
        this.openedNs = openedNs;
        this.expectedRows = expectedRows;
    }

    void add(Sender send, ReadingBatch from, KeyHandle[] keys, int[] rows, int first, int count) {
        int at = size();
        addWithoutTexts(send, from, rows, first, count);
        if (size() > handles.length) {
            int length = Math.max(size(), Math.max(expectedRows, 2 * handles.length));
            addHeapBytes((long) Integer.BYTES * (length - handles.length));
            handles = Arrays.copyOf(handles, length);
        }
        for (int index = 0; index < count; index++) {
            handles[at + index] = keys[rows[first + index]];
        }
    }

    boolean hasHandles() {
        return handles.length > 0;
    }

    @Nullable
    KeyHandle handleOf(int row) {
        return row < handles.length ? handles[row] : null;
    }
}
