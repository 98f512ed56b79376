package io.surety.control.catalog;

import io.surety.api.Redundancy;

/**
 * When value-range boundaries can move. Every commit settles them for a few slides past the clock, a move applies only to later
 * slides, and no owner counts a slide that it does not know to be settled. So however stale its state, it cannot count
 * by the wrong boundaries.
 */
public final class Boundaries {
    /** Outlasts a second between commits, and a control replica that falls silent. */
    private static final long LEAD_SLIDES = 3;

    /** Where nothing moves, the commits of the controller's surveys are enough. */
    private static final long STILL_LEAD_SLIDES = 60;

    private Boundaries() {}

    /** With no more nodes than replicas, every node holds every range. */
    public static boolean canBeSkewed(ClusterMap map, CountsEntry counts) {
        return map.nodes().size() > Redundancy.OWNERS && counts.measure().value() != null;
    }

    public static boolean canMove(ClusterMap map, StreamEntry stream) {
        return !stream.definition().fixedRanges()
                && stream.counts().stream().anyMatch(counts -> canBeSkewed(map, counts));
    }

    static long leadSlides(ClusterMap map, StreamEntry stream) {
        return canMove(map, stream) ? LEAD_SLIDES : STILL_LEAD_SLIDES;
    }
}
