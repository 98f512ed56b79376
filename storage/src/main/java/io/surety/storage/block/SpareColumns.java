package io.surety.storage.block;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The arrays of closed slides, kept for the next open ones. An open slide lives for seconds, so fresh arrays would each
 * be copied by the garbage collector, and then be left as garbage in its old generation.
 */
final class SpareColumns {
    /** A manual clock closes several slides at once. */
    private static final int MAX_KEPT = 12;

    record Columns(int[] stamps, long[][] values) {}

    private final Deque<Columns> kept = new ArrayDeque<>();
    private int expectedRows;

    /** A little more than the last closed slide held. */
    int expectedRows() {
        return expectedRows;
    }

    void give(Columns columns, int usedRows) {
        expectedRows = usedRows + usedRows / 32;
        kept.add(columns);
        kept.removeIf(spare -> spare.stamps.length < expectedRows || spare.stamps.length / 2 > expectedRows);
        if (kept.size() > MAX_KEPT) {
            kept.remove();
        }
    }

    /** Arrays for {@link #expectedRows} or more, with any content. */
    Columns take(int valueColumns) {
        int rows = expectedRows + expectedRows / 16;
        return kept.isEmpty() ? new Columns(new int[rows], new long[valueColumns][rows]) : kept.removeLast();
    }
}
