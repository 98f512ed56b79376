package io.surety.server.text;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Follows one key's rows through a series of texts, and cuts out its {@link Passage}s. It keeps no row. */
final class Trail {
    private static final int KEPT_GAPS = 8;

    private final int direction;
    private final boolean sequenced;
    private long[] gapsMs = {};
    private long timeMs;
    private int text;
    private int rowsAtTime;
    private int rowsAtTimeBefore = 1;
    private @Nullable Passage newest;
    private @Nullable Passage open;

    /** @param direction 1 if the oldest row comes first, and -1 if the newest does */
    Trail(int direction, boolean sequenced) {
        this.direction = direction;
        this.sequenced = sequenced;
    }

    /**
     * Takes the key's next row, and returns whether it begins a passage.
     *
     * @param earlierMs its time, or the earlier of its two
     * @param hourMs how far apart the two are; 0 if its time occurs once
     */
    boolean add(int nextText, long row, long earlierMs, long hourMs) {
        long nextMs = earlierMs + (direction < 0 ? hourMs : 0);
        long stepMs = direction * (nextMs - timeMs);
        // Texts may overlap, so a step between two that does not go forwards says nothing.
        boolean follows = rowsAtTime > 0 && (stepMs > 0 || nextText == text);
        Passage before = open;
        if (before != null && follows && hourMs > 0 && Math.abs(stepMs) < hourMs) {
            step(row, stepMs);
        } else {
            boolean onwards = follows && stepMs > 0;
            if (before != null) {
                if (onwards) {
                    step(row, stepMs - before.hourMs);
                }
                end(onwards);
            }
            if (hourMs > 0) {
                newest = new Passage(newest, row, hourMs, onwards && before == null);
                open = newest;
            }
            if (onwards && before == null) {
                step(row, stepMs);
            }
        }
        if (!follows || stepMs != 0) {
            rowsAtTimeBefore = Math.max(1, rowsAtTime);
            rowsAtTime = 0;
        }
        rowsAtTime++;
        timeMs = nextMs;
        text = nextText;
        if (open == null) {
            return false;
        }
        open.add(row, earlierMs);
        return !open.equals(before);
    }

    private void step(long row, long stepMs) {
        if (stepMs > 0) {
            if (gapsMs.length < KEPT_GAPS) {
                gapsMs = Arrays.copyOf(gapsMs, gapsMs.length + 1);
            }
            System.arraycopy(gapsMs, 0, gapsMs, 1, gapsMs.length - 1);
            gapsMs[0] = stepMs;
        }
        // With a sequence, a key sends as many rows each time, and no turn parts those.
        if (open != null && (stepMs != 0 || !sequenced || rowsAtTime % rowsAtTimeBefore == 0)) {
            open.addStep(row, stepMs);
        }
    }

    /** Follows the last row. */
    void finish() {
        end(false);
    }

    private void end(boolean left) {
        if (open != null) {
            open.settle(gapsMs, left);
            open = null;
        }
    }

    @Nullable
    Passage passageOf(long row) {
        Passage passage = newest;
        while (passage != null && !passage.has(row)) {
            passage = passage.earlier;
        }
        return passage;
    }
}
