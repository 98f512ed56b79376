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
    // Its bits, from the lowest: gaps, seconds and phase, then the low bits of the shortest gap and of the longest's
    // excess over that.
    private static final int PROOF_BITS = 11;
    private static final int SHORTEST_BITS = 13;
    private static final int EXCESS_BITS = 9;

    private static final int SHORTEST_HIGH_BITS = 24 - SHORTEST_BITS;

    /** The rest of those two come after these, and are 0 unless a gap is over 85 minutes. */
    static final int USUAL_BITS = PROOF_BITS + SHORTEST_BITS + EXCESS_BITS;

    private static final long PROVEN = new Rhythm(0, 0, GAPS, PROOF_SECONDS, KEPT).bits();

    static Rhythm of(long bits) {
        int shortest =
                field(bits, PROOF_BITS, SHORTEST_BITS) | field(bits, USUAL_BITS, SHORTEST_HIGH_BITS) << SHORTEST_BITS;
        int excess = field(bits, PROOF_BITS + SHORTEST_BITS, EXCESS_BITS)
                | (int) (bits >>> (USUAL_BITS + SHORTEST_HIGH_BITS)) << EXCESS_BITS;
        return new Rhythm(shortest, shortest + excess, field(bits, 0, 3), field(bits, 3, 6), field(bits, 9, 2));
    }

    /** As partition formats 6 and 7 had it. */
    static Rhythm ofOld(long bits) {
        return new Rhythm(
                field(bits, 0, 24), field(bits, 24, 24), field(bits, 48, 3), field(bits, 52, 6), field(bits, 60, 2));
    }

    long bits() {
        return bitsOf(shortest, longest, gaps, seconds, phase);
    }

    private static long bitsOf(int shortest, int longest, int gaps, int seconds, int phase) {
        int excess = longest - shortest;
        return gaps
                | seconds << 3
                | phase << 9
                | (long) field(shortest, 0, SHORTEST_BITS) << PROOF_BITS
                | (long) field(excess, 0, EXCESS_BITS) << (PROOF_BITS + SHORTEST_BITS)
                | (long) (shortest >>> SHORTEST_BITS) << USUAL_BITS
                | (long) (excess >>> EXCESS_BITS) << (USUAL_BITS + SHORTEST_HIGH_BITS);
    }

    private static int field(long bits, int from, int width) {
        return (int) (bits >>> from) & ((1 << width) - 1);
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

    /** Whether a gap leaves a rhythm as it is, as nearly all do. It goes by its {@link #USUAL_BITS}, which must be all that it has. */
    static boolean expects(long bits, long gap) {
        long past = gap - field(bits, PROOF_BITS, SHORTEST_BITS);
        return field(bits, 0, PROOF_BITS) == PROVEN
                && past >= 0
                && past <= field(bits, PROOF_BITS + SHORTEST_BITS, EXCESS_BITS);
    }

    /** It gives {@link #bits}, since a choice of objects would have each made on the heap. */
    long after(long gapSeconds) {
        int gap = (int) Math.min(gapSeconds, MOST_SECONDS);
        int least = shortest == 0 ? gap : Math.min(shortest, gap);
        int most = Math.max(longest, gap);
        if (most - least > Math.max(LIKE_SECONDS, least / 10)) {
            return phase == KEPT
                    ? bitsOf(shortest, longest, 0, 0, FORGIVEN)
                    : bitsOf(gap, gap, 1, Math.min(gap, PROOF_SECONDS), BROKEN);
        }
        int count = Math.min(gaps + 1, GAPS);
        int span = Math.min(seconds + gap, PROOF_SECONDS);
        boolean proven = phase == NEW
                ? count >= (most - least <= least / 10 ? CLOSE_GAPS : GAPS)
                : count == GAPS && span == PROOF_SECONDS;
        return bitsOf(least, most, count, span, proven ? KEPT : phase);
    }
}
