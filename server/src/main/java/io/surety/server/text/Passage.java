package io.surety.server.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One key's consecutive rows in an hour that occurs twice, and where among them the clocks turn back. Steps are between
 * local times, in the stated order, so the one across the turn looks an hour too short.
 *
 * <p>The turn is where the times step back, unless two rows that are out of order explain that far better. If they never
 * do, only a key with a regular gap shows it: it is at the one step that is over half an hour short, or else after rows that
 * end within that hour and have missed none.
 */
final class Passage {
    private static final long NO_TURN = Long.MAX_VALUE;
    private static final long NO_STEP = Long.MIN_VALUE;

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
    private long latestMs = NO_STEP;
    // The steps on each side of the shortest.
    private long beforeMs = NO_STEP;
    private long afterMs = NO_STEP;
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
            beforeMs = latestMs;
            afterMs = NO_STEP;
        } else if (afterMs == NO_STEP) {
            afterMs = stepMs;
        }
        latestMs = stepMs;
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
        } else if (shortestMs < 0 && looksSwapped(gapsMs)) {
            doubt = "step back as if two rows were out of order";
        } else if (shortestMs >= 0 && !settleByGap(gapsMs)) {
            doubt = "do not show where the clocks go back";
        }
    }

    private static long usual(long[] gapsMs) {
        return gapsMs.length == 0 ? 0 : Arrays.stream(gapsMs).sorted().toArray()[(gapsMs.length - 1) / 2];
    }

    /** Compares how far each explanation of the step back leaves it, and its neighbours, from the usual gap. */
    private boolean looksSwapped(long[] gapsMs) {
        long asTurnMs = oddness(usual(gapsMs), shortestMs + hourMs, 0, 0);
        // A swap lengthens both neighbours, so they do not show the gap then.
        List<Long> others = new ArrayList<>(Arrays.stream(gapsMs).boxed().toList());
        others.remove(Long.valueOf(beforeMs));
        others.remove(Long.valueOf(afterMs));
        long usualMs = usual(
                others.isEmpty()
                        ? gapsMs
                        : others.stream().mapToLong(Long::longValue).toArray());
        // The turn is beside the pair, or else outside the rows, which it cannot be if they span the hour.
        long besideMs = Math.min(
                oddness(usualMs, -shortestMs, shortestMs + hourMs, shortestMs),
                oddness(usualMs, -shortestMs, shortestMs, shortestMs + hourMs));
        long outsideMs = entered && left ? besideMs : oddness(usualMs, -shortestMs, shortestMs, shortestMs);
        return 2 * Math.min(besideMs, outsideMs) < asTurnMs;
    }

    private long oddness(long usualMs, long stepMs, long addedBeforeMs, long addedAfterMs) {
        return Math.abs(stepMs - usualMs)
                + (beforeMs == NO_STEP ? 0 : Math.abs(beforeMs + addedBeforeMs - usualMs))
                + (afterMs == NO_STEP ? 0 : Math.abs(afterMs + addedAfterMs - usualMs));
    }

    private boolean settleByGap(long[] gapsMs) {
        if (gapsMs.length == 0) {
            return false;
        }
        long usualMs = usual(gapsMs);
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
