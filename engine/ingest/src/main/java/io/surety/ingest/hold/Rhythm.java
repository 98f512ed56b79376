package io.surety.ingest.hold;

/**
 * A key's present run of like gaps between the seconds in which it reports. It is a long, since an object would be made for each
 * key in each second. From the lowest bit: the shortest gap, the longest, and the proof.
 *
 * <p>The proof is the phase, how many gaps there have been in it, and how long those took, each as far as that matters.
 */
final class Rhythm {
    static final int GAP_BITS = 24;
    static final int PROOF_BITS = 11;
    static final int LIKE_SECONDS = 5;

    // The phases.
    private static final int NEW = 0;
    private static final int KEPT = 1;

    /** One gap was unlike the rest, and is taken for a fault. */
    private static final int FORGIVEN = 2;

    /** Like gaps also come by luck, so it must now prove itself for a minute. */
    private static final int BROKEN = 3;

    private static final int GAPS = 4;
    private static final int CLOSE_GAPS = 2;
    private static final int PROOF_SECONDS = 60;
    private static final int PROOF_GAPS = 15;
    private static final int MOST_SECONDS = (1 << GAP_BITS) - 1;

    static final long NONE = of(0, 0, proofOf(0, 0, NEW));

    /** With this proof, a gap between the shortest and the longest changes nothing. */
    static final int FULL_PROOF = proofOf(GAPS, PROOF_SECONDS, KEPT);

    private Rhythm() {}

    static long of(int shortest, int longest, int proof) {
        return shortest | (long) longest << GAP_BITS | (long) proof << (2 * GAP_BITS);
    }

    /** As partition formats 6 and 7 had it. */
    static long ofOld(long old) {
        return of(
                shortest(old),
                longest(old),
                proofOf((int) (old >>> 48) & 7, (int) (old >>> 52) & 63, (int) (old >>> 60) & 3));
    }

    static int proofOf(int gaps, int seconds, int phase) {
        return gaps | seconds << 3 | phase << 9;
    }

    static int shortest(long rhythm) {
        return (int) rhythm & MOST_SECONDS;
    }

    static int longest(long rhythm) {
        return (int) (rhythm >>> GAP_BITS) & MOST_SECONDS;
    }

    static int proof(long rhythm) {
        return (int) (rhythm >>> (2 * GAP_BITS));
    }

    private static int gaps(long rhythm) {
        return proof(rhythm) & 7;
    }

    private static int seconds(long rhythm) {
        return (proof(rhythm) >>> 3) & 63;
    }

    private static int phase(long rhythm) {
        return proof(rhythm) >>> 9;
    }

    static boolean isKept(long rhythm) {
        return phase(rhythm) == KEPT || (phase(rhythm) == FORGIVEN && gaps(rhythm) > 0);
    }

    /** At first, a key that skips cannot be told from one that reports on change. */
    static boolean isSettled(long rhythm) {
        return isKept(rhythm) && (!skips(rhythm) || hasLasted(rhythm));
    }

    /** Whether it has lasted for too many gaps to be luck. */
    static boolean isProven(long rhythm) {
        return isKept(rhythm) && gaps(rhythm) == GAPS && hasLasted(rhythm);
    }

    private static boolean hasLasted(long rhythm) {
        return seconds(rhythm) >= Math.min(PROOF_SECONDS, PROOF_GAPS * longest(rhythm));
    }

    /** Whether it is proven, and has never left out more than two readings in a row. */
    static boolean isPastLuck(long rhythm) {
        return isProven(rhythm) && longest(rhythm) <= 3 * shortest(rhythm);
    }

    /** Whether it leaves readings out when nothing is wrong. */
    static boolean skips(long rhythm) {
        return longest(rhythm) >= 2 * shortest(rhythm);
    }

    /** The longest gap that is no sign of a fault once it has ended. Records are broken all the time, but by little. */
    static int tolerated(long rhythm) {
        return Math.max(LIKE_SECONDS, longest(rhythm) + longest(rhythm) / 2);
    }

    static long after(long rhythm, long gapSeconds) {
        int gap = (int) Math.min(gapSeconds, MOST_SECONDS);
        int least = shortest(rhythm) == 0 ? gap : Math.min(shortest(rhythm), gap);
        int most = Math.max(longest(rhythm), gap);
        int phase = phase(rhythm);
        if (most - least > Math.max(LIKE_SECONDS, least / 10)) {
            return phase == KEPT
                    ? of(shortest(rhythm), longest(rhythm), proofOf(0, 0, FORGIVEN))
                    : of(gap, gap, proofOf(1, Math.min(gap, PROOF_SECONDS), BROKEN));
        }
        int count = Math.min(gaps(rhythm) + 1, GAPS);
        int span = Math.min(seconds(rhythm) + gap, PROOF_SECONDS);
        boolean proven = phase == NEW
                ? count >= (most - least <= least / 10 ? CLOSE_GAPS : GAPS)
                : count == GAPS && span == PROOF_SECONDS;
        return of(least, most, proofOf(count, span, proven ? KEPT : phase));
    }
}
