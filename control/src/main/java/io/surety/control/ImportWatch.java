package io.surety.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * Sees whether a stream's children gain on their parents fast enough. History expires by itself, so where importing it would take
 * longer than that, the children do better to follow the new slides alone.
 */
final class ImportWatch {
    private static final long TRIAL_SLIDES = 60;

    /** A slower gain is taken to be a passing one, so that a short backlog is never given up. */
    private static final double LEAST_GAIN = 0.25;

    private long since = Long.MIN_VALUE;
    private Map<Integer, Long> backlogsThen = Map.of();

    /** Forgets what was measured of an earlier split. */
    void reset() {
        since = Long.MIN_VALUE;
    }

    /** The parents whose import has a long way to go, at any speed. */
    static List<Integer> farBehind(SortedMap<Integer, Long> backlogs, long keptSlides) {
        return backlogs.keySet().stream()
                .filter(parent -> (double) backlogs.getOrDefault(parent, 0L) > (double) keptSlides * LEAST_GAIN)
                .toList();
    }

    /**
     * The parents whose import is not worth finishing.
     *
     * @param backlogs by parent, how many slides its slowest child has yet to import
     * @param keptSlides how long history takes to expire
     */
    List<Integer> tooSlow(SortedMap<Integer, Long> backlogs, long slide, long keptSlides) {
        if (since != Long.MIN_VALUE && slide < since + TRIAL_SLIDES) {
            return List.of();
        }
        List<Integer> slow = new ArrayList<>();
        backlogs.forEach((parent, backlog) -> {
            Long before = since == Long.MIN_VALUE ? null : backlogsThen.get(parent);
            if (before != null
                    && (double) backlog
                            > (double) keptSlides
                                    * Math.max(LEAST_GAIN, (double) (before - backlog) / (double) (slide - since))) {
                slow.add(parent);
            }
        });
        since = slide;
        backlogsThen = backlogs;
        return slow;
    }
}
