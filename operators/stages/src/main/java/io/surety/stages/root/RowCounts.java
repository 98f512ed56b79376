package io.surety.stages.root;

import io.surety.query.plan.QueryPlan;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How many rows one partition has said it has, by slide. It may be ahead of the decided results, and a header must keep
 * its count as of that header's own result: the next root works out coverage from it.
 */
final class RowCounts {
    static final long UNKNOWN = -1;

    /** The oldest are the next to be needed, so a partition that is further ahead than this skips some. */
    private static final int MAX_KEPT = 64;

    private final NavigableMap<Long, Long> bySlide = new TreeMap<>();

    void note(long slide, long count) {
        if (bySlide.size() == MAX_KEPT) {
            bySlide.pollLastEntry();
        }
        bySlide.put(slide, count);
    }

    long newest() {
        return bySlide.isEmpty() ? UNKNOWN : bySlide.lastEntry().getValue();
    }

    /** At the last result up to a slide; unknown if the partition went past that one without a word. */
    long at(long slide, QueryPlan plan) {
        long result = plan.resultThrough(slide);
        Map.Entry<Long, Long> noted = bySlide.lowerEntry(plan.resultAfter(slide));
        return noted != null && noted.getKey() >= result ? noted.getValue() : UNKNOWN;
    }

    /** Keeps what holds at a slide, and all that is later. */
    void forgetBefore(long slide) {
        Long holding = bySlide.floorKey(slide);
        if (holding != null) {
            bySlide.headMap(holding).clear();
        }
    }
}
