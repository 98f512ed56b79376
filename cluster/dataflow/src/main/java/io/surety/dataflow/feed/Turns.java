package io.surety.dataflow.feed;

/** Spreads a periodic chore over several periods where a node has many feeds, so that it costs about the same however many. */
final class Turns {
    private static final int FEEDS_A_PERIOD = 48;
    private static final int MOST_PERIODS = 8;

    private int period;
    private int periodsARound = 1;

    void beginPeriod(int feeds) {
        periodsARound = Math.clamp(Math.ceilDiv(feeds, FEEDS_A_PERIOD), 1, MOST_PERIODS);
        period = (period + 1) % periodsARound;
    }

    int periodsARound() {
        return periodsARound;
    }

    boolean isDue(String feed) {
        return Math.floorMod(feed.hashCode(), periodsARound) == period;
    }
}
