package io.surety.operators.keyed.threshold;

/**
 * How many readings a threshold's bands may hold together, and how large a run of slides shares one.
 *
 * @param runWork loading a run is one step, so this bounds the step's time, in the units of a slice
 */
public record BandLimits(long fewestReadings, int runSlides, int runWork) {
    public static final BandLimits DEFAULT = new BandLimits(1 << 16, 64, 1 << 17);

    private static final int WINDOW_SHARE = 56;

    /** In one slide, a median's rank moves by up to a slide's readings. The bands must outlast their own loading. */
    private static final int FEWEST_SLIDES = 4;

    private static final int MOST_SLIDES = 12;
    private static final int MOST_BEYOND_SLIDES = 7 << 19;

    /** The share of a window's readings. It may be over 1. */
    double share(long readings, long blocks) {
        double slide = (double) readings / (double) Math.max(1, blocks);
        double wanted = Math.clamp(
                (double) readings / WINDOW_SHARE, FEWEST_SLIDES * slide, MOST_SLIDES * slide + MOST_BEYOND_SLIDES);
        return Math.max(wanted, (double) fewestReadings) / (double) Math.max(1, readings);
    }
}
