package io.surety.ingest.format5;

/**
 * The runs of empty seconds among a partition's closed ones. One that has not ended may be a silence, so it says nothing
 * of what is usual.
 *
 * @param longest the most in a row, in the minute before the current run
 * @param current how many of the newest are empty
 */
record Gaps(int longest, int current) {
    static final Gaps NONE = new Gaps(0, 0);

    /** The counts are oldest first. */
    static Gaps of(int[] counts) {
        int end = counts.length;
        while (end > 0 && counts[end - 1] == 0) {
            end--;
        }
        int longest = 0;
        int gap = 0;
        for (int index = Math.max(0, end - UsualCount.SECONDS); index < end; index++) {
            gap = counts[index] == 0 ? gap + 1 : 0;
            longest = Math.max(longest, gap);
        }
        return new Gaps(longest, counts.length - end);
    }
}
