package io.surety.ingest.hold;

/**
 * A key's present run of like gaps between the seconds in which it reports.
 *
 * @param gaps how many there have been in this phase, as far as that matters
 * @param seconds how long those took, likewise
 */
record Rhythm(int shortest, int longest, int gaps, int seconds, int phase) {
    // The phases.
    private static final int NEW = 0;
    private static final int KEPT = 1;

    /** One gap was unlike the rest, and is taken for a fault. */
    private static final int FORGIVEN = 2;

    /** Like gaps also come by luck, so it must now prove itself for a minute. */
    private static final int BROKEN = 3;

    static final Rhythm NONE = new Rhythm(0, 0, 0, 0, NEW);

    static final int LIKE_SECONDS = 5;
    private static final int GAPS = 4;
    private static final int CLOSE_GAPS = 2;
    private static final int PROOF_SECONDS = 60;
    private static final int PROOF_GAPS = 15;
    private static final int MOST_SECONDS = (1 << 24) - 1;
    private static final long PROVEN = new Rhythm(0, 0, GAPS, PROOF_SECONDS, KEPT).bits() >>> 48;

    static Rhythm of(long bits) {
        return new Rhythm(
                (int) bits & MOST_SECONDS,
                (int) (bits >>> 24) & MOST_SECONDS,
                (int) (bits >>> 48) & 0xF,
                (int) (bits >>> 52) & 0xFF,
                (int) (bits >>> 60));
    }

    long bits() {
        return shortest | (long) longest << 24 | (long) gaps << 48 | (long) seconds << 52 | (long) phase << 60;
    }

    boolean isKept() {
        return phase == KEPT || (phase == FORGIVEN && gaps > 0);
    }

    /** At first, a key that skips cannot be told from one that reports on change. */
    boolean isSettled() {
        return isKept() && (!skips() || hasLasted());
    }

    /** Whether it has lasted for too many gaps to be luck. */
    boolean isProven() {
        return isKept() && gaps == GAPS && hasLasted();
    }

    private boolean hasLasted() {
        return seconds >= Math.min(PROOF_SECONDS, PROOF_GAPS * longest);
    }

    /** Whether it is proven, and has never left out more than two readings in a row. */
    boolean isPastLuck() {
        return isProven() && longest <= 3 * shortest;
    }

    /** Whether it leaves readings out when nothing is wrong. */
    boolean skips() {
        return longest >= 2 * shortest;
    }

    /** The longest gap that is no sign of a fault once it has ended. Records are broken all the time, but by little. */
    int tolerated() {
        return Math.max(LIKE_SECONDS, longest + longest / 2);
    }

    /** Whether a gap leaves a rhythm's bits as they are, as nearly all do. */
    static boolean expects(long bits, long gap) {
        return bits >>> 48 == PROVEN && gap >= (bits & MOST_SECONDS) && gap <= (bits >>> 24 & MOST_SECONDS);
    }

    Rhythm after(long gapSeconds) {
        int gap = (int) Math.min(gapSeconds, MOST_SECONDS);
        int least = shortest == 0 ? gap : Math.min(shortest, gap);
        int most = Math.max(longest, gap);
        if (most - least > Math.max(LIKE_SECONDS, least / 10)) {
            return phase == KEPT
                    ? new Rhythm(shortest, longest, 0, 0, FORGIVEN)
                    : new Rhythm(gap, gap, 1, Math.min(gap, PROOF_SECONDS), BROKEN);
        }
        int count = Math.min(gaps + 1, GAPS);
        int span = Math.min(seconds + gap, PROOF_SECONDS);
        boolean proven = phase == NEW
                ? count >= (most - least <= least / 10 ? CLOSE_GAPS : GAPS)
                : count == GAPS && span == PROOF_SECONDS;
        return new Rhythm(least, most, count, span, proven ? KEPT : phase);
    }
}
