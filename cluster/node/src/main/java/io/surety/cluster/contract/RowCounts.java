package io.surety.cluster.contract;

import io.surety.query.plan.QueryPlan;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How many rows one partition has said it has, by slide. It may be ahead of the decided results, and a header must keep
 * its count as of that header's own result: the next root works out coverage from it.
 */
public final class RowCounts {
    public static final long UNKNOWN = -1;

    /** The oldest are the next to be needed, so a partition that is further ahead than this skips some. */
    private static final int MAX_KEPT = 64;

    private final NavigableMap<Long, Long> bySlide = new TreeMap<>();

    /** Up to this slide, the partition may have left its silent homes' rows out of what it says. */
    private long talliedThrough = Long.MIN_VALUE;

    private long tallied;

    void note(long slide, long count) {
        if (bySlide.size() == MAX_KEPT) {
            bySlide.pollLastEntry();
        }
        bySlide.put(slide, count);
    }

    /** Takes a result's own count, which includes silent homes, and holds up to a slide. */
    void noteTally(long through, long count) {
        talliedThrough = through;
        tallied = count;
    }

    long newest() {
        return bySlide.isEmpty() ? UNKNOWN : withSilentHomes(bySlide.lastEntry());
    }

    /** At the last result up to a slide; unknown if the partition went past that one without a word. */
    long at(long slide, QueryPlan plan) {
        long result = plan.resultThrough(slide);
        Map.Entry<Long, Long> noted = bySlide.lowerEntry(plan.resultAfter(slide));
        return noted != null && noted.getKey() >= result ? withSilentHomes(noted) : UNKNOWN;
    }

    /** Keeps what holds at a slide, and all that is later. */
    void forgetBefore(long slide) {
        Long holding = bySlide.floorKey(slide);
        if (holding != null) {
            bySlide.headMap(holding).clear();
        }
    }

    private long withSilentHomes(Map.Entry<Long, Long> said) {
        if (said.getKey() > talliedThrough) {
            return said.getValue();
        }
        return tallied == UNKNOWN ? UNKNOWN : Math.max(tallied, said.getValue());
    }
}
