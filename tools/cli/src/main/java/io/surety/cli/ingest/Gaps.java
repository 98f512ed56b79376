package io.surety.cli.ingest;

/** The gaps between rows that come in order of time. */
final class Gaps {
    private long lastMs = Long.MIN_VALUE;
    private long longestMs;
    private long secondLongestMs;

    void add(long timeMs) {
        long gapMs = lastMs == Long.MIN_VALUE ? 0 : timeMs - lastMs;
        lastMs = timeMs;
        secondLongestMs = Math.max(secondLongestMs, Math.min(longestMs, gapMs));
        longestMs = Math.max(longestMs, gapMs);
    }

    /** The longest that the data has twice, or its only one. One outage or stray row says nothing of when rows are due. */
    long recurringMs() {
        return secondLongestMs > 0 ? secondLongestMs : longestMs;
    }
}
