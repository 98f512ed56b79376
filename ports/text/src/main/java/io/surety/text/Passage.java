package io.surety.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One key's consecutive rows in an hour that occurs twice, and where among them the clocks turn back. Steps are between
 * local times, in the stated order, so the one across the turn looks an hour too short.
 *
 * <p>The turn is where the times step back. If they never do, only a key with a regular gap shows it: it is at the one step
 * that is over half an hour short, or else after rows that end within that hour and have missed or added none. Either is
 * in doubt if two rows that are out of order explain the steps far better.
 */
final class Passage {
    private static final long NO_TURN = Long.MAX_VALUE;
    private static final long NO_STEP = Long.MIN_VALUE;
    /** The place of the shortest step among those that are kept. */
    private static final int MIDDLE = 2;

    /** The key's passage before this one. */
    final @Nullable Passage earlier;

    /** The time of its first row, negated if the newest comes first. */
    final long placeMs;
    /** The least such place to which a row has gone back, from here until the next passage. */
    long strayedToMs = Long.MAX_VALUE;

    final long hourMs;
    private final long firstRow;
    private final boolean entered;
    private long lastRow;
    private long newestMs = Long.MIN_VALUE;
    private boolean left;
    private long shortestMs = Long.MAX_VALUE;
    private long nextShortestMs = Long.MAX_VALUE;
    private long longestMs;
    /** The gap that the key kept closely before these rows; 0 if none. */
    private final long beatMs;

    private boolean offBeat;
    private long latestMs = NO_STEP;
    private long previousMs = NO_STEP;
    /** The shortest step, and two on each side of it. */
    private final long[] aroundMs = {NO_STEP, NO_STEP, NO_STEP, NO_STEP, NO_STEP};

    private int around;
    /** The first row after the shortest step. */
    private long turnRow = NO_TURN;

    private @Nullable String doubt;
    private boolean distrusted;

    /**
     * @param entered whether the key has a row just before that hour
     * @param gapsMs the key's latest steps forwards
     */
    Passage(@Nullable Passage earlier, long firstRow, long placeMs, long hourMs, boolean entered, long[] gapsMs) {
        this.earlier = earlier;
        this.firstRow = firstRow;
        this.placeMs = placeMs;
        this.hourMs = hourMs;
        this.entered = entered;
        long leastMs = Arrays.stream(gapsMs).min().orElse(0);
        beatMs = gapsMs.length > 2 && 4 * usual(gapsMs) <= 5 * leastMs ? leastMs : 0;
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
        // Sorting by local time puts the second hour's rows between the first's.
        offBeat |= stepMs > 0 && 3 * stepMs < 2 * beatMs;
        if (stepMs < shortestMs) {
            shortestMs = stepMs;
            turnRow = row;
            Arrays.fill(aroundMs, NO_STEP);
            aroundMs[0] = previousMs;
            aroundMs[1] = latestMs;
            around = MIDDLE;
        }
        if (around < aroundMs.length) {
            aroundMs[around++] = stepMs;
        }
        previousMs = latestMs;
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
            doubt = "its key's times turn back twice";
        } else if (shortestMs >= 0 && !settleByGap(gapsMs)) {
            doubt = "its key's times do not show where the clocks go back";
        } else if (looksSwapped(gapsMs)) {
            doubt = "its key's times run as if two rows were out of order";
        }
    }

    /** Rows nearby are not in the stated order, so these need not be. */
    void distrust() {
        distrusted = true;
    }

    private static long usual(long[] gapsMs) {
        return gapsMs.length == 0 ? 0 : Arrays.stream(gapsMs).sorted().toArray()[(gapsMs.length - 1) / 2];
    }

    /** Whether the steps around the shortest come twice as near to the usual gap if two of their rows change places. */
    private boolean looksSwapped(long[] gapsMs) {
        long statedMs = oddness(aroundMs, turnRow == NO_TURN ? -1 : MIDDLE, usual(gapsMs));
        for (int pair = MIDDLE - 1; pair <= MIDDLE + 1; pair++) {
            if (aroundMs[pair] == NO_STEP) {
                continue;
            }
            long[] stepsMs = aroundMs.clone();
            // The steps that a swap has changed do not show the gap.
            List<Long> others = new ArrayList<>(Arrays.stream(gapsMs).boxed().toList());
            for (int step = pair - 1; step <= pair + 1; step++) {
                if (stepsMs[step] != NO_STEP) {
                    others.remove(Long.valueOf(stepsMs[step]));
                    stepsMs[step] = step == pair ? -aroundMs[pair] : stepsMs[step] + aroundMs[pair];
                }
            }
            long usualMs = usual(
                    others.isEmpty()
                            ? gapsMs
                            : others.stream().mapToLong(Long::longValue).toArray());
            // The turn may be outside these rows, unless they span the hour.
            for (int turn = entered && left ? 0 : -1; turn < stepsMs.length; turn++) {
                // Two rows that are an hour apart fit either way round, and only jitter would choose.
                boolean mirrors = pair == MIDDLE && turn == MIDDLE && Math.abs(shortestMs) <= hourMs / 6;
                if (!mirrors
                        && (turn < 0 || stepsMs[turn] != NO_STEP)
                        && 2 * oddness(stepsMs, turn, usualMs) < statedMs) {
                    return true;
                }
            }
        }
        return false;
    }

    /** How far the steps are from the usual gap, if the clocks turn back in the one of that index. */
    private long oddness(long[] stepsMs, int turn, long usualMs) {
        long sumMs = 0;
        for (int step = 0; step < stepsMs.length; step++) {
            sumMs += stepsMs[step] == NO_STEP ? 0 : Math.abs(stepsMs[step] + (step == turn ? hourMs : 0) - usualMs);
        }
        return sumMs;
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
        return entered && !left && !offBeat && gapsMs.length > 1 && longestMs <= usualMs + slackMs;
    }

    boolean has(long row) {
        return firstRow <= row && row <= lastRow;
    }

    /** Null if the turn is known. */
    @Nullable
    String doubt() {
        return distrusted ? "other rows are not in the order that the option repeated-hour states" : doubt;
    }

    boolean isAfterTurn(long row) {
        return row >= turnRow;
    }

    boolean standsAlone() {
        return !entered && !left;
    }

    /** Whether these rows stand alone and close together, as those do that are sent as they are made. */
    boolean isBrief() {
        return standsAlone() && shortestMs > 0 && longestMs < hourMs / 2;
    }

    long newestMs() {
        return newestMs;
    }
}
