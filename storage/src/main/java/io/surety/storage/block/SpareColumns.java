package io.surety.storage.block;

import io.surety.storage.HeapSize;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * The arrays of closed slides, kept for the next open ones. An open slide lives for seconds, so fresh arrays would each
 * be copied by the garbage collector, and then be left as garbage in its old generation.
 */
final class SpareColumns {
    /** A manual clock closes several slides at once. */
    private static final int MAX_KEPT = 12;

    /** Arrays that have lain unused for so many closes are given up, one at each close. */
    private static final int MAX_IDLE_CLOSES = 32;

    /** A slide that stays far smaller than the last takes many times what its readings are priced at. */
    private static final int MAX_MADE_A_CLOSE = 2;

    private static final int MAX_PAGES = 8;

    record Columns(int[] stamps, long[][] values) {}

    private final Deque<Columns> kept = new ArrayDeque<>();
    private int expectedRows;
    private int madeSinceClose;
    private int closesSinceEmpty;
    private final Map<PackedRows.Page, SlideReadings> pages = new LinkedHashMap<>();

    /** A little more than the last closed slide held. */
    int expectedRows() {
        return expectedRows;
    }

    void give(Columns columns, int usedRows) {
        expectedRows = usedRows + usedRows / 32;
        madeSinceClose = 0;
        closesSinceEmpty = kept.isEmpty() ? 0 : Math.min(closesSinceEmpty + 1, MAX_IDLE_CLOSES);
        kept.add(columns);
        kept.removeIf(spare -> spare.stamps.length < expectedRows || spare.stamps.length / 2 > expectedRows);
        if (kept.size() > MAX_KEPT || (closesSinceEmpty == MAX_IDLE_CLOSES && kept.size() > 2)) {
            kept.remove();
        }
    }

    boolean mayTake() {
        return !kept.isEmpty() || madeSinceClose < MAX_MADE_A_CLOSE;
    }

    /** Arrays for {@link #expectedRows} or more, with any content. */
    Columns take(int valueColumns) {
        int rows = expectedRows + expectedRows / 16;
        if (!kept.isEmpty()) {
            return kept.removeLast();
        }
        madeSinceClose++;
        return new Columns(new int[rows], new long[valueColumns][rows]);
    }

    /** A packed page's readings. The last few are kept, since a batch that is sent again searches each many times. */
    SlideReadings decoded(PackedRows.Page page, Function<PackedRows.Page, SlideReadings> decode) {
        if (pages.size() == MAX_PAGES && !pages.containsKey(page)) {
            pages.clear();
        }
        return pages.computeIfAbsent(page, decode);
    }

    long heapBytes() {
        return kept.stream()
                        .mapToLong(spare -> HeapSize.of(spare.stamps) + HeapSize.of(spare.values))
                        .sum()
                + pages.values().stream().mapToLong(SlideReadings::heapBytes).sum();
    }

    void clear() {
        pages.clear();
        kept.clear();
    }
}
