package io.surety.operators.keyed.threshold;

/** How much memory a threshold's band may take, and how finely it is divided. */
public record BandLimits(long minBytes, long maxBytes, int minCellPostings, int maxCellPostings) {
    public static final BandLimits DEFAULT = new BandLimits(1 << 20, 14 << 20, 256, 16_384);

    /** A posting takes about 6 bytes, so this allows for 2% of the window. */
    private static final int READINGS_PER_BYTE = 8;

    /** Room for the counts of a few ties. */
    private static final int BYTES_PER_GROUP = 32;

    long bytes(long windowReadings, int groupLimit) {
        return Math.clamp(windowReadings / READINGS_PER_BYTE, minBytes, maxBytes) + (long) BYTES_PER_GROUP * groupLimit;
    }

    /** Any move scans a whole cell, which should cost less than a slide does. */
    int cellPostings(long readingsPerBlock) {
        return Math.clamp(readingsPerBlock / 2, minCellPostings, maxCellPostings);
    }
}
