package io.surety.text;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Follows one key's rows through a series of texts, and cuts out its {@link Passage}s. It keeps no row. */
final class Trail {
    private static final int KEPT_GAPS = 8;
    /** A long log has the odd row out of order, which says nothing of a night that is months away. */
    private static final long NEAR_MS = TimeUnit.DAYS.toMillis(1);

    private final int direction;
    private final boolean sequenced;
    private long[] gapsMs = {};
    private long timeMs;
    private int text;
    private int rowsAtTime;
    private int rowsAtTimeBefore = 1;
    /** The furthest place from which a row has gone against the order. A place is a time, times the direction. */
    private long strayedFromMs = Long.MIN_VALUE;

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
        if (follows && stepMs + hourMs < 0) {
            strayedFromMs = Math.max(strayedFromMs, direction * timeMs);
            if (newest != null) {
                newest.strayedToMs = Math.min(newest.strayedToMs, direction * nextMs);
            }
        }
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
                newest = new Passage(newest, row, direction * nextMs, hourMs, onwards && before == null, gapsMs);
                if (strayedFromMs > newest.placeMs - NEAR_MS) {
                    newest.distrust();
                }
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

    /** Whether a row has gone against the order, whichever hours are meant. */
    boolean hasStrayed() {
        return strayedFromMs > Long.MIN_VALUE;
    }

    /**
     * Follows the last row.
     *
     * @param anyStrayed whether any key has, which is all that speaks for a key with no row beside that hour
     */
    void finish(boolean anyStrayed) {
        end(false);
        long strayedToMs = Long.MAX_VALUE;
        for (Passage passage = newest; passage != null; passage = passage.earlier) {
            strayedToMs = Math.min(strayedToMs, passage.strayedToMs);
            if (strayedToMs < passage.placeMs + NEAR_MS || (anyStrayed && passage.standsAlone())) {
                passage.distrust();
            }
        }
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
