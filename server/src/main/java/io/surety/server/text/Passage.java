package io.surety.server.text;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One key's consecutive rows in an hour that occurs twice, and where among them the clocks turn back. Steps are between
 * local times, in the stated order, so the one across the turn looks an hour too short.
 *
 * <p>The turn is where the times step back. If they never do, only a key with a regular gap shows it: it is at the one step
 * that is over half an hour short, or else after rows that end within that hour and have missed none.
 */
final class Passage {
    private static final long NO_TURN = Long.MAX_VALUE;

    /** The key's passage before this one. */
    final @Nullable Passage earlier;

    final long hourMs;
    private final long firstRow;
    private final boolean entered;
    private long lastRow;
    private long newestMs = Long.MIN_VALUE;
    private boolean left;
    private long shortestMs = Long.MAX_VALUE;
    private long nextShortestMs = Long.MAX_VALUE;
    private long longestMs;
    /** The first row after the shortest step. */
    private long turnRow = NO_TURN;

    private @Nullable String doubt;

    /** @param entered whether the key has a row just before that hour */
    Passage(@Nullable Passage earlier, long firstRow, long hourMs, boolean entered) {
        this.earlier = earlier;
        this.firstRow = firstRow;
        this.hourMs = hourMs;
        this.entered = entered;
    }

    /** Takes a row, with the earlier of its two times. */
    void add(long row, long timeMs) {
        lastRow = row;
        newestMs = Math.max(newestMs, timeMs);
    }

    /** Takes the step to one of its rows, or to the row after them. */
    void addStep(long row, long stepMs) {
        nextShortestMs = Math.min(nextShortestMs, Math.max(shortestMs, stepMs));
        longestMs = Math.max(longestMs, stepMs);
        if (stepMs < shortestMs) {
            shortestMs = stepMs;
            turnRow = row;
        }
    }

    /**
     * Finds the turn.
     *
     * @param gapsMs the key's latest steps forwards; the one across the turn is put right
     * @param left whether the key has a row just after that hour
     */
    void settle(long[] gapsMs, boolean left) {
        this.left = left;
        if (nextShortestMs < 0) {
            doubt = "turn back twice";
        } else if (shortestMs >= 0 && !settleByGap(gapsMs)) {
            doubt = "do not show where the clocks go back";
        }
    }

    private boolean settleByGap(long[] gapsMs) {
        if (gapsMs.length == 0) {
            return false;
        }
        long usualMs = Arrays.stream(gapsMs).sorted().toArray()[(gapsMs.length - 1) / 2];
        long slackMs = hourMs / 2;
        boolean turns = shortestMs < usualMs - slackMs;
        int odd = 0;
        for (int index = 0; index < gapsMs.length; index++) {
            gapsMs[index] += turns && gapsMs[index] == shortestMs ? hourMs : 0;
            odd += Math.abs(gapsMs[index] - usualMs) > slackMs ? 1 : 0;
        }
        // A regular key may have missed a reading.
        if (odd > 1) {
            return false;
        } else if (turns) {
            return nextShortestMs >= usualMs - slackMs;
        }
        turnRow = NO_TURN;
        return entered && !left && gapsMs.length > 1 && longestMs <= usualMs + slackMs;
    }

    boolean has(long row) {
        return firstRow <= row && row <= lastRow;
    }

    /** Null if the turn is known. It completes "its key's times ...". */
    @Nullable
    String doubt() {
        return doubt;
    }

    boolean isAfterTurn(long row) {
        return row >= turnRow;
    }

    /** Whether these rows stand alone and close together, as those do that are sent as they are made. */
    boolean isBrief() {
        return !entered && !left && shortestMs > 0 && longestMs < hourMs / 2;
    }

    long newestMs() {
        return newestMs;
    }
}
