package io.surety.reference;

/**
 * Where a value stands among a window's readings. The standings in a fleet's parts add up to that in the whole.
 *
 * @param newest the readings in the window's newest second
 */
public record Standing(long count, long newest, long below, long atMost) {
    public Standing plus(Standing other) {
        return new Standing(count + other.count, newest + other.newest, below + other.below, atMost + other.atMost);
    }

    /** The least rank error that the value has as the median. It is 0 only for the median itself. */
    public double medianRankError() {
        return Ranks.error(0.5, count, below, atMost);
    }
}
