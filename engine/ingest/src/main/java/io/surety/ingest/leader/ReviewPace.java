package io.surety.ingest.leader;

/**
 * How often a leader looks again at a second that it holds. Each look visits the keys that the second lacks, so at the usual four
 * a second, a large partition that had fallen behind would spend on them the time that it needs to catch up.
 */
final class ReviewPace {
    /** A look then takes about a twentieth of the time until the next. */
    private static final int KEYS_A_MS = 1_000;

    /** A key that the second has costs about so much less. */
    private static final int PRESENT_LIKE_A_MISSING = 8;

    private static final int LONGEST_MS = 2_000;

    private long slide = Long.MIN_VALUE;
    private long untilMs;
    private long closesAtMs;
    private boolean isShort;

    /**
     * @param isShort if so, it is sure to wait out its lateness from when it no longer is
     * @param closesAtMs Long.MAX_VALUE if it waits for readings
     */
    void held(long slide, boolean isShort, long closesAtMs, long missingKeys, long presentKeys, long nowMs) {
        this.slide = slide;
        this.isShort = isShort;
        this.closesAtMs = closesAtMs;
        untilMs = nowMs + Math.min(LONGEST_MS, (missingKeys + presentKeys / PRESENT_LIKE_A_MISSING) / KEYS_A_MS);
    }

    /** It never says so of a second that could close now. */
    boolean mayWait(long slide, boolean senderHasMore, long nowMs) {
        return slide == this.slide
                && nowMs < untilMs
                && untilMs - nowMs <= LONGEST_MS
                && (isShort || senderHasMore || (nowMs < closesAtMs && closesAtMs != Long.MAX_VALUE));
    }

    boolean wasShort() {
        return isShort;
    }
}
