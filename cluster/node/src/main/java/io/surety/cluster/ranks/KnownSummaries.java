package io.surety.cluster.ranks;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The summaries of one window that its tasks have yet to use. Those between two tasks that are far apart can be let go, and
 * found again later. A task's position is the last slide that it has decided, and lists of positions rise.
 */
final class KnownSummaries {
    /** Each holds from its slide until the next one's, or until a gap. */
    private final NavigableMap<Long, WindowSummary> summaries = new TreeMap<>();

    /** The slides past each key, and up to its value, have been let go. */
    private final NavigableMap<Long, Long> gaps = new TreeMap<>();

    private long newest = Long.MIN_VALUE;

    int size() {
        return summaries.size();
    }

    int sizeFrom(long slide) {
        return summaries.tailMap(slide).size();
    }

    long newest() {
        return newest;
    }

    /** How far a task can go from a position. */
    long throughFrom(long position) {
        return endOfGapAt(position) != null ? position : Objects.requireNonNullElse(gaps.higherKey(position), newest);
    }

    /** The last slide of the gap that a position has come to, if it has. */
    @Nullable
    Long endOfGapAt(long position) {
        Map.Entry<Long, Long> gap = gaps.floorEntry(position);
        return gap != null && gap.getValue() > position ? gap.getValue() : null;
    }

    boolean has(long slide) {
        return throughFrom(slide - 1) >= slide && summaries.floorKey(slide) != null;
    }

    WindowSummary at(long slide) {
        return Objects.requireNonNull(summaries.floorEntry(slide)).getValue();
    }

    /** The next slide whose summary may differ, or Long.MAX_VALUE. */
    long changeAfter(long slide) {
        return Objects.requireNonNullElse(summaries.higherKey(slide), Long.MAX_VALUE);
    }

    /** Takes the slides (after, through], whose first has a summary. */
    void add(long after, long through, Map<Long, WindowSummary> found) {
        summaries.putAll(found);
        newest = Math.max(newest, through);
        Long end = endOfGapAt(through);
        if (endOfGapAt(after) != null) {
            gaps.put(Objects.requireNonNull(gaps.floorKey(after)), after);
        }
        gaps.subMap(after, through).clear();
        if (end != null) {
            gaps.put(through, end);
        }
    }

    void forgetThrough(long position) {
        Long oldestNeeded = summaries.floorKey(position + 1);
        if (oldestNeeded != null) {
            summaries.headMap(oldestNeeded).clear();
        }
        gaps.values().removeIf(end -> end <= position);
    }

    /** Has the slides past a position found again. */
    void forgetAfter(long position) {
        summaries.tailMap(position, false).clear();
        gaps.tailMap(position, true).clear();
        gaps.replaceAll((_, end) -> Math.min(end, position));
        newest = Math.min(newest, position);
    }

    /** Keeps only so many summaries for each task before the next task's. */
    void thin(List<Long> positions, int kept) {
        for (int index = 1; index < positions.size(); index++) {
            Long to = summaries.floorKey(positions.get(index) + 1);
            long position = positions.get(index - 1);
            if (to == null || to - position <= kept) {
                continue;
            }
            summaries.subMap(position + 1, to).keySet().stream()
                    .skip(kept)
                    .findFirst()
                    .ifPresent(from -> {
                        summaries.subMap(from, to).clear();
                        gaps.subMap(from, to).clear();
                        gaps.put(from - 1, to - 1);
                    });
        }
    }
}
