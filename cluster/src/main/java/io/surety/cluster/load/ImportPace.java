package io.surety.cluster.load;

/**
 * How long a child's import rests between steps, so that it takes only CPU that live traffic leaves. It starts slowly,
 * speeds up for as long as this node has room, and slows down faster than that once it has none.
 */
public final class ImportPace {
    /** For this many times as long as it worked, and that for each import on the node. */
    private static final double MOST_REST = 2;

    private static final double LEAST_REST = 1 / 16.0;
    private static final double ROOMY = 0.5;
    private static final double CROWDED = 0.65;
    /** How busy a node is gets measured at each survey. */
    private static final long PERIOD_MS = 2_000;

    /** Leaves the parent half of its worker, however idle its children's nodes are. */
    private static final long REST_FOR_PARENT = 2;

    /** No rest is so long that the backlog would grow. */
    private static final long MAX_REST_MS_PER_SLIDE = 250;

    private static final long MAX_REST_SLIDES = 8;

    private static final int START_TURNS = 16;
    private static final long START_GAP_MS = 300;

    private double rest = MOST_REST;
    private long adjustAtMs = Long.MIN_VALUE;

    /**
     * One step of an import with a backlog.
     *
     * @param askedMs the part of {@code tookMs} in which it waited for the parent
     */
    public record Step(long slides, long tookMs, long askedMs) {}

    /** A split's children are all made at once, and a first step runs cold code, so they take turns to begin. */
    public static long firstRestMs(int partition) {
        return START_GAP_MS * (1 + partition % START_TURNS);
    }

    /** Takes in how busy this node is, from 0 to 1. */
    public void observe(double busy, long nowMs) {
        if (nowMs >= adjustAtMs) {
            double change = adjustAtMs == Long.MIN_VALUE ? 1 : busy < ROOMY ? 2 / 3.0 : busy > CROWDED ? 3 : 1;
            rest = Math.clamp(rest * change, LEAST_REST, MOST_REST);
            adjustAtMs = nowMs + PERIOD_MS;
        }
    }

    /**
     * The rest after a step.
     *
     * @param importsHere the children that are being prepared on this node
     * @param siblings the children that read the same parent, this one included
     */
    public long restMs(Step step, long importsHere, long siblings) {
        return Math.min(
                MAX_REST_MS_PER_SLIDE * Math.min(MAX_REST_SLIDES, step.slides),
                Math.max(Math.round(rest * importsHere * step.tookMs), REST_FOR_PARENT * siblings * step.askedMs));
    }
}
