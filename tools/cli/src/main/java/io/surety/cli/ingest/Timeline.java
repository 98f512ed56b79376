package io.surety.cli.ingest;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * When a load's readings lie, hour by hour. It tells the data from the rows of a wrong clock: those lie outside the middle
 * half of the rows, beyond a gap that is unlike any within it.
 */
final class Timeline {
    static final long YEAR_2200_MS = 7_258_118_400_000L;

    private static final long MINUTE_MS = Duration.ofMinutes(1).toMillis();
    private static final long HOUR_MS = Duration.ofHours(1).toMillis();
    private static final long WEEK_MS = Duration.ofDays(7).toMillis();
    private static final long YEAR_MS = Duration.ofDays(366).toMillis();

    /**
     * The first and last times that the clock follows, and one in the midst of the rows.
     *
     * @param bodyMs where most rows begin: any earlier ones lie beyond a gap that is longer than all that follows it
     */
    record Span(long firstMs, long bodyMs, long middleMs, long lastMs) {}

    private final TreeMap<Long, LongSummaryStatistics> byHour = new TreeMap<>();
    private LongSummaryStatistics recent = new LongSummaryStatistics();
    private long recentHour = Long.MIN_VALUE;
    private long rows;
    private long newestEdgeMs = Long.MIN_VALUE;

    private final long wallMs;
    private final boolean ofTable;

    Timeline(long wallMs, boolean ofTable) {
        this.wallMs = wallMs;
        this.ofTable = ofTable;
    }

    void add(long timeMs) {
        // Absurd times share an entry, which bounds the map.
        long bounded = Math.clamp(timeMs, -YEAR_2200_MS, YEAR_2200_MS);
        // The present hour has two, so that a gap across the present shows.
        long hour = Math.floorDiv(bounded, HOUR_MS) + (bounded > wallMs ? 1 : 0);
        if (hour != recentHour) {
            recent = byHour.computeIfAbsent(hour, _ -> new LongSummaryStatistics());
            recentHour = hour;
        }
        recent.accept(bounded);
        rows++;
    }

    /** Notes a file's first or last reading. A sorted file has its newest at one end, and a wrong clock's anywhere. */
    void addEdge(long timeMs) {
        newestEdgeMs = Math.max(newestEdgeMs, timeMs);
    }

    /**
     * Null if there are no readings.
     *
     * @param clockMs the stream's, if it has started
     * @param aheadMs how far past its clock the stream takes a reading anyway
     * @param maxGapMs the longest gap to follow, if the user has said
     */
    @Nullable
    Span span(@Nullable Long clockMs, long aheadMs, @Nullable Long maxGapMs) {
        if (rows == 0) {
            return null;
        }
        List<LongSummaryStatistics> hours = new ArrayList<>(byHour.values());
        int low = indexOfRank(hours, (rows + 1) / 4);
        int middle = indexOfRank(hours, (rows - 1) / 2);
        int high = indexOfRank(hours, rows - 1 - (rows + 1) / 4);
        long usualMs = 0;
        for (int index = low + 1; index <= high; index++) {
            long gapMs = gapBefore(hours, index);
            // Many rows may come from a meter whose clock was never set.
            usualMs = Math.max(usualMs, gapMs > 2 * YEAR_MS ? 0 : 2 * gapMs);
        }
        // Rows that are left behind can never be loaded later, so it takes more to leave them.
        long longestBackMs = Math.max(Math.max(usualMs, YEAR_MS), maxGapMs == null ? 0 : maxGapMs);
        int first = middle;
        // A table's row may have stood for any time.
        while (first > 0
                && (gapBefore(hours, first) <= longestBackMs
                        || (ofTable && hours.get(first - 1).getMin() >= 0))) {
            first--;
        }
        long firstMs = hours.get(first).getMin();
        long lastMs = clockMs == null ? firstMs : clockMs;
        for (int index = first; index < hours.size(); index++) {
            long nextMs = hours.get(index).getMin();
            long gapMs = nextMs - lastMs;
            boolean leavesHistory = lastMs <= wallMs && nextMs > wallMs && index > high;
            if (maxGapMs == null && leavesHistory && gapMs > Math.max(usualMs, MINUTE_MS)) {
                break;
            }
            boolean follows = maxGapMs != null
                    ? gapMs <= maxGapMs
                    : gapMs <= WEEK_MS
                            ? index <= high
                                    || nextMs <= newestEdgeMs
                                    || gapMs <= Math.max(usualMs, lastMs - firstMs + HOUR_MS)
                            : nextMs <= wallMs && (index <= high || gapMs <= usualMs);
            if (!follows && gapMs > aheadMs) {
                break;
            }
            lastMs = Math.max(lastMs, hours.get(index).getMax());
        }
        int body = middle;
        while (body > first
                && gapBefore(hours, body) <= lastMs - hours.get(body).getMin()) {
            body--;
        }
        return new Span(firstMs, hours.get(body).getMin(), hours.get(middle).getMin(), lastMs);
    }

    private static long gapBefore(List<LongSummaryStatistics> hours, int index) {
        return hours.get(index).getMin() - hours.get(index - 1).getMax();
    }

    private static int indexOfRank(List<LongSummaryStatistics> hours, long rank) {
        int index = 0;
        for (long seen = hours.getFirst().getCount();
                seen <= rank;
                seen += hours.get(index).getCount()) {
            index++;
        }
        return index;
    }
}
